# W170 to W172: a condition can still hold of a value that its caller never read

> **Current.** Open. They are what a fix in the client leaves of [W160](bug-w160-revision-from-before-a-waiver.md) and [W161](bug-w161-revision-from-another-branch.md), and were found by the developer of that fix.

Each needs a read that is undone, and a key that comes back to the same revision. A rogue leader can aim at that. A caller is safe if it [has its read confirmed](../docs/use/calling.md#revisions-that-repeat).

**W170: the write leaves before the client knows.** A rogue shows the read on one branch, and applies the signed write on the other. So may a shard whose disks have gone back unnoticed, before any waiver.
The outcome is unknown if the client has learned of it when the result comes, but the value is replaced. To prevent that, the client would have to hold back each conditional write until its read is confirmed.
That takes two seconds and all three replicas, and on a busy key the write would then always conflict. So it is left to the caller. Test: `TestWriteSentDuringAForkReplacesNoUnseenValue`.

**W171: another caller has read the key again.** A gateway has then shown two values at one revision, and the two callers' writes look the same. To refuse both would leave the key stuck for all who use conditions.
To write the key again, so that its revision moves, would have the firm sign a write that no caller asked for. Test: `TestAnotherCallersReadLetsNoOldConditionPass`.

**W172: the write goes through another client.** That one does not know what was shown, or has itself shown the new value. The same goes for a client that has restarted with no directory, or without its `high-water` file.
Test: `TestAnotherGatewayLetsNoOldConditionPass`.

**What would fix them.** A condition that names the version's hash fixes all three, but changes the rules of replay and what an `ETag` is, and etcd's API has no room for it. Revisions that jump at a waiver
would fix W171 and W172 for waivers, but not for forks, and change the rules too. Neither was tried.
