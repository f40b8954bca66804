# H291: a confirmed Txn that compares the value does not apply on a busy key

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is the price of [W170](bug-w170-revisions-that-repeat.md)'s fix. No answer is wrong.

**How it showed.** Found by a tester of that fix, on real processes, with all servers up. One caller put the same value twice a second. Another sent confirmed Txns that compared the key with that value, and so always held.
They ended as unknown after about 5 s, but for the last, which outlasted the puts. Before that fix all 8 applied, in 1.5 s each. Of eight such callers on one key, 5 of 16 Txns were confirmed, against 64 of 64.

**Cause.** The gateway reads the key, waits about 1.5 s for that read to be confirmed, and then writes on the condition that the revision is unchanged. Any write meanwhile makes it begin again.
So a key takes one such Txn in that time at most, and none while anybody writes it more often. A caller's own read and confirmed swap fare alike: beside two plain swaps a second, 4 of 4 conflicted, against 1 of 8.

**What would fix it.** Not to hold back such a Txn, which lets a rogue apply it to a value that fails its comparison. It would then end as unknown. Or a condition on the value that the shard itself judges, which changes the rules of replay.
Neither was tried. The fix of W170 stays, since without it one rogue can have a confirmed value overwritten, which is worse. Meanwhile, send the Txn without confirmation and then ask for `/v1/settled`, which leaves W170 open for it.

**Test.** `TestConfirmedTxnOnTheValueOfABusyKeyApplies`, which is expected to fail.
