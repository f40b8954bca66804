# H3445: councillors that had started too soon refused a second successor

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

**How it showed.** Two firms of four adopted their disks and started. A third's disk was refused, so all proposed again, as the manual said. The two councillors then exited, and nothing served. Nothing was lost.

**Cause.** A councillor's directory belonged to the first union in which it started.

**The first mend** was only to the manual: start once every firm has adopted, or use new keys. Passing the directory on was rejected, since a slip with two charters would erase its votes, and it could vote twice.

**Fix.** A councillor keeps its votes in each successor whose founding enrols its key in a folder of their own. Nothing is erased, and nothing that is signed in one union counts in another.
Its first table notes each such folder, so a lost one is not made afresh. Once it has certified an epoch in one union it refuses the others, as a server's disk does. A disk that comes later than that is salvaged.

**Test.** `TestCouncillorsThatStartedInAnAbandonedSuccessorServeItsRival`, on real processes.
