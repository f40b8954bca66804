# H94: the waiver that `status` names leaves two branches

> **Current.** Open, and partly mended: `status` now names a second waiver, which works. [The fix of L35](bug-l35-copy-of-a-lost-branch.md) caused it, and was kept, since that bug lost confirmed writes.

**How it showed.** Seed 598 of the simulator at 914e29c2, and seed 1078 at df92ee8b. A fork was proven, and disks were lost. The firms signed a waiver that kept both honest holders, and the shard did not serve.
Later commits shifted both traces. The oracle signs one waiver, and has no excuse for this, so another seed may show it.

**The cause.** One holder had gone back to an old disk, and the two had committed different writes. In both seeds the old disk's versions were followed back, and did not lead to the other's newest. So the other rightly let it neither join nor win.
But `status` then named no waiver, and could give the reason `joining`, whose remedy does not help.

**What was done.** A replica's status names the peer whose old disk is shown to lack its writes. The gateway gives the reason `differ`, and a waiver that replaces that peer ([oldbranch.go](../internal/gateway/oldbranch.go)).
It does so only with a proof against another holder from before the first waiver, and only while that peer says itself that the shard has not gone on. The server that is replaced keeps its copy for `grace`. A status has two more fields.

**Why the first waiver does not do.** Both ways to that were weighed, and neither was built.

| Idea | Why not |
|---|---|
| The first waiver replaces the server that has gone back | Its disk may be the best that is left, as in `TestBugOldDiskIsGivenUpForAnOlderOne`. Its peers replay and compare it only once a waiver has let it start. To compare it sooner is left to try |
| The old disk gives way by itself | If the other holder has lost a disk too, it may be the only copy of confirmed writes. In seed 598 it had 27 revisions, and the other had 12. No server can tell which branch to keep, so the firms must |

For the same reason the second waiver is sure to keep every confirmed write only if the holder that stays has lost no disk. `status` says so.
With no proof, or if the old disk lacks the versions in between, no waiver is named, and [the guide](../docs/operations.md#replicas-differ) says how to choose.

**Tests.** `TestFirstWaiverServesBesideACopyOfALostBranch` is expected to fail. `TestWaiverThatReplacesAnOldBranchEndsTheWait` and `TestWaiverIsNamedForAnOldBranchOnlyBesideAProof` show the second waiver.
