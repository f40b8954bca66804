# K10: proof shows hidden keys

> **Current.** Fixed for clients. That servers see those keys has no fix, and is in the threat model. Found by the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A proof of a wrong result shows every client keys and amounts that access rules hide.

**Cause.** A replay needs its inputs, and a proof is given to any member that asks.

**Fix.** A wrong result or a false claim goes only to servers, and to clients that may read every key. An overdue challenge with a read had the same leak, and goes only to clients that may read that key, under any rules.
That mend had been rejected, for two reasons.

| Objection | Answer |
|---|---|
| Where each firm has keys of its own, no client may read all, so no auditor could fetch the proof | Each server leaves a copy under `proofs/` in its data directory |
| Those gateways would show a proven rogue as trusted | They show it as exposed once servers of enough firms list a proof that one of them is honest. That is only shown: no call goes by it |

**Cost.** Such a gateway's `/v1/evidence` lacks those proofs, and a third of the firms together could make it show an honest server as exposed. There would be no file to bear that out.

**What has no fix.** Every firm must be able to check a proof offline, and a replay needs the keys, since access rules and clients' signatures go by them. So a firm's operators still see them.
At first the file was withheld only under rules 4, as an older gateway learns of guilt from nothing else. But any client can say that it is old. So it is withheld under all rules, and the changelog has the step.

**Tests.** `TestAProofShowsNoKeyToAClientThatMayNotReadIt`, `TestOneFirmsWordExposesNobody`, `TestAFirmWhoseClientIsRefusedAProofFindsItOnItsServer`. `TestAProofShowsNoKeyUnderEarlierRules`, `TestNoProofOfAWrongResultCanHideItsKeys`.
