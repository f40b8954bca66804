# H76: a successor was ready with an old root

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** In a test of what [H59](bug-h59-ready-with-an-empty-root.md) had left. A rogue stayer named an old root for the honest leader to supply. The successor fetched that, and said that it was ready.
So a seat could move to a server with few of the records, and the shard had one honest copy until the rest had come. It works for any root within `retention` of which no value has been overwritten.

**Cause.** One holder names the root and another supplies it. But nothing compared the two holders' words.

**Fix.** A root counts only if it is as new as one that its supplier has named (`internal/server/learning.go`). That is the lowest since it began to invite, so a follower that lags on a busy shard gets there.

**Test.** `TestSuccessorIsNotReadyWithAnOldRoot`.

**Cost.** A move waits until both stayers have reached that root. A rogue supplier can name one that never comes, as it can keep from inviting at all.
