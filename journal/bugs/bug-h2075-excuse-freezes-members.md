# H2075: one frame froze both honest members for minutes

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** A rogue's client handed in eight successors with true bases, each with an unsigned excuse that named entry 0. No put succeeded for 81 s, and honest servers became suspected.

**Cause.** To refute an excuse, the witness walked back to whatever entry that named, with the values, before it had seen that the base was sound.

**Fix.** A base on the witness's own ledger, at or beyond the vouch, takes no walk. Any other is first judged without a refutation, and the ledger is walked only if the excuse turns out to count.
Every walk now leaves out the values, and runs [in slices](bug-h2074-disputes-freeze-a-server.md).

**Not chosen.** Bounding the walk by `epoch.Window` would let an older genuine excuse cover a short base.

**Cost.** A short base with a genuine excuse is judged twice.

**Test.** `TestALedgerIsWalkedForAnExcuseOnlyToConvict`.
