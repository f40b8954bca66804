# H241: a suspected leaver that keeps talking holds up its last receipts

> **Current.** Open. No write is lost, and no answer is wrong.

**How it shows.** Found by the tester who attacked the fix of [H226](bug-h226-end-of-a-leavers-stream.md), in a test, and not on real processes. It is older than that fix.
A rogue leader loses its seat before a witness has replayed its last results. It shows no more of its log, and is suspected. But it sends that witness some signature at least every 30 s.
Those results, writes too, are then neither confirmed nor given up, so `Confirm` waits. Since H226's fix, a witness that was seated later can be held up in the same way.

**Cause.** A witness has clients bring their replies to be looked up only once the leaver is silent (`leftAndSilent` in [report.go](../internal/witness/report.go)). Any signature ends the silence, whether or not the replay gains by it.

**Test.** `TestLeaverThatAnswersNoChallengeHoldsUpNoReceipt`, which is expected to fail.

**What was weighed.** No fix has been built. To stop waiting for a suspected leaver would undo H226's fix, since an honest one is suspected while it is cut off.
The wait needs a bound that a rogue cannot renew by opening a stream or connecting again, and that an honest leaver's slow replay does not meet.

**What to do.** Evict the suspected server. That ends the wait, and those receipts are given up.
