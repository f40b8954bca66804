# W9: a gap in a busy key's imported history

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Where a full history is cut no longer depends on the size of the version that stands there.

**How it showed.** Found by the review of fc58454. A key had over 1 MiB of versions, in two of an import's batches. The stored history did not verify.

**Cause.** The first batch was cut at a long version. A shorter and older one of the second batch then fitted in the room that was left.

**Fix.** `Merge` cuts where the longest possible version would not fit. A true gap can arise too, when a second full export is imported after some versions have expired. That history was called invalid.
It is now genuine, with a line that says where versions are missing. Nothing is given up by that, as [the links prove nothing](bug-w8-none-missing.md).

**Tests.** `TestBugImportedHistoryOfABusyKeyGetsAGap`, `TestImportedHistoryShowsWhereVersionsHadExpired`.

**Cost.** A full record holds up to 2 KiB less.
