# A leader could keep an era from beginning

> **Current.** Fixed before the third design first ran. It was found by reading.

**Cause.** A follower checked that an epoch's first entry named the epoch's era, and a version of the charter that exists. The reference begins an era only if the ledger's charter has its `recover`.
So a leader that named an older version passed both. The clock then stayed behind the lost writes, whose revisions could come again, and writes of the old era still applied.

**Fix.** `Entry.KnownTo`, by which a server takes an entry, also asks that the version has the era.

**Test.** `TestAnEntryThatAServerMayTakeBeginsItsEra`.
