# L203: one forged manifest takes a restore's third seat from a sound disk

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what is left of [L196](bug-l196-restore-ignores-a-holder-that-is-behind.md).

**How it shows.** Found by a tester of that fix, on real processes, in two runs of two. A holder whose disk is lost signs a manifest which says that it is catching up, with a later time than the honest holder that really is.
The restore seats it, and the confirmed writes from after the copies are lost. The time that the firms sign excuses that, but the guide says that a described disk's later writes survive.

**Cause.** Two seats go to the copies that the restore counts on. For the third there are two claims, and only their own times to choose by.

**Why it is open.** No fix was built. The same files come of a union in which the other firm lies, so no order of them is right in both. To seat both claimants would leave one dated copy, and put the writes from before the copies on one firm's word.

**What to do.** `amend` warns that the shard "would go on without the copy" at the sound disk. Leave out the other file, and propose the restore again.

**Test.** `TestForgedManifestTakesNoSeatFromASoundDisk`, which is expected to fail.
