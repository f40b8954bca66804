# One flipped bit made `archive history` deny a version

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `archive-history-misses-damaged-keys`.

**How it showed.** A bit flipped in a file's list of keys. The command said that the key had no version, or gave an older one as its last, with no word of damage.

**Cause.** A lookup passed over a file on the word of that list, and so did the index. Nothing checked it against the file's signed head. A file that was removed from a volume with no index went unnoticed too.

**Fix.** The one function that reads the list checks it. A file with a damaged list is searched whole, and a hole in a volume's numbers is damage. The command exits with 1 after any damage, unless an archive without any has the newest version.

**Cost.** A volume with no index costs one more small read for each file.

**Test.** `TestNoDamageHidesAVersionInSilence`.
