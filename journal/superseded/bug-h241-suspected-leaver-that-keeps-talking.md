# H241: a suspected leaver that kept talking held up its last receipts

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by the tester who attacked the fix of [H226](bug-h226-end-of-a-leavers-stream.md), in a test, and not on real processes. It is older than that fix.
A rogue leader lost its seat before a witness had replayed its last results. It showed no more of its log, and was suspected. But it sent that witness some signature at least every 30 s.
Those results, writes too, were neither confirmed nor given up, so `Confirm` waited until the rogue was evicted.

**Cause.** A witness had clients bring their replies to be looked up only once the leaver was silent. Any signature ended the silence, whether or not the replay gained by it.

**Fix** (`leftForGood` in `internal/witness/report.go`). The witness also stops waiting if it suspects the leaver, and has known for 30 s that the seat has moved. Nothing that the leaver sends moves the start of that time.
To stop at once would undo H226's fix, since an honest leaver is suspected while it is cut off.

**Why nothing more is confirmed.** The verdict is the one that the leaver could always bring about by falling silent. What a lookup takes is unchanged, and so is [the cut](bug-w29-stale-read-is-confirmed.md).

**Tests.** `TestLeaverThatAnswersNoChallengeHoldsUpNoReceipt`, with signatures in no stream, in its own and in ever new ones. `TestHistoryThatASuspectedLeaverHidesIsGivenUp`.

**Cost.** An honest leaver that is back, but is still suspected 30 s after its move, is treated like one that [returns late](bug-h227-leaver-that-returns-late.md). A restart of the witness begins the 30 s again.

**Attacked.** Another tester read it, and found no way to confirm more. No real run had a rogue that keeps talking.
