# Slow syncs at the councillors made every height fail several rounds

> **Current.**

An independent, model-run test found this (`slow-council-syncs-stall-failover`). It delayed every councillor's syncs, and killed one server of eight.

Each height began with a wait of 250 ms for the proposal, and a failed round added only 150 ms. A proposer syncs many times before its block leaves, so the others voted for nothing, and each of those votes cost more syncs. The pause grew with the square of a sync's time.

A councillor now waits five times as long as it has taken to record the quicker of its last two votes, if that is over 250 ms. No rogue can lengthen that. Carrying over the number of rounds that the last height took would let one do so. A fixed wait of a second would let a proposer that withholds its block cost every failover as much.

| Each sync | Pause before | After |
|---|--:|--:|
| 100 ms | 7.5 s | 3.0 s |
| 200 ms | 24.9 s, and 12 calls failed | 5.9 s, and none failed |

Each figure after is of one run. That for 200 ms is of the first version, with the whole union on one core. What is left is the thirty or so syncs in a row that the library needs for a decision and its certificate. So with syncs of 200 ms a call still takes over the 5 s that are promised.

`TestAProposerIsWaitedForAsLongAsItsSyncsTake` shows the rule. The script passes with its syncs of 100 ms.

The first version kept the longest recent time, and halved it only at each vote. A second model-run test found that one councillor's old stall then made a later failover take 11 s (`old-stall-slows-a-failover`). A time now counts only for ten seconds, and only if two votes in a row took it.

## Under five seconds

We delayed every councillor's syncs by 200 ms with `strace`, on a file system in memory, killed a server, and logged each vote. The thirty syncs were not all needed.

1. **The first round was always lost.** A council that had been idle for ten seconds had no measure of its syncs, and gave the proposer 250 ms. It now also goes by the syncs of its table, which has servers' newest seals. Those are its own, and one stall does not count.
2. **Each vote synced its log's folder.** It now does only if the names there have changed.
3. **Each tick synced those seals, and heard nothing meanwhile.** With syncs as long as a tick, that was nearly always. Ticks now wait three times as long as the last sync took, up to 0.6 s.

| Build | The slowest put, s; four kills each |
|---|---|
| Before | 6.2; 3.9; 6.1; 4.1 |
| With 2 and 3 | 4.6; 4.7; 4.7; 4.9 |
| **With all** | 3.4; 3.6; 3.2; 3.5 |

The second kill of each pair came within ten seconds of a vote in the first row, which is most likely why it was quicker.

**Cost.** On a slow disk a councillor that crashes may forget 0.6 s more of a server's seals. What is left is about fifteen syncs in a row, so from 300 ms a sync a call still takes 5 s.

**Tests.** `TestACouncillorWithASlowDiskSeldomSyncsAndKnowsHowLongThatTakes`, and the last case of `TestAProposerIsWaitedForAsLongAsItsSyncsTake`.
