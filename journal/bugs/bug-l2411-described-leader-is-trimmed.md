# L2411: `adopt` dropped writes from a leader's disk that was described, but left out

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to recovery.

**How it showed.** Only the leader's disk survived, and its description came too late for `charter succeed`. `adopt` exited 0, and 10 of 10 acknowledged writes gave 404.

**Cause.** The disk took "I have been described" for "the base was chosen with my description".

**Fix.** That mark is gone. [The succession says](../origins-of-a-successors-bases.md) whether it has left a leader's last entries out knowingly.

**Test.** `TestALeadersDiskThatWasDescribedAndLeftOutIsRefused`.
