# An archive was exported at a revision that a restore had lost

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `archive-export-at-a-lost-revision`.

**How it showed.** After one shard was restored from backups, `archive export` gave accounts that summed to 900, at a revision at which they had summed to 1,000.

**Cause.** The new era's marks were taken as proof that the old revision was settled.

**Fix.** A restore's marks count only for revisions from the beginning of its era on. An earlier one needs a mark from before the base, or is refused.

**Cost.** A revision in the outage itself is refused too, even if nothing was lost.

**What else was tried.** The era's beginning was first taken from the restore's date. That is in whole seconds and by its drafter's clock, so the era's first entry now counts. A sound revision was then refused now and then, as a refilled server archives old entries again under the new era.

**Test.** `TestNoArchiveIsExportedAtARevisionThatARestoreHasLost`.
