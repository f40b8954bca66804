# L220: a power cut could take the archive of receipts

> **Current.** Fixed.

**How it shows.** Found by reading the code. On a file system in memory that keeps any half of what was not synced, the archive could not be opened after a cut: its marker named a manifest that did not exist. That happened in three runs of three.

**Cause.** Pebble creates a manifest and its marker with no sync between them. The servers' index had a file system that orders the two, and the archive did not. Nor was the archive's new folder synced in its parent.

**Fix.** The archive uses `disk.Ordered`, and `durable.MkdirAll`.

**Test.** `TestReceiptsSurviveAPowerCutAtAnyMoment` cuts the power before every sync and removal. It does not cover the folder's name, which is on the real file system.
