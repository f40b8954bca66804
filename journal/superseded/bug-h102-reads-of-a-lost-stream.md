# H102: reads are given up if their log is lost before a witness has replayed it

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed for a key that has not changed since. Open for one that has, where no fix is possible.

**How it shows.** A leader answers reads while one witness is down or behind, and then loses that part of its log with its disk. `Confirm` fails for those reads, though they were true. The black-box checks `farewell` and [`zombie`](bug-h105-displaced-stream-never-caught.md) showed it.
Writes that changed their keys are confirmed, from the witness's own history.

**The cause.** A confirmation is the third firm's own finding. Its history shows that a read was true at some index, but only a replay shows that the index was recent. The inputs for that were on the lost disk.

**The fix.** We first wrote that there was none. But a result has missed nothing if a later call finds its key unchanged, and that call is confirmed, as for [W29](bug-w29-stale-read-is-confirmed.md).
So the client reads the key again. Once that *sequel* is confirmed, it has the witness look the first result up (`internal/session/unreplayed.go`).
The sequel must repeat what no lookup checks: the root in the answer to a request for a history, or a key's count of writes and the revision that created it.

**What is left, and why.** A result is still given up if its key has changed before the sequel. For a history, a listing or an export that is any key of the shard, or its root.
Let the leader and the other witness collude. They answer a stale read, the leader admits a loss, and the other says that it had verified the read. The witness sees exactly the same as for a true read whose key changed just afterwards.
A second copy of every input, at the other witness, would shrink the case to two lost disks, and double the logs. To wait for both witnesses before answering would stop a shard whenever one is down.

Also given up are the results of a client's earlier run, those beyond 4,096 of one stream at a time, and those whose sequel is lost in turn.

**What to do.** Read those keys again. The admission of loss stays on the server's record.

**The cost.** One more read for each key, and a lookup for each result. A result that is given up in the end waits for that read, and so for its shard to serve again.

**Tests.** `TestResultsOfALostLogAreConfirmedIfTheirKeysAreUnchanged`, `TestReadThatWaitedForALookBackHasASequelToo`, and against harm `TestResultsOfALostLogAreNotConfirmedIfTheirKeysHaveChanged`, `TestForgedResultIsNotBorneOutByASequel` and `TestWitnessThatCallsEverythingLostCausesOneMoreReadOnly`.
`TestReadInALostStreamIsConfirmedByAWitnessThatWasDown` is expected to fail. `TestLostStreamCostsOnlyItsOwnReads` bounds the harm.

**Attacked since.** A forged index got past both the sequel and the lookup: [W75](bug-w75-index-that-wraps-round.md).
