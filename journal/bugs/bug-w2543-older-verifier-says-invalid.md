# W2543: the older verifier called genuine receipts invalid

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools. A2070's fix caused it.

**How it showed.** After the switch to rules 4, the verifier of 13fd760d said INVALID of every write's receipt.

**Cause.** The result's new form lay inside a file with the old tag.

**Fix.** Such a receipt has the tag `P`, on which that verifier gives no verdict.

**Test.** The vectors `receipt-bound` and `receipt-bound-old-tag`, in both verifiers.
