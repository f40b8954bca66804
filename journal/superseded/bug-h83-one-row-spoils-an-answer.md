# H83: a rogue could slow the fetching of prints to a row at a time

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A refilled replica asked the honest peer for [prints](bug-w2-a-shard-that-went-back.md). The rogue sent it the first row unasked, just before each answer. Twelve rows took twelve answers, where one brings up to 256.
Until it has the row, a replica cannot vouch for a client's point.

**Cause.** An answer was dropped at its first row that was not the next one sought.

**Fix.** Such a row is skipped, and the rest are taken (`internal/server/prints.go`).

**Test.** `TestARogueThatSendsOneRowSpoilsNoAnswerOfAnother`.

**Cost.** A false answer has up to 256 rows hashed, and not one.
