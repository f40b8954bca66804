# L126: a waiver leaves out the last honest copy, beside a disk that has gone back with its stamp

> **Current.** Open. A fix is left to try. It is what remains of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md), and was found by the developer of that fix.

**How it shows.** As L96, but B goes back to an image of its disk while its machine stays up. Nothing has changed its [stamp](doubts.md) since the image was made. The shard confirms reads that miss a confirmed write, without waiting for C.

**Cause.** B takes that for a crash of its process, and says that it has lost nothing.

**What does not work.** B could wait for C after any restart. But a crash beside a dead holder is the commonest reason for a waiver, and each would then hold up confirmations for `grace`.
Nor can the shard go back to C's copy later, since it may by then have confirmed writes of its own.

**What is left to try.** After each sync, and before it confirms anything, a server could note the batch's number in `--run-dir`. A disk that ends before that number has gone back. That costs a write to memory for each batch. It was not built.

**Meanwhile.** Reboot a machine, or empty its `--run-dir`, whenever its disk is put back. C keeps its copy for `grace`, and logs that a waiver has passed over it.

**Test.** `TestWaiverBesideADiskThatGoesBackWithItsStampLosesNoConfirmedWrite`, which is expected to fail.
