# H103: reads were given up in streams that a witness had missed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A witness follows a replaced line through its restarts. What is really lost is [H102](bug-h102-reads-of-a-lost-stream.md).

**How it showed.** In the black-box check's `farewell` a witness is down, while a server restarts twice and is then put back on a copy of its disk. 878 true reads were given up in one run. Only 91 were in the stream that the copy lacked.

**The causes.** The restored server opens blank, but can still show its earlier streams.

1. The witness asked only for the rest of the stream that it had been following ([H22](bug-h22-true-receipts-given-up.md)), and took no segment in which another opens.
2. It confirmed a replayed read only by finding that stream's commit in its own Raft log. If it had caught up by a snapshot, that log did not reach back so far, and the replaced stream made no later commit.

**The fix.** The witness follows the old line through each opening, on the way to a client's receipt (`internal/witness/displaced.go`). As before, a segment counts only if the third replica's messages in it are in that one's verified log.
A loss in a later stream costs none of the earlier ones. A reply that is on the verified stream, but can be tied to no commit, is looked up in the witness's history, as after any snapshot.
The check's allowance for `farewell` is gone.

**Tests.** `TestReadsThatARestoredDiskHasAreConfirmedByAWitnessThatWasDown`, `TestReadsThatARestoredDiskHasAreConfirmedAfterASnapshot`, `TestLostStreamCostsOnlyItsOwnReads`.

**The cost.** A challenge for each segment of those streams, and some more to find their ends. They may take up half of the 256 runs of a verified log; the reads of any further streams are given up.
So are those of a whole line that both began and was replaced while the witness was down.

**Attacked.** Two firms could have a stale read confirmed by way of displaced streams: [W44](bug-w44-displaced-streams-vouch-for-each-other.md).
