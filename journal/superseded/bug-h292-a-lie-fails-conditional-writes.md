# H292: a proven lie made conditional writes fail

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The fix of [W161](bug-w161-revision-from-another-branch.md) caused it.

**How it showed.** A developer found `TestLongUpgrade` failing, in four runs of four. After a server was exposed for a false reply, about ten conditional writes were refused or ended as unknown. None had failed before that fix.

**Cause.** Any proof made the client doubt all that was unconfirmed, and so did each of the liar's true results that it gave up.

**Fix** (`internal/session/reuse.go`). Where a holder is exposed for another lie, and no fork or waiver is known, only a write that asks for confirmation is refused. At first a lie also cast no doubt on all that was unconfirmed, which was undone for [W190](bug-w190-create-revision-after-a-lie.md).

**Test.** `TestLongUpgrade`, unchanged, which then passed five runs of five.

**Cost.** A rogue can hide a fork behind a proof of another lie. A write that asks for no confirmation then has no guard in that shard, which adds to [W170](bug-w170-revisions-that-repeat.md).

**Attacked** by a tester, on real processes. A rogue forked, and was first exposed for a lie on the branch that was then lost. A confirmed swap and confirmed Txns on the mod revision and the version were refused, in 2 runs of 2,
in one of which the gateway was killed just after the read. A plain swap replaced a confirmed value, as the cost says. But so did a confirmed Txn on the create revision ([W190](bug-w190-create-revision-after-a-lie.md)). Not tried: a rogue that follows, and the Go client by itself.
