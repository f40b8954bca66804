# K12: fork of seals

> **Current.** Open.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A fork of only a server's seals may go unproven.

**Cause.** Seals are sampled, and a witness keeps only the last 128 of each peer.

**Mend to try.** Send each seal's number and hash to two fixed witnesses, which hold the whole chain.

**Test.** `TestAForkOfOlderSealsIsProven`, marked as expected to fail.
