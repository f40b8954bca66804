# W170 to W172: a condition can still hold of a value that its caller never read

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open, but W170 is fixed for a write that asks for confirmation. They are what a fix in the client leaves of [W160](bug-w160-revision-from-before-a-waiver.md) and [W161](bug-w161-revision-from-another-branch.md), and were found by the developer of that fix.

Each needs a read that is undone, and a key that comes back to the same revision. A rogue leader can aim at that. A caller is safe if it has its read confirmed (`docs/use/calling.md`).

**W170: the write leaves before the client knows.** A rogue shows the read on one branch, and applies the signed write on the other. So may a shard whose disks have gone back unnoticed, before any waiver.
The outcome is unknown if the client has learned of it when the result comes, but the value is replaced.

*Fixed for a write that asks for confirmation* (`internal/session/premise.go`; in Go, `Op.AwaitsPremises`). It is held back until every result by which its client had shown that revision of the shard
is confirmed. If one is given up, or the time ends, the write is refused and has never left. So is a confirmed Txn that compares a revision, a version or the value. Results at other revisions are not waited for: they
say nothing of this value, and on a busy shard there are always some. A held write has no number, so it holds up no other. A revision from a listing or an export is not covered.
Tests: `TestConfirmedWriteDuringAForkReplacesNoUnseenValue`, and `TestHeldWrite…`.

*Cost.* Such a write takes up to 0.1 s longer, and about twice as long if the key has just been read (3.0 s against 1.5 s, on idle processes), so it needs a longer time-out. Meanwhile others may write the key, so on a busy one it conflicts more often.
With a replica away it is refused, where it used to apply with an unknown outcome. While any wait, the client looks through their shards' unconfirmed receipts ten times a second.

*Attacked* by a tester, on real processes. A confirmed swap and a confirmed Txn on the mod revision, sent as a fork healed, were refused in 2 runs of 2. Before the fix they had left, and ended as unknown.
Under load a follower was killed, then returned or lost its seats, and the gateway restarted. Confirmed swaps were served again within seconds of confirmed puts, and none hung.
But on a busy key the fix held up plain Txns ([H290](bug-h290-held-txn-keeps-its-turn.md)) and it starves confirmed ones ([H291](bug-h291-confirmed-txn-starves.md)). It does not cover a version or a range ([W185](bug-w185-version-that-repeats.md)).
By the code, nor is a Txn on the create revision held back once its key has been written again. Not tried: a long run for memory, and the Go client by itself.

*Open for any other write.* To hold those back too would take all three replicas for every swap, which is promised on two, and on a busy key they would always conflict. Test: `TestWriteSentDuringAForkReplacesNoUnseenValue`.

**W171: another caller has read the key again.** A gateway has then shown two values at one revision, and the two callers' writes look the same. To refuse both would leave the key stuck for all who use conditions.
To write the key again, so that its revision moves, would have the firm sign a write that no caller asked for. Test: `TestAnotherCallersReadLetsNoOldConditionPass`.

**W172: the write goes through another client.** That one does not know what was shown, or has itself shown the new value. The same goes for a client that has restarted with no directory, or without its `high-water` file.
Test: `TestAnotherGatewayLetsNoOldConditionPass`.

**What would fix them.** A condition that names the version's hash fixes all three, but changes the rules of replay and what an `ETag` is, and etcd's API has no room for it. Revisions that jump at a waiver
would fix W171 and W172 for waivers, but not for forks, and change the rules too. Neither was tried.
