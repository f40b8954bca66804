# H107: true reads of a stream that one stayer never saw are given up

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is the price of [W36](bug-w36-a-cut-from-a-lost-stream.md). No write is lost, and no answer is wrong.

**How it showed.** In a test of that fix. The leader restarts as planned while one peer is cut off from it, and joins by the other's grant alone. It answers reads, and dies. Its seat moves.
The cut is in the stream before, so those reads need a sequel, and are given up if their keys have changed.

**Cause.** The stayer that was away cannot tell that stream from one that the leaver has lost with a disk.

**Test.** `TestReadsOfAStreamThatOneStayerNeverSawAreConfirmed`, which is expected to fail.

**What would not be safe.** The other stayer could show the signed log from the cut to the later stream's opening. But that does not prove that the earlier has ended. A copy of a running server's disk opens such a stream too,
and a rogue that has listened to it gets a cut beyond all that the first process will sign. That is W36 again. Nor is a farewell before the opening enough: two processes can start from that disk, and only one has the token.

**What is left to try.** Neither of these has been built. Each needs a new frame, and decides whether a stale read is confirmed.

- The other stayer shows the farewell, the opening, and a message of Raft's from the later stream, which only one that has joined sends. It would have to keep those on disk, for every restart that the first has missed.
- The client takes the third replica's word, given after the read and under the old roster, even if that replica cannot yet confirm it. No cut is then needed. That leaves the reads which it could not report before the move, as in the test.

The note that mends [H256](bug-h256-reads-of-a-waived-signer.md) does not carry over to a move like this one. The third replica is the stayer that never saw the stream, so it has nothing to note.
