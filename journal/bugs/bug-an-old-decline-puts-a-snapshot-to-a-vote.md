# A member's old decline put a snapshot to a vote

> **Current.** Mended.

**Found by** `TestAWideTransactionIsMadeAmongBusyAccounts`, once [answers could overtake other frames](../thin-rounds.md#bare-acknowledgements) in the simulator.

**How it showed.** While every disk was slow, a transaction that only read 24 keys was refused after 18 s.

**Cause.** A snapshot needs all three members' claims. One shard changed its epoch, and two members declined as they were still joining. The client asked again, and four seconds later all three could answer.
But it did not await the last, since it still had that one's decline. So it threw away all 24 answers for a vote, which needed two more rounds of the slow disks.

**A wrong guess** was that the third member had been over a second late. More patience changed nothing.

**Mend.** A member that is asked again is awaited again. The transaction then takes 11 s, and passes at all 96 latencies that were tried.

**Cost.** A stand-in may have to decline twice before the vote begins.

**Test.** `TestASnapshotAwaitsAMemberThatDeclinedAnEarlierAsk` fails without the mend.
