# Sequences of disasters, played from a seed

> **Current.**

**The problem.** Dozens of losses in recoveries were mended one at a time, and most lay where one procedure follows another.

**The test.** `TestSequencesOfDisastersLoseOnlyWhatNoDiskHolds` plays two to four disasters on the simulated clock: lost disks, machines, keys and councils, with backups of any age, disks and descriptions that come late,
abandoned amendments and wrong clocks. Its operator goes by the advice and the checks that the commands use. A write that a used disk holds must be served. Any other loss, and any write that returns, must have been named before signing.
A disk that comes too late must be refused or reported. `-sequences N` plays more seeds. It has one shard and no rogue, and does not run `missing`.

**What it found:**

| Bug | Cause and fix | Test |
|---|---|---|
| In a successor's epoch 0, a lossy `recover` was advised over a surviving member | A client took that epoch's members from the first charter of all, and its era for 0. It now goes by the founding | `TestASuccessorsFirstMembersAreThoseOfItsFounding` |
| A shard that was restored from a predecessor's backup never served | Nobody took an inherited receipt beyond the successor's base. The limit is now the longest base that the firms have named | `TestAPredecessorsBackupCanBeABase` |
| A disk with writes that an earlier `recover` gave up was adopted with no word, and then filled afresh | `adopt` held it only against the successor's base. It now asks the bases of the recoveries that it has missed too | `TestNoDiskIsAdoptedWithWritesThatAnEarlierRecoverGaveUp` |
| A replaced member's last second is lost with the next epoch's three disks | [Open](bugs/bug-l641-base-behind-the-disks.md). The sequences let such a member store its last receipt | `TestARestoreKeepsTheTailOfAMemberThatWasReplaced` |

Writing its demands showed one more. A disk that came too late for a `recover` gave up the writes of its tail with no word, since only a receipt froze it.
Its tail and its own epoch's base now count too, against the base of each `recover` that it has missed (`TestADiskThatComesTooLateKeepsItsTail`).

**A thousand sequences** (`-sequences 994 -timeout 30m`). At first 23 failed, and after some mends five. Two were faults of the test. The rest led to [L2822](bugs/bug-l2822-a-stand-in-under-a-new-key.md), [L2823](bugs/bug-l2823-the-first-servers-own-disk.md),
[L2824](bugs/bug-l2824-a-replaced-members-tail.md), [L2825](bugs/bug-l2825-an-adopted-tail.md) and [L2826](bugs/bug-l2826-a-shorter-branch.md). With those mended, all pass.

**Many shards.** Once, on real processes, a union of 2,000 shards and 12 servers was restored from backups twice in a row. Each restore took two amendments, and all 1,000 keys were read back.
