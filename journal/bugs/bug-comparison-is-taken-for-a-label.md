# The verifier took a caller's comparison for the gateway's label

> **Current.**

An independent, model-run test of payments found it by reading.

**How it showed.** A transaction's last comparison was "is not -3". It took `then`, and the verifier said that by its client's word the values had chosen `else`.

**Cause.** A client that compares values names the branch by just such a comparison, which always holds.

**Mend.** The client sends a caller's "is not -2" or "is not -3" as "is not -1", which means the same. A dishonest client can still give a false label, and the verdict says that it is only the client's word.

**Cost.** A consent to such a transaction does not match between this program and ead48d02.

**Test.** `TestACallersComparisonIsNotTakenForTheGatewaysLabel`.
