# W36: a cut from a lost stream covers stale reads

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A stayer signs no cut beyond the stream that it has verified itself.

**How it showed.** In a test of what [W29](bug-w29-stale-read-is-confirmed.md) had left. The leader opened streams 2 to 4, which only the rogue saw. Its disk went back, and it joined and served in another stream 2.
It was then cut off, and its seat moved. The rogue offered its signature from stream 4 as the cut, and the honest stayer signed that. So all of stream 2 was within the cut, and a read that missed a confirmed write was confirmed.

**Cause.** A stayer takes any genuine signature with a higher number for a later one. That holds only along one line of streams.

**Fix.** Stayers that have verified different streams agree on the earlier, and within that on the later position (`internal/server/moving.go`). One that has verified nothing signs an empty cut.
A leaver serves in no stream below the honest stayer's, as that one would not let it join. After a crash the later stream has no results, since it lacks that stayer's grant.

**Tests.** `TestSignatureFromALostStreamIsNoCut`, and for true results `TestLastReadsOfALeaverAreConfirmedThoughOnlyOneStayerSawItRestart`.

**Cost.** A rogue stayer can now lower the cut. The leaver's reads that the third replica has not confirmed then need a sequel, and are given up if their keys have changed.
After a planned stop that can happen with no rogue: [H107](bug-h107-reads-of-a-stream-that-a-stayer-never-saw.md). Either is better than a wrong answer.

**Attacked since.** The rogue offered a signature from far ahead in a lost stream with the same number as the present one: at once, after an early one of that stream, and after an empty cut. The honest stayer never signed it. A rogue that insists on it only holds up the move. Those tests are not kept.
