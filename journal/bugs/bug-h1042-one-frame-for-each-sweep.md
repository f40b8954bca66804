# H1042: a peer got one unusual frame through for each sweep

> **Current.**

**How it showed.** While hundreds of shards went home, up to nine calls in ten took over a second, with hardly a complaint. `ss` showed 40 to 140 KB unread on connections between servers, whose goroutines all waited for the sweeper.

**The cause.** A sweep takes only routine frames. At any other, such as a bundle, it gives the connection back to its own goroutine. That passed on the one frame and lent the connection again,
though the socket's buffer and TLS's were full of more. Pings have their own connection, so nobody seemed silent.

**The mend.** A connection is lent only once all that it has read is passed on.

**Wrong guess.** That the council could not certify epochs fast enough. It was [too eager](bug-h1041-block-after-block.md), not too slow.

**Test.** `TestFramesBehindOneThatIsNotTakenWaitForNoFurtherSweep`, in which 200 frames took 199 sweeps.
