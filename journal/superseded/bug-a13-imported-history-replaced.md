# A13: another firm replaced a key's imported history

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An import believes a history only from a client that had the right to write its key when it made that history.

**How it showed.** Found by the review of fc58454. A firm with no right to a key wrote `.imported/history/HASH` in the old union. The import stored its 3,000 invented versions under the importer's signature, and they crowded out the true one.

**Cause.** Access rules go by prefixes, and that name is a hash. The import merged whatever it found under it, in the export and in the new union alike.

**Fix.** In either place, a history counts only if all of it is of the key that the name stands for, and its writer had the right to write that key. Others are ignored, and counted.
Even then it supplies no version of the exported union from within the export, and that union's versions get their room first, whatever times the others claim.

**Limit.** Without a rule for `.imported/`, any client can still overwrite or delete those records themselves, as it can any key that has no rule.

An import's bookmark was believed too far as well. A restore can take other shards further back than the bookmark's, and the import then said "imported already". A bookmark now names
the union's last waiver or restore, and counts for nothing after another.

And any client could write a bookmark. A firm with no right to the keys said in it that an interrupted import was complete, or further on, and the import then succeeded with records left out.
A bookmark now counts only from [a writer that could have done the import](bug-w17-bookmark-skips-an-export.md).

**A firm that had lost its right** was believed at first, since an importer gives its rights up afterwards, and a record does not say under which version of the charter it was written. So a firm could invent a key's history long after a rule had shut it out.
Now a writer that lacks the right today must show a *voucher*. Before it stores a history, an import puts that history's hash to the key itself, under a condition that never holds.
The receipt says "conflict" and not "denied", so two firms have signed that this client could write this key when it stood by this history. That receipt is stored with the history.

**Tests.** `TestBugAnotherFirmReplacesAKeysImportedHistory`, `TestAnotherFirmsBookmarkLeavesNoRecordOut`, `TestABookmarkSaysNothingAfterAWaiver`, `TestAFirmThatHasLostItsRightCannotInventAHistory`.

**Cost.** After any waiver, a series of imports starts again from its full export. An import makes three writes for a key where it made two, and each history has a receipt in it.

**Attacked since.** A firm with the right to a key could still crowd out its true versions: [A50](bug-a50-invented-versions-merged.md). Forged vouchers were refused, as [W19](bug-w19-planted-history.md) tells.
