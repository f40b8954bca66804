# L54: attestations of an earlier log undid a confirmed write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. The fix of [H67](bug-h67-restore-from-disks-far-apart.md) caused it.

**How it showed.** Both honest disks went back unseen, as in [P16](bug-p16-two-old-disks.md), and the shard went on. A write was confirmed. The rogue had kept the longer log from before, with its peers' attestations.
At a restore it led with that log. The honest copy gave way, and a read missed the write, with no proof.

**The cause.** The rule took all that is confirmed under one roster to be on one log. After disks have gone back there are two, and nothing said which is the later.

**The fix.** A disk goes back only across a restart. So each disk lists the last 32 incarnations in which it has committed anything, and its attestations name them (`internal/server/attesting.go`).
A copy gives way only if its own server's attestation names the copy's last. That one was signed on a disk which had lived through it.

**Test.** `TestAttestationsFromBeforeDisksWentBackUndoNoLaterWrite`.

**The cost.** An attestation has up to 513 more bytes, and its row has changed. That row is written once more in each run. A copy has only the versions and the prints to go by if its server has since lost its disk and been refilled,
or has restarted 32 times. If both have a gap, the restore [waits](bug-h79-restore-with-no-attestation.md).

**Where it stops.** A machine that goes back with its memory keeps its incarnation ([L48](bug-l48-machine-goes-back-with-its-memory.md)).

**Attacked since.** A copy whose write is only in its fallback, after a blank opening, does not give way either (`TestAttestationsFromBeforeDisksWentBackUndoNoWriteInAFallback`).
By reading, a commit in a refilled log only makes the copy's last incarnation later, and so the rule stricter.
