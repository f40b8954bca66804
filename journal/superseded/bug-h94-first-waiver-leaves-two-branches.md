# H94: the waiver that `status` names leaves two branches

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed if one honest holder has lost nothing. Open if both have gone back, where only the firms can choose. [The fix of L35](bug-l35-copy-of-a-lost-branch.md) caused it, and was kept, since that bug lost confirmed writes.

**How it showed.** Seed 598 of the simulator at 914e29c2, and seed 1078 at df92ee8b. A fork was proven, and disks were lost. The firms signed a waiver that kept both honest holders, and the shard did not serve.
Later commits shifted both traces, so neither seed shows whether it is mended.

**The cause.** One holder had gone back to an old disk, and the two had committed different writes. In both seeds the old disk's versions were followed back, and did not lead to the other's newest. So the other rightly let it neither join nor win.
But `status` then named no waiver, and could give the reason `joining`, whose remedy does not help.

**What was done.** A replica's status names the peer whose old disk is shown to lack its writes. The gateway gives the reason `differ`, and a waiver that replaces that peer (`internal/gateway/oldbranch.go`).
It does so only with a proof against another holder from before the first waiver, and only while that peer says itself that the shard has not gone on. The server that is replaced keeps its copy for `grace`. A status has two more fields.

**The first waiver now does,** beside a proof against the third holder. An old disk names its newest version when it asks to be refilled. A holder that has lost nothing, and waits for it, follows that back at once (`internal/server/yielding.go`).
If it does not lead to its own newest, and the old disk says itself that it cannot be refilled, the first waiver that `status` names replaces that server. That is the choice which the second made, and no server gives up anything sooner.
It costs one reading of the versions in between. A waiver that is signed before that has ended still needs the second.

**What is left.** If both honest holders have gone back, to two branches, either may be the one with the confirmed writes. The first waiver then keeps both, and the shard waits.

| Idea | Why not |
|---|---|
| The first waiver replaces any server that has gone back | Its disk may be the best that is left, as in `TestBugOldDiskIsGivenUpForAnOlderOne`. So it is compared first |
| The old disk gives way by itself | If the other holder has lost a disk too, it may be the only copy of confirmed writes. In seed 598 it had 27 revisions, and the other had 12. No server can tell which branch to keep, so the firms must |

For the same reason a waiver that chooses is sure to keep every confirmed write only if the holder that stays has lost no disk. `status` says so.
With no proof, or if the old disk lacks the versions in between, no waiver is named, and the guide (`docs/operations.md`) says how to choose.

**Tests.** `TestFirstWaiverServesBesideACopyOfALostBranch`, `TestOldDiskThatIsAheadIsNoOldBranch` and `TestFirstWaiverReplacesAnOldBranchOnlyBesideAProofAndASoundDisk`. `TestFirstWaiverServesBesideCopiesOfTwoBranches` is expected to fail. `TestWaiverThatReplacesAnOldBranchEndsTheWait` and `TestWaiverIsNamedForAnOldBranchOnlyBesideAProof` show the second waiver.

**Attacked since,** in vain, but only by reading: for a rogue, or an old disk that is merely behind, to have `status` name the wrong server.
