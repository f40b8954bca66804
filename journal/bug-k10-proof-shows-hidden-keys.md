# K10: proof shows hidden keys

> **Current.** Open. Found by the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A proof of a wrong result shows every client keys and amounts that access rules hide.

**Cause.** A replay needs its inputs, and a proof is given to any member that asks.

**Why it is open.** Each mend that was weighed breaks the promise that any firm's auditor can check a proof, or hides nothing. None was built.

| Weighed | Why not |
|---|---|
| Give the file only to clients that may read every key, and the others a notice | An auditor gets proofs through a client. Where each firm has keys of its own, no client may read all, so nobody could fetch the proof |
| Give it only to the clients of the server's own firm | Every firm's servers have it, so every client still does |
| Withhold it only where the firm has another client that may read all | It hides nothing in a union whose firms have secrets from each other |

The first would do with a new way for an operator to take proofs from a running server. `/v1/evidence` would then no longer have them, as the manual promises it does.

**Test.** `TestAProofShowsNoKeyToAClientThatMayNotReadIt`, marked as expected to fail.
