# L16: `Confirm` succeeded for a write that was undone

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Once any result is given up, `Confirm` fails for every caller, and after a restart or a crash too.

**How it showed.** Found by the review of fc58454. Two parts of a program shared a client, and a fork undid a write of each. The first part's `Confirm` failed, and the second's succeeded. It also succeeded after a restart, having waited for the receipt and seen it given up.

**Cause.** `Confirm` reported only what had been given up since its last call, and only this run's receipts.

**Fix.** `Confirm` does not know who relies on which result, so it never forgets one that was given up. A client with a directory notes that in a file before the receipt leaves the disk.
The file is removed when a client is closed whose `Confirm` has reported everything.

**Tests.** `TestBugConfirmPassesAnUndoneWriteOnASharedClient`, `TestBugConfirmPassesAnUndoneWriteAfterARestart` and `TestConfirmTellsOfWhatAnEarlierRunGaveUp`, each with a real fork.

**Cost.** A long-lived program must use `ConfirmResults`, or open its client again, after a failure. A receipt that an earlier run had confirmed just before it stopped can fail the next run's `Confirm`, if that starts after `retention`.

## After a crash

**How it showed.** A client crashed just after a write, and a fork undid the write. The next run's `Confirm` succeeded. Receipts were written within 20 ms and synced once a second, but the result had been handed out at once.

**Fix** (`client/durable.go`). A client with a directory hands out a result, a read's too, only once its receipt is synced. All results that come during one sync share the next.
If the disk fails, the client writes the same bytes again until it works. Meanwhile it refuses new calls, and a write that runs out of time has an unknown outcome.
No receipt that was given up leaves the disk before the file that stands for it is synced, with its name.

The other way was to have `Confirm` fail after every crash. That is nearly always a false alarm, which programs would learn to ignore. And it would not have kept the receipt, which may be the only proof of the fork.

**Tests.** `TestConfirmTellsOfAWriteFromJustBeforeACrash` and `TestNoResultIsGivenWhileItsReceiptCannotBeKept`. They copy files, and so cannot show a missing sync.

**Cost.** Every call of a gateway, or of a client with a directory, waits for one more sync, or for up to two when it is busy. On a crowded machine a lone put took 6.6 ms where it had taken 4.9 to 6.4, and the rate of 128 callers did not change beyond the noise.
A gateway whose disk is full serves nothing, where it used to go on from memory.
