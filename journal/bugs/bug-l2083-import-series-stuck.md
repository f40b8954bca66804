# L2083: a bookmark went back, or stayed unfinished

> **Current.** Fixed.

**Found by** an independent, model-run test of amendments, upgrades and imports.

**How it showed.** After a repeat of the full import, old changes were taken again, and a record went from 3 back to 2. After one conflict, no later changes were taken.

**Cause.** A full import with no conflict always set the bookmark to itself. Any import with one left it as it was, even unfinished.

**Fix.** Changes finish their bookmark despite conflicts. The bookmark has the revision of the series' newest write, which the files' histories give, so exports need no new field.
A full import moves it only if it is finished, and the export has that write or a later one.

**Cost.** A bookmark of an older program, or of lines whose histories were removed, has no revision. Its series goes on, but no full import moves it.

**Test.** `TestASeriesOutlastsAConflictAndNeverGoesBack`.
