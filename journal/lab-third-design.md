# The lab on the third design

> **Current.**

## What changed

The lab starts a councillor beside each firm's first server. Its key is made in its data folder when the union is prepared, so a prepared directory now holds those folders too.
A firm that is cut off, or is `bench`'s victim, takes its councillor with it. A fault now stops every shard in which the victim has a seat, and not only those that it leads, so `failover_s` times all of them.

## Charging the council

The number that matters includes the council, but a councillor's status has neither its processor time nor its bytes. `bench` reads the time from the kernel, and adds it to `server_cpu_us_per_op`.
With several hosts it scales up from the councillors on its own, and says so. The bytes that councillors send are not counted.

One run each, with 8 firms and 64 shards, all on four cores of a busy machine. They show that the lab works, and are no comparison of speed.

| Run | Failed or wrong | Servers and council, µs an operation | Of that, the council |
|---|--:|--:|--:|
| 4,000 a second for 15 s | 0 | 434 | 33 |
| 2,000 a second for 30 s, with f1 cut off for 6 s | 0 | 872 | 121 |

In the second, f1's shards answered again after 0.47 s, and all were at home 8.6 s after the cut had healed.

## A wrong guess in the model

The first two trials under faults were judged not linearizable. In both, a delete had found its key absent, and its `Index` was at or above the revision of a concurrent put.
Each had waited through a pause of its shard. A write that is sent again gets the decision that its session remembers, with the clock of the second copy.

The model came from the second design, where every write took a place in the log, and `Index` was that place. Now the delete of an absent key makes no revision, and its `Index` only promises that no revision so far is higher.
So the model was wrong. It now treats such a delete as it does a read: the key must be absent at that point, and the clock not behind. `TestCheck` has a case for each of those, and both recorded histories, of 9,834 and 706,330 calls, pass unchanged.
