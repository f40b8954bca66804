# A23: proposing a restore took the mark off an unpublished amendment

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The mark stays.

**How it showed.** A file had an amendment that was [marked as unpublished](bug-a19-unpublished-amendment-spreads.md). After `charter amend … restore`, even one that was then withdrawn, a member that started on the file would have spread it unchecked.

**Cause.** That command writes the file anew from the charter, which has no mark.

**Fix.** It carries the mark over.

**Test.** `TestNoCommandTakesTheMarkOffAnUnpublishedAmendment`.

**Cost.** None.

**Attacked since.** `fetch` could get past the mark: [A51](bug-a51-fetch-spreads-after-a-silence.md).
