# A rotated access log stopped all writes, if its folder could not be listed

> **Current.**

An independent, model-run test found this in the access log's new syncs (`access-log-needs-to-read-its-folder`). No release had it.

The gateway synced the folder before it wrote to an empty log, and that opens the folder for reading. In root's folder of mode 0711, every write was refused after a rotation. Such a folder's entries are another's to keep, so a refusal to open it is now passed over.

`TestAnEmptyLogIsWrittenInAFolderThatMayNotBeListed` shows it, and the script passes.
