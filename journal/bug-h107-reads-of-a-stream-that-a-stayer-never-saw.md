# H107: true reads of a stream that one stayer never saw are given up

> **Current.** Open. It is the price of [W36](bug-w36-a-cut-from-a-lost-stream.md). No write is lost, and no answer is wrong.

**How it showed.** In a test of that fix. The leader restarts as planned while one peer is cut off from it, and joins by the other's grant alone. It answers reads, and dies. Its seat moves.
The cut is in the stream before, so those reads need a sequel, and are given up if their keys have changed.

**Cause.** The stayer that was away cannot tell that stream from one that the leaver has lost with a disk.

**Test.** `TestReadsOfAStreamThatOneStayerNeverSawAreConfirmed`, which is expected to fail.

**What is left to try.** The other stayer could show the signed log from the cut to the later stream's opening. That proves that the earlier has ended, and which stream continues it. It needs a new frame, and no other format.
