# K10: proof shows hidden keys

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A proof shows every client keys and amounts that access rules hide.

**Cause.** A replay needs its inputs, and a proof is given to any member that asks.

**Mend to try.** Give other clients only a notice, which they believe from over a third of the firms.

**Test.** `TestAProofShowsNoKeyToAClientThatMayNotReadIt`, marked as expected to fail.
