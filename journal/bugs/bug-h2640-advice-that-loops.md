# H2640: the advised `recover` came to nothing beside frozen copies, again and again

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to backups. It came with the fix of [L2037](bug-l2037-the-newest-backup-freezes.md). A test of the operator's tools found it again, as H2742.

**How it showed.** A full member had survived beside frozen copies. `charter disks` printed a `recover`, and after that the next. `status` said to discard only once it printed none.

**Cause.** Any frozen copy was kept while its shard did not serve, as it might have the last records. But a survivor seats stale copies again, which never fill, or finds no third firm that consents.

**Fix.** Beside a full survivor no copy has the last records, so `status` says to back the frozen ones up and discard them. No `recover` is advised while two are left, or one whose server is needed.

**Not chosen.** Stale copies could withhold their consent. With four firms that still needs a discard, and programs of 13fd760d would consent anyway.

**Cost.** A copy must be discarded before the shard serves, even where the survivor would have found other servers by luck.

**Tests.** `TestNoRecoverIsAdvisedThatWouldSeatTheSameFrozenCopies` and `TestAFrozenCopyMakesWayIfASurvivorNeedsItsServer`.
