# L16: `Confirm` succeeded for a write that was undone

> **Current.** Once any result is given up, `Confirm` fails for every caller, and after a restart too.

**How it showed.** Two parts of a program shared a client, and a fork undid a write of each. The first part's `Confirm` failed, and the second's succeeded. It also succeeded after a restart, having waited for the receipt and seen it given up.

**Cause.** `Confirm` reported only what had been given up since its last call, and only this run's receipts.

**Fix.** `Confirm` does not know who relies on which result, so it never forgets one that was given up. A client with a directory notes that in a file before the receipt leaves the disk.
The file is removed when a client is closed whose `Confirm` has reported everything.

**Tests.** `TestBugConfirmPassesAnUndoneWriteOnASharedClient`, `TestBugConfirmPassesAnUndoneWriteAfterARestart` and `TestConfirmTellsOfWhatAnEarlierRunGaveUp`, each with a real fork.

**Cost.** A long-lived program must use `ConfirmResults`, or open its client again, after a failure. A receipt that an earlier run had confirmed just before it stopped can fail the next run's `Confirm`, if that starts after `retention`.
