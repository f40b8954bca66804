# A successor from a kept disk gave out lost revisions again

> **Current.** Mended in part.

**Found by** an independent, model-run test on real processes. Its script is `successor-from-a-kept-disk-reuses-revisions`.

**How it showed.** The union's time was an hour ahead, and the best disk's server had stopped before the others. The successor's first write lay 35 s below a lost one.

**Cause.** [The lead](bug-successor-reuses-lost-revisions.md) is a copy's clock less its date. `backup --keep-disk` dated the disk by when the command ran, so the lead was short by the disk's age.

**Fix.** It is dated by when its log was last written, and the command leaves that date as it was.

**Cost.** None. A disk that was copied without its files' dates still looks newer than it is, and the firms must then set `start`.

**Test.** `TestAKeptDiskIsDatedByWhenItsServerStopped`.

**Afterwards.** A second test started that server once after the disaster, which moved the date. So [the server now stores the lead](bug-restarted-kept-disk-reuses-revisions.md), and the date serves only for disks that lack it.
