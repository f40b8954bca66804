# L183: after `grace` a leaver erased the third copy of confirmed writes

> **Current.** Fixed. The price is [H280](bug-h280-holder-pins-a-leavers-copy.md).

**How it showed.** The tester of the core who found [L182](bug-l182-leaver-erases-the-third-copy.md) saw it by reading, and a test bore that out. A newcomer stays silent and unfilled for `grace`, and no seat can move meanwhile. The leaver then erases its copy, and two lost disks lose confirmed writes.

**Cause.** After `grace` the word of two holders was enough, so that a rogue could not pin a copy.

**Fix.** It always takes all three. After `grace` they need no longer have what a waiver has passed over, as before.

**Test.** `TestLeaverKeepsItsCopyBeyondGraceWhileTheNewcomerIsSilent`. It was not run on real processes.
