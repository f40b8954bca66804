# L16: `Confirm` succeeded for a write that was undone

> **Current.** Once any result is given up, `Confirm` fails for every caller, and after a restart too.

**How it showed.** Two parts of a program shared a client, and a fork undid a write of each. The first part's `Confirm` failed, and the second's succeeded. It also succeeded after a restart, having waited for the receipt and seen it given up.

**Cause.** `Confirm` reported only what had been given up since its last call, and only this run's receipts.

**Fix.** `Confirm` does not know who relies on which result, so it never forgets one that was given up. A client with a directory notes that in a file before the receipt leaves the disk.
The file is removed when a client is closed whose `Confirm` has reported everything.

**Tests.** `TestBugConfirmPassesAnUndoneWriteOnASharedClient`, `TestBugConfirmPassesAnUndoneWriteAfterARestart` and `TestConfirmTellsOfWhatAnEarlierRunGaveUp`, each with a real fork.

**Cost.** A long-lived program must use `ConfirmResults`, or open its client again, after a failure. A receipt that an earlier run had confirmed just before it stopped can fail the next run's `Confirm`, if that starts after `retention`.

**Still open.** Receipts reach the directory within 20 ms, and are synced once a second. After a crash, the next run's `Confirm` knows nothing of those that had not. `TestConfirmTellsOfAWriteFromJustBeforeACrash` shows that, and is expected to fail.
To mend it, every result would have to wait for the client's disk. Or `Confirm` would have to fail after every crash, and a program that exits when it does, without closing its client, would never run again.
