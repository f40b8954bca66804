# L201: a waiver that kept a leader in doubt let the next one lose its writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L188](bug-l188-leader-is-waived-in-doubt.md).

**How it showed.** Found by a tester of [L171](bug-l171-leader-in-doubt-is-left-out.md), on real processes and with no rogue, in three runs of three. A leader died in doubt, and after `grace` its followers confirmed its write. Both lost their disks.
One waiver kept that leader, which heard of it and died again. The next replaced it. It came back and handed over, and a confirmed read missed the write.

**Cause.** A holder that lost its seat in doubt answered for its whole log only if it had enacted the last waiver that it knew.

**Fix.** It does whenever its log has later writes than it had noted, unless it has stopped.

**Test.** `TestLeaderThatIsWaivedInDoubtAnswersForItsWrites`, in its second case.

**Cost.** As L188.

**Attacked** only in that another tester ran the finder's case again on real processes, once, after the later fixes. It passed.
