# L2242: a backup was copied into a used directory

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

The server started with no error and no records. The copy's own files passed their hashes, but Pebble followed the other disk's higher marker. An earlier restore's mark switched the check off altogether.

A copy is now refused if it has any file of the store that its manifest does not list. First use removes the file `0-backup`, so a second copy on top brings that back, and is checked again.
Copying may by then have overwritten the other disk's files, which nothing here can prevent.

Test: `TestACopyAmongAnotherDisksFilesIsRefused`.
