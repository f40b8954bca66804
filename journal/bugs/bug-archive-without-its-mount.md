# An archive began anew under a bare mount point

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `archive-without-its-mount`.

**How it showed.** A server was restarted with its archive's mount point empty. It made the folder again, and `status` showed a current archive.

**Cause.** The server did not remember that it had had an archive.

**Fix.** It notes the archive's path in `DATA/archived-in`. If that path has no files, it writes none, and `status` warns.

**Cost.** To begin a new archive at the same path, the operator deletes that note. A server on an empty disk has no note.

**Test.** `TestAnArchiveIsNotBegunAgainWhereItsDeviceIsMissing`.
