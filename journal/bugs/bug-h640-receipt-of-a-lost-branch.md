# H640: a true receipt of a lost branch led a copy astray

> **Current.** Fixed.

**How it showed.** A `recover` gives up some writes, and a rogue keeps them. A server returns with a copy from before those, and asks the rogue for the next receipt in its gap.
It took the abandoned entries as final, never caught up, and was shown as frozen.

**Cause.** The entries were checked to begin at the start of the gap, and not to lead to its end. Within one era that follows from the receipt. Across eras it does not.

**Fix.** Only a receipt of the present era marks a point of the ledger. Below those the server walks back from the end of the gap by hash, and keeps one point for each answer.

**Cost.** Such a gap is fetched twice. To hold it all would bound it at 128 MiB. To compare the receipt's index with the `recover`'s base would not do: a survivor's has none, and a later base may be of a still earlier era.

**Test.** `TestAReceiptOfALostBranchLeadsNoCopyAstray`.
