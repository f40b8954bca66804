# A2027: a successor union trusted a proven rogue again

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** After a succession an exposed server was trusted, and led a shard. No member showed the proof.

**Cause.** `adopt` erased all evidence, and a member judged only files of its present union.

**Fix.** `adopt` keeps proofs. Members judge each file under the union that it names, as the verifier does, and pass it on as any other.

**Test.** `TestASuccessorPardonsNoRogue`.
