# Who is replaced

> **Current.**

Nobody can tell which end of a failing pair is at fault. A first, plainer policy hung in 18 of 49 scenarios of a simulator of one shard with no queues.
The present one (package `policy`, and `grounds.go` and `wishes.go` in package `member`) failed in none. There a shard served again 0.59 s after a crash and 0.95 s after a pause, at the median.
A lone rogue stalled it for at most 1.1% of an hour, and ejected nobody.

| Rule | Without it, in that simulator |
|---|---|
| A follower waits twice as long, and excuses a leader that blames the other | An hour's hang, and 4,080 ejections |
| Reports are passed on by the third member | A cut pair hangs |
| No consent in time is a ground, and so is no signature | Each hangs |
| Stopping alone is a ground | 78% stalled |
| The accused keeps the mark too | 91% stalled, by slander |
| A mark's life doubles | 24% stalled |
| A complaint counts for the same time everywhere | One seed hangs |
| Lag and clocks are grounds only while the shard serves | Two scenarios hang |
| Lag adds up | 87% slow |
| Time-outs follow the median delay | 17 epochs in place of 2, when all are slow |
| A server that was paused restarts its timers | 2 needless epochs |
| Stop only if the council is alive | 55 s in place of 1 |
| A follower refuses only a time that is ahead of its clock | 19% stalled |
| A leader that leaves the clock behind is a ground | The clock stands for the hour |

## From one shard to 2,000

In that simulator every ping carried every server's report. With one server down that would be about 420,000 reports a second in the whole union (arithmetic).

- **Rejected: complaints for a server, and not for a shard.** One shard's hiccup would move a hundred others, which is how overload feeds on itself.
- **Chosen: a report is a state.** It is sent when it changes, and stands for as long as its process's pings arrive. It is sent again at doubling intervals, and when a peer is heard anew.
  A shard that works looks only at its members and its home, so the death of a spare server changes no report.
- A report is passed on only while its pair is failing. Consents are not passed on: a member adopts its peer's wish if that has the line-up which it has chosen itself.
- A planned stop is a complaint that leaves no mark. A flag in the pings alone would give two members different views if one had missed it.

## What real processes added

- **The median delay did not notice starvation.** With eight unions on six cores, epochs changed about once a second for minutes, with no fault in force: most delays stayed short, and a few were very long.
  Our first mend made a time-out three times the longest recent wait for the median peer. It was not enough: after a firm's death, 16 servers with 400 shards on three busy cores
  still made 20 to 50 epochs a second, half a minute after the load had ended. Idle peers kept the median short, and a wait that was given up was never counted.
  Now such a wait counts, and the time-out follows the longest that two firms have each caused. The same trial then made 95 complaints of running servers in place of 4,799,
  and every shard was home 21 s after the restart (one run each).
- **Going home is a burst too.** With 2,000 shards at 40,000 calls a second, 750 went home at once, and the slowest call took 1.0 to 1.8 s. A mark now lasts 2 ms longer for each shard before its own.
- **A leader that had just come home was replaced within a second,** in half of its shards. It had dropped a forwarded call that came before its epoch opened, and the follower took that for censorship.
  Such calls now wait, and a follower forwards each a second time.
- A server that was late to the founding got a mark, which doubled its next absence. Epoch 0 now leaves none.
- **One busy server lost all its seats at once.** With a quarter of the processors withheld by the host, a firm's death at 40,000 calls a second on 2,000 shards failed up to 4% of the calls, where the second design failed none.
  A peer whose seals and syncs go on now has 1.5 s more for each time-out. Given always, that let a mute follower stall a shard for over 3 s, so a peer that is marked does not get it.
  A home server with no seat also follows once a second, not 2.5 times. These were not measured apart. Together, on 20 cores, they cut the failed calls of 600,000 from 19,399, 1,837 and a run that did not end, to 892, 149 and 13.
  The rest wait for the server that has just come home. We have not found why.
- **A stop that only one member had seen** halted the shard until a time-out, three times in a row against the rogue `zombie`: 9 s on a busy machine. A member that gives the end of its ledger now tells the others that someone has stopped.
