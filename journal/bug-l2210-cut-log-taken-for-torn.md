# L2210: a log that has lost many synced writes is taken for one torn batch

> **Current.**

**Found by** an independent, model-run test of the core, at 13fd760d.

**How it shows.** The council is down while 400 puts are acknowledged. All servers crash, two members' newest log files are cut to half, and the third member stays away. The two warn of a torn batch, and serve put 174 for put 399.

**Cause.** Recovery knows only the index's mark, which lags. Any end after that passes, as an old disk would. Otherwise only the seals left with councillors show the gap, and there were none. So it is a case of P16.

**Open.** No fix was tried. A file could be extended and synced ahead of its use, so that a shorter one is damage.

**Test.** `TestALogThatHasLostManySyncedBatchesIsNotTakenForTorn` is marked.
