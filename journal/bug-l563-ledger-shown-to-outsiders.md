# L563, L564: ledger shown to outsiders

> **Current.** Partly fixed. Found by the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it showed.** A member that was cut off from both peers showed its ledger to any possible stand-in.

**Cause.** Such a member cannot tell a cut from a disaster, in which an old copy elsewhere needs the ledger.

**Fix.** A full member is itself the copy that the shard needs. So it now supplies only members, home servers, and servers that show a former seat.

**What is left.** A server that is not full still supplies any candidate while two members are silent or lack the records. A stand-in has only the entries since it was seated.
To demand a former seat there too was rejected: a server finds that proof among its receipts, which it truncates, and an adopted disk has none. The last records could then stay apart from the ledger,
which is [a loss](bug-l563-last-records-outside-the-home.md). It would take a proof of the seat that is stored with the copy.

**Tests.** `TestAMemberThatIsCutOffShowsNoOutsiderTheLedger`. `TestAStandInThatIsCutOffShowsNoOutsiderTheLedger` is marked.
