# An overload of payments behind a starved relay

> **Current.** It follows [the doors](doors-and-shares.md) and [whose lateness counts](whose-lateness.md). The bug is open. [Later runs](a-payments-cost-again.md#the-overload-on-four-cores) blame the idle cost, and the slower polls are now kept.

## The problem

The script `payments-overload-collapses` had passed at 7d1a236f, and then failed four runs of five with no change of epoch. So the door, the gate and pacing were suspected.
It has 24 servers and 2,000 shards on four cores, with `--rtt 2ms`.

## They did not cause it

The host's other cores were full, and these four made about a tenth of the payments that they once did. Each row is one run. "Short" runs had an overload of 12 or 15 s.

| Build | Capacity | Made at three times that, at last | Failed, back at 0.7 times | Withheld by the host |
|---|--:|--:|--:|--:|
| 7d1a236f, short | 20 | 5 | 100% | up to 6% |
| 7d1a236f | 25 | 0 | 100% | 4% |
| With the doors, short | 17 | 31 | 0 | up to 6% |
| The same, with no real disk | 32 | 20 | 100% | up to 12% |
| With the doors | 0, so void | | | 2% |
| The same | 31 | 13 | 0 | 1% |
| The same, and the relay has priority | 53; 39 | 85; 73 | 0; 4% | 1%; 0 |
| The same, with no relay | 70 | 77 | 0 | 3% |

The 4% were prompt refusals while a queue drained, and fail the script. They were not traced.

## The cause

A plain put took 0.3 s while a sixth of the processor time was idle. On four cores the lab [delays all traffic on one goroutine](../internal/lab/delay_linux.go), which needs 0.4 of a core and competes with 40 processes.
It waited for a processor over three times as long as it ran. So the 2 ms become far more, for pings and polls of the time too. Given priority, the same running union made 107 payments a second with a median of 0.5 s, where 20 had taken up to 0.9 s.

The script thus shows a union whose whole network is full. Payments lapse once two rounds take 1.5 s. If polls take about 2 s, machines lose the union's time, and then nothing is made even at a low load.
Servers with no time poll 2.4 times as often, and the councillors' use rose by as much, from 0.4 to 1.0 cores.

## What was tried

Both trials are in [one patch](a-starved-relay.patch).

| Trial | Verdict |
|---|---|
| Poll no faster while replies are slow, and twice a second once they take 2 s | It passes `TestLateRepliesBringNoMorePolls`, which is marked. But in its one real run the union did not start in 120 s, where others took 35 s to over a minute. So the polls are not all of the cause, and it was left out |
| Priority for the relay | Left out. It would make this and other fault tests easier, and mend nothing in the product |

**Left to try.** At such a start, servers made 58,000 complaints of silence in 20 s, and connections timed out and were dialled again. Those may be what keeps the network full.

## Refusals after an overload of full servers

Eight servers shared one core. The builds ran in turns, with 3 to 7% withheld.

| | 7d1a236f | With the bound's later changes |
|---|---|---|
| Failed 2 to 4 s after the end, % | 0; 13; 0.3 | 0; 0; 0 |
| And 4 to 6 s after | 0; 0.2; 0 | 0; 0; 0 |
| Served at three times the measured capacity | 3,886; 4,122; 3,968 | **3,007; 3,146; 2,962** |
| Refusals' p99 in the first 2 s, s | 1.8; 1.6; none | **3.3; 4.2; 3.7** |

So late refusals are not new. On the old servers, the new gateway failed 0.4 and 0.6% in one run, and the old one none. In simulated time, servers that slowed for 1 or 2 s refused nothing, whether or not a flood had ended 3 s before. So no estimate seems to outlast the flood, and a guess is that the host slowed.

The last two rows are worse, and were not traced. In that run on the old servers, the new gateway served 2,344, and the old one 3,625. So the client is the suspect.

## Other scripts, once each

| Script | Result |
|---|---|
| `busy-key-refuses-late` | Passes. The median refusal took 4 ms |
| `batches-are-refused-late` | Passes, though only 50 of a capacity of 69 were made. 0.1% were refused late |
| `rivals-deadlock-across-gateways` | Passes, with 102% |
| `flood-starves-others-locks` | **Fails:** 3% of the others' payments with a lock failed, with 9% withheld |
