# H23: after refills, receipts waited for over a minute

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A report pays for reading each version only once, and has the receipts of a key together.

**How it showed.** Found by the review of fc58454. After a storm of lost disks on a full machine, 23,000 receipts waited for 20 s, and the last thousand left at some 30 a second.

**Causes.** Two were found, each by a test that fails every time; the run itself depends on timing, and was not traced. A refilled witness fills its gap by challenges, which receipts starved: that is [A9](bug-a9-strays-starve-the-gap.md).
And a receipt whose log is lost is looked up by walking back through its key's versions. Each receipt paid for its whole walk from its firm's allowance, so a busy key's cost grew with the square of their number.

**Fix.** The versions that a report has read are kept until it is answered, and passing one again costs a sixty-fourth.

**That was not enough with several busy keys.** On real processes 1,245 receipts still left at 14 a second, after a leader had lost its disk. They were reported in the order of their stream,
so each report spent its budget on one receipt of each of a few keys. A client now reports them key by key. In the test they leave at some 120 a second, where it was 6.

**Nor was that, with thousands.** 12,000 receipts of 16 keys took 65 s, and three minutes if the keys were written on. Each report still read every version down to its receipts, and each receipt passed them all.
A walk now leaves *shortcuts* of 32 versions for the next (`internal/witness/shortcuts.go`). They go from hash to hash, so none can become false. None is taken past a version of the write that is being looked up.

**What was left.** Tens of thousands of one firm's receipts still took minutes: [H96](bug-h96-lookups-take-minutes.md).

**Tests.** `TestReceiptsOfABusyKeyAreLookedUpInTime`, `TestReceiptsOfSeveralBusyKeysAreLookedUpInTime`, `TestThousandsOfReceiptsOfBusyKeysAreLookedUpInTime`, `TestNoShortcutPassesTheVersionThatRefutesAConflict`.

**Cost.** Up to 4,096 versions in memory during one report, and up to 4 MB of shortcuts.
