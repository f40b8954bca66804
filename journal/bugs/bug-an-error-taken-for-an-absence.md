# What could not be read was taken for nothing

> **Current.** Fixed.

**Found by** an independent, model-run review of ead48d02. It had a unit test, and no script.

**How it showed.** Two servers' archives lay in one folder, and one day of the newer could not be listed. A rebuild from that folder ended at entry 15 of 37, with no error and no finding. A client that could not read its unjudged answers started with none, and its next save replaced the file.

**Cause.** Errors of reading were dropped. A link to a device that is not mounted also fails with "no such file", so even code that checked took it for absent.

**Fix.** Every read and listing in recovery, the client's directory and the commands was gone through.

- A folder of archives passes over only plain files and `lost+found`. Anything else that cannot be listed is an error.
- A volume with a file that cannot be read gets no index. The index would have hidden that file from every later lookup.
- Unreadable amendments, and unreadable files in the search for a restore's outcome, are findings. `archive history` does not say "no version" beside a finding.
- A client refuses to start over evidence that it cannot read, and changes nothing in that attempt.
- `durable.IsAbsent` tells a missing name from a broken link. The client's marks and charter, a backup's markers, the salvage folder and the record of what a key has signed use it.

**Cost.** A person must mend or move the unreadable thing before the command or the client goes on.

**What else was tried.** The archive's writer still treats an unreadable file of its last volume as damaged, and brings its entries again. To stop there would give up the archive for one bad sector.

**Test.** `TestAFolderThatCannotBeListedHidesNoArchive`, `TestAFileThatCouldNotBeReadOnceIsStillFoundByLookups`, `TestALookupSaysThatItCannotReadTheAmendments`, `TestAClientDoesNotStartOverAFileThatItCannotRead`.
