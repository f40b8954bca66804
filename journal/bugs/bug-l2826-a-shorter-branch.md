# L2826: given-up writes returned from a shorter branch, and nobody was told

> **Current.** Fixed for the advice.

**Found by** [the sequences of disasters](../sequences-of-disasters.md).

**How it showed.** A second restore went back to a long ledger from before the first. A third used a backup from between the two, and its writes came back unannounced.

**Cause.** A later base counted as having kept every shorter ledger, though it may be of another branch.

**Fix.** If a ledger has been through a restore, and a later one began anywhere but at its end, the commands say that writes may return.

**Cost.** They also say so where the later base was of the same branch, since a charter does not record that. `adopt` [goes by the same rule](bug-l2830-rival-branches-by-length.md).

**Test.** `TestWritesThatReturnFromAShorterBranchAreNamed`.
