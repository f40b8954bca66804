# get-misses-an-earlier-put: a get passed over a write that already had its revision

> **Current.** Fixed. [Dated gets](../dated-gets.md) have since ended the two limits that are given at the end.

**Who found it.** An independent, model-run test on real processes, with the script `get-misses-an-earlier-put`.

**How it showed.** A put of `a` is under way. A snapshot sees the new `a` and the old `b`. A put of `b` is answered, and after that a get returns the old `a`. No serial order fits those four answers.
It took no fault, only two shards whose syncs differ: between 1 round in 2,121 and 3 in 909, and 151 rounds of 198 with syncs of 60 ms.

**Cause.** A member that had run a write, but not synced it, stepped back and answered with the record before. The model of time had the member decline, so it could not find this.

**Fix.** A member passes over no write that it had run when the read came. It holds the read until that write is synced, and declines after 30 ms and six of the server's rounds.
So a write that a get misses was dated after the get began, above every revision that had been answered. No frame or proof changes.

**Options.** `model/time/direct.go` now has syncs that take time, and members that answer separately. These are the storms, of 400, in which a get missed an earlier write.

| Way | Honest | With rogues |
|---|--:|--:|
| As it was | 56 | 132 |
| Only followers wait | 3 | 27 |
| The leader waits, and a follower that is asked again | 0 | 88 |
| **All three wait** | **0** | 23 |
| Each get is a snapshot at a fresh revision | 0 | 0 |

**A first fix that was too dear.** At first only the leader waited, and for 30 ms at most. Two scenes of overload then failed. A busy server's rounds are longer than that, so gets were declined and took the dearer ordered path.
And a follower that had stepped back had to be asked again. These are the calls answered in `TestHalfOfTheProcessorsAnswerHalfOfTheCalls`, which demands 7,560 with the first seed.

| Way | Three seeds |
|---|---|
| Before the fix | 7,611; 7,581; 7,510 |
| The leader waits for 30 ms | 6,797 (one seed) |
| The leader waits for six rounds too | 7,385; 7,348; 7,372 |
| **All three wait so** | 7,645; 7,598; 7,631 |

**Cost.** This was measured with that first fix. `bench --shifting` with four servers and 64 shards, on four cores of a busy machine, three runs in turns. Each cell has the reads' median and then their p99, in ms.

| Calls a second | Before | The leader waits | Every get a dated entry |
|---|---|---|---|
| 10,000 | 4–6; 21–33 | 3–6; 18–26 | 11–13; 31–44 |
| The same, with 15 ms between firms | 25–27; 51–62 | 24–26; 57–72 | 46–49; 64–69 |
| 30,000 | 17; 54–127 | 17–18; 42–207 | 25–27; 47–126 |
| 5,000, and 10,000 on one key | 6–8; 21–31 | 7; 35–48 | |

So the cost is the tail on hot keys. Over 99% of gets stay direct, where declining at once left 92–93%. The peak load was not measured.
A client can fill a server's 4,096 places for reads that wait. Others' reads that would wait then take the ordered path.

**Test.** `TestAGetPassesOverNoWriteThatItsLeaderHasDated`, and `direct_test.go` in the model.

**What remains.** A rogue leader can still land a write below an answered revision, and a get's header can be old. Snapshots end both in the model.
But they need a synced promise from all three members, and gets would stop without the councillors. The last column is a floor on their cost. A fresh header with no such promise was false in 16 honest storms.
