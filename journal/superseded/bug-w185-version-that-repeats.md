# W185: a Txn on a version, or on a range of revisions, can replace a value that its caller never read

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what the fix of [W174](bug-w173-reads-that-show-no-value.md) leaves. A caller is safe if it has its read confirmed. The guard covers a comparison of the mod revision for equality.

**How it showed.** Named by the developer of that fix, and shown by a tester on real processes. A caller read a key at version 2. Two disks were lost, and a waiver undid that write. Another firm then wrote 5000, which was version 2 again,
and had it confirmed. The first caller's confirmed Txn on "version = 2" replaced it, through the gateway that had served the read, in 2 runs of 2. With one disk lost and no waiver the Txn failed, as did one on the mod revision.

So it did after a fork and its proof, in 2 runs of 2. There a Txn on "mod revision < n + 1" passed too, where n was that of the undone write, and replaced the older value to which the key had gone back.

**Cause.** A Txn does not say at which revision its caller saw a version or a bound. The gateway guards, and a confirmed Txn waits for, only the key's present revision, which here was never in doubt.
No rogue has to aim at it: a version repeats as soon as the key has had as many writes as were undone.

**What would fix it.** Once a shard has any reusable revision, to refuse every such comparison until the key's value has been shown again. That takes a reading for every read of that shard, for good, and leaves W171 and W172.
It was not tried.

**Test.** `TestVersionThatRepeatsLetsNoOldConditionPass`, which is expected to fail.
