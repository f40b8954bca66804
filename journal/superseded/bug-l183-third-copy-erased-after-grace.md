# L183: after `grace` a leaver erased the third copy of confirmed writes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The price is [H280](bug-h280-holder-pins-a-leavers-copy.md).

**How it showed.** The tester of the core who found [L182](bug-l182-leaver-erases-the-third-copy.md) saw it by reading, and a test bore that out. A newcomer stays silent and unfilled for `grace`, and no seat can move meanwhile. The leaver then erases its copy, and two lost disks lose confirmed writes.

**Cause.** After `grace` the word of two holders was enough, so that a rogue could not pin a copy.

**Fix.** It always takes all three. After `grace` they need no longer have what a waiver has passed over, as before.

**Test.** `TestLeaverKeepsItsCopyBeyondGraceWhileTheNewcomerIsSilent`.

**Attacked** by a tester, who has since run it on real processes, once. The newcomer stayed down for over twice `grace`, and two disks were then lost. The named waiver brought the confirmed write back. Before this fix a confirmed read missed it.
Of four random series of drains, waivers, restores and restarts, none lost a confirmed write. One met [H95](bug-h95-waiver-waits-for-a-dead-holder.md), after a restore, a drain and a waiver of the dead newcomer, as it did before this fix.
