# L188: a leader that a waiver replaced in doubt did not answer for its writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L171](bug-l171-leader-in-doubt-is-left-out.md).

**How it showed.** Found by a tester of the core, on real processes and with no rogue, in two runs of two. A leader that was in doubt after a waiver acknowledged a write, and died. A second waiver replaced it, and the write was then confirmed.
Two disks were lost while the newcomer was being filled. The leader came back and handed over at once, and a confirmed read missed the write.
A tester of L171 found the same with a leader that stays dead until `grace` has ended its followers' wait.

**Cause.** Followers wait for the end of their leader's doubt only while it has a seat. A leader that lost its seat by a move answered for its whole log, but one that lost it by a waiver did not.

**Fix.** It does now (`internal/server/lastcopy.go`), unless it has stopped for a missed move or a last copy. Such a holder is replaced in order to undo its log.

**Test.** `TestLeaderThatIsWaivedInDoubtAnswersForItsWrites`. It shows that the shard stops for that leader and gets the write back, but does not wait for the write's confirmation. On real processes the finder's run now ends with the confirmed write.

**Cost.** After two lost disks a shard can also stop for writes that such a holder had only acknowledged, [as for any other](bug-l96-waiver-leaves-out-the-last-honest-copy.md).

**Attacked** only in that another tester ran the finder's case again on real processes, once, after the later fixes. It passed.
