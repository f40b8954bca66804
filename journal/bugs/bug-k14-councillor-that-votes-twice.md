# K14: councillor that votes twice

> **Current.** No fix keeps both P4 and a council that survives a power cut. It is a limit in the threat model. Found by the project's own record, and a model-run review of its limits at 13fd760d.

**How it shows.** A councillor that votes twice is outvoted, and never proven guilty.

**Why no proof can exist.** An honest councillor may come back on an old disk, and must never be convicted. Take any two conflicting votes of a rogue's.
An honest councillor signs the first, is restored to just before it, is shown what leads to the second, and signs that. A verifier sees the same bytes in both cases, whatever the votes carry.

| Weighed | Why it fails |
|---|---|
| Countersign each vote with an incarnation, and convict only within one | A rogue draws a new incarnation for its second vote, just as a restart does. Only a rogue that chooses to be caught is |
| Keep the incarnation on the disk | An old disk has it too, so an honest councillor is convicted |
| Count only the votes of an incarnation that the council has admitted, as an epoch does for servers | After a power cut every incarnation is new, and nobody is left to admit one. Each power cut would take a successor union |

Such votes do no harm while under a third of the councillors are faulty. With more, two rival certificates halt every councillor that sees them.

**Test.** `TestAnHonestCouncillorOnAnOldDiskVotesTwice` makes the two votes both ways, and finds a rogue's signatures equal to the honest ones.
