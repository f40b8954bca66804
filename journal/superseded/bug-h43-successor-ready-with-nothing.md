# H43: a successor said that it was ready, with no records

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** A rogue that stays in a move said in its invitation that it led, and that the shard had no root yet. The successor fetched nothing, and told both holders that it had the records.
The seat would then move to an empty replica, and leave the shard with one honest copy in service until that was refilled.

**Cause.** That there was nothing to fetch was taken on one holder's word.

**Fix.** Both inviters must say so (`internal/server/learning.go`).

**Test.** `TestSuccessorIsNotReadyOnOneHoldersWordThatThereAreNoRecords`.

**Cost.** None. A holder that stays could already delay a move.
