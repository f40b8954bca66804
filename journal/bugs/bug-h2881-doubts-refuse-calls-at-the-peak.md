# H2881: checking every direct answer had calls refused at the peak

> **Current.**

**Found by** [measuring what the fixes cost](../what-rules-4-cost.md). The fixes of A1203 and A702 together caused it.

**How it showed.** At 190,000 calls a second, 1.5 to 7.7% were refused in three runs, where 13fd760d refused none. Under half of the reads were direct, and audit traffic was over 5%.

**Cause.** A doubt about a busy key needs the version of a second before, and the search for that took many look-ups on disk. So members answered late.
After 3 s the client handed the doubts in, which is dearer work for the same members. The backlog of hand-ins then ended direct reads, which added load.

**Fix.**

- The client waits for a member that is working through its questions, for up to 8 s.
- A copy remembers its clock after each recent entry, and begins the search there.

Together, at 150,000 calls a second on a shared machine, once each: the search fell from 9.1% of the servers' time to 4.7%, and unanswered doubts from 128,000 to none. They were not measured apart.

That was not enough at the peak, where 58 to 65% of the reads were then direct, and 0 to 3.5% of the calls refused.
So while a member is slow to answer doubts, a key that causes one more is read by the ordered path for 200 ms. Other keys stay direct.

**Old doubts.** On a machine that was overloaded anyway, the hand-ins still piled up after 35 s, in one run. An entry leaves the cache once a checkpoint is stored, so each older doubt read its whole entry from the disk, twice.
A copy now remembers the hashes of the last ten seconds' entries with their clocks, which takes 40 bytes more for each. The test is `TestThePointOfARecentEntryCostsNoRead`.

That alone did not do. With eight servers and 45,000 calls a second on six cores, a client's open doubts grew slowly to 16,000, until they were 8 s old. From second 41 they were handed in, and direct reads ended for the rest of the run.
So they now have a window: no read is direct while one of its members has left a question open for 2 s. The test is `TestNoDoubtsAreMadeWhileAMembersQueueOfThemIsLong`.

| Once each | Failed | Direct | Most waiting to be handed in, at one client |
|---|--:|--:|--:|
| Before, 65 s | 223,241 | 44% | 15,557 |
| With that window, only for members that were answering, 80 s | 14,920 | 81% | 0 |
| The same in an overload of 52,000, 65 s | 168,943 | 45% | 1,913 at second 61 |
| **For any member,** at 55,000, 90 s | 77,289 | 55% | 0 in a sample of every 6 s |

While thousands of hand-ins are kept, writing them all to the shelf each second is dear: 8% of the clients' time in the first run. That is unchanged.

**Cost.** Two slow members can delay the proof of a lie by 10 s more.

**Tests.** `TestNothingIsHandedInWhileAMemberWorksThroughItsDoubts` and `TestAKeyThatCausesDoubtsIsNotReadDirectlyWhileTheyGoUnanswered`. Where the search begins changes no result, and has no test of its own.
