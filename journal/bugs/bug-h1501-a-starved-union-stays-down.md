# H1501: a starved union stayed down after its cause had gone

> **Current.** On a busy host it had [a second cause](bug-k19-starved-unions-keep-changing.md). Found by a test of the servers' speed, and measured by an independent, model-run test of overload.

**How it showed.** Four servers with 1,000 shards and 100 puts a second filled half of one core. Two were frozen for 12 s. No put was answered in the next 100 s.

**Cause.** Frames waited for 4 to 18 s in the links' queues, which pings pass by, and time-outs stopped at 3 s. So leaders sent entries again while they were still queued, fetches expired and were repeated, and honest peers drew complaints. All of that made more frames.
Two false grounds began it. A returning peer's waits included its absence. And the first receipt after a stall was of an old entry, which looked like a leader that leaves the clock behind.

**Fix.** Twice a second a server sends each fellow an echo through the same queues. A time-out is at least three times the round trip that half of the firms have, and two at least, up to 45 s. Silence and clocks still go by the old time-out, since pings do not queue.
While that round trip is over 250 ms, shards are ticked only each second or at news of a peer, and reports and wants of receipts are repeated only every 8 s. Both grounds are corrected.

| Change | Puts answered 20 to 35 s after the thaw |
|---|--:|
| None | 0% |
| The time-outs and the grounds | 3% |
| Those, and fewer ticks and repeats from a round trip of 1 s | 31% |
| The same from 250 ms | 98%, 91% |

Each figure is of one run on a shared machine. An earlier try, a rest of five times each tick's length, let one union of three recover, and delayed every failover.
Only raising the cap to 60 s also worked in a trial, but time-outs then stayed at 34 s after the queues had gone.

**Cost.** Four small frames a second for each fellow. Two rogue firms that withhold echoes can delay a complaint about a missing vouch to 45 s, at a server whose fellows are of five firms or fewer. One cannot. Peers of 13fd760d get no echoes, and count for nothing.

**Tests.** `TestLongQueuesChangeNoEpochAndHaveLittleSentAgain` and `TestOneMembersLongQueueLengthensNoTimeout`. The simulated clock does not model scarce processors, so the fewer ticks are shown only by the runs above.
