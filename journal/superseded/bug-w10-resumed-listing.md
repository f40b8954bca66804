# W10: a resumed listing mixed two moments

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A listing finishes each shard as of the heads at which it began it, or fails.

**How it showed.** Found by the review of fc58454. Trades moved from one key to another between an interruption and `list --resume`. A fifth were listed under neither.

**Cause.** The listing took new heads, and went on from the same hash. It did the same, unasked, when a page was not to be had.

**Fix.** A shard's place holds the heads of its first page, and so does the text for `--resume`. New heads are taken only if they name the same newest version.
If no replica keeps the old state, the listing says that it must be started again.

An export had a like fault: `--resume --since OTHER` went on from the partial file's own base without a word. It is refused now.

**Tests.** `TestBugResumedListingMixesTwoMomentsOfOneShard`, `TestAnExportIsNotResumedSinceAnother`.

**Cost.** A shard that is being written must be listed within the charter's `retention`, pauses included. The text for `--resume` has about 140 letters for each shard that is open.
