# H209: a rogue's false claim brought a second waiver, which lost a confirmed write

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It lost data.

**How it showed.** A tester asked whether a rogue gains by saying that it has kept a copy. A developer's test showed that it did.

1. A write is confirmed. B loses its disk, and a waiver replaces the rogue A by D. Only C has the write.
2. Before B and D are filled, A says that it has writes which the shard lacks. The shard [stops](bug-l96-waiver-leaves-out-the-last-honest-copy.md), and `status` names a waiver that seats A.
   By reading, that can be in C's place, if A tells D nothing.
3. The firms sign that, and C is then out of reach. A shows a copy from before the write. A read missed the write, and was confirmed.

**Cause.** C had handed over for the first roster, since it had the writes and kept its seat. For the second, B and D answered without C's word. They had come with that roster, and lost nothing since.
After a move that is enough only with the move's mark. A waiver has none, so nothing was asked of them.

**Fix** (`hasWritesOf` in `internal/server/lastcopy.go`). A holder answers alone for a waiver's roster only if it has caught up under it. Otherwise it waits for the word of each holder that is left out.

**Test.** `TestWaiverThatSeatsAFalseClaimantLosesNoConfirmedWrite` replaces each of the three in turn. Without the fix it fails for C.
`TestFormerHolderThatClaimsAnEmptySeatUndoesNoConfirmedWrite` covers a claim to an empty seat.

**Cost.** If a second waiver replaces a silent holder before the others have caught up under the first, confirmations [wait for it](bug-h95-waiver-waits-for-a-dead-holder.md).
The false claim still stops the shard ([H184](bug-h184-left-out-rogue-stops-a-shard.md)).

**Limit.** As for any holder that is left out, the wait ends after `grace` if C stays silent so long, or [by an eviction](bug-l127-early-eviction-of-the-last-copy.md).

**Attacked.** Another tester attacked it by reading only.

**Attacked** by another tester, on real processes, but with an honest A that goes back to a backup. After the second waiver the shard confirmed nothing while C was down. It stopped when C returned, and the waiver that `status` named brought the write back.
An honest A would not hand over either, so that run may not have needed the fix. The rogue's part was checked only by reading and by the test.
