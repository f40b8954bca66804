# W47: one manifest had a restore name too late a time

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A restore names the earliest time of all the copies that it needs.

**How it showed.** In an attack on [L8](bug-l8-one-firms-manifest.md). One shard's copies were from one o'clock, and the others' from nine. A firm dated its manifest at the zero time, and the firms were asked to sign that all before nine was kept.

**Cause.** The zero time also stood for "no copy so far", so the search for the earliest began again.

**Fix.** `Restoring` (`internal/backup/restore.go`) takes the least of a list.

**Test.** `TestFalseTimeHidesNoOlderCopy`.

**Cost.** None.

**Attacked since.** No date of one firm's, however early or late, had a restore name a later time than the other firms' copies: `TestNoChoiceOfCopiesRestsOnOneFirmsWordOrIsRefusedInVain`.
