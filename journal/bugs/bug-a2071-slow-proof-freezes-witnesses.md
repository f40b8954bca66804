# A2071: three frames stopped a server's witnessing

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** A rogue sent each server an invalid proof that took minutes to judge, and asked for two excerpts. It then lied, and stayed trusted, while the honest servers left its challenges unanswered and became suspected.

**Cause.** The file took the rogue firm's worker, as it should. But the two excerpts' jobs waited behind it, and the witness began no task of any kind while two jobs were out.

**Fix.** The witness has an account for each firm and each cause of work, and bounds jobs for each apart. Proving a lie and answering a challenge use workers that no one firm can take.

**Not chosen.** A bound on a replay's total cost would change the verdict on some old evidence. A slow file now delays only what its own firm has asked for.

**Cost.** One firm can have two replays' entries held for each of the six causes, where all firms together had two.

**Tests.** `TestAFirmThatStallsItsWorkerStopsNoProofAndNoDefence`, `TestJobsThatNeverEndHoldUpOnlyTheirOwnAccount`.
