# W36: a cut from a lost stream covers stale reads

> **Current.** Open. It takes a rogue, a leaver whose disk has gone back, and a partition in which that one's seat moves.

**How it showed.** In a test of what [W29](bug-w29-stale-read-is-confirmed.md) had left. The leader opened streams 2 to 4, which only the rogue saw. Its disk went back, and it joined and served in another stream 2.
It was then cut off, and its seat moved. The rogue offered its signature from stream 4 as the cut, and the honest stayer signed that. So all of stream 2 was within the cut, and a read that missed a confirmed write was confirmed.

**Cause.** A stayer takes any genuine signature with a higher number for a later one. That holds only along one line of streams.

**Test.** `TestSignatureFromALostStreamIsNoCut`, which is expected to fail.

**What is left to try.** A stayer must sign no cut beyond a stream that it has verified itself, unless that stream has ended.

| Idea | What stands in its way |
|---|---|
| Stayers that have verified different streams agree on the lower | After a planned stop the leaver joins by one grant, and may serve for hours in a stream that the other stayer never sees. All those true reads would be beyond the cut, with no rogue. And a rogue could lower any cut |
| The same, but the higher stream counts if the other stayer shows the leaver's farewell | `Consent` must carry that entry, and a witness keep it |
| The cut has a place for each of the two streams, with its incarnation | It changes the format of a move, and of a receipt on the shelf |
