# A16: strides were dropped on the word of an unsigned feed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: They are dropped only up to a commit that each peer has signed.

**How it showed.** A follower fed the other a log in which it kept up, and signed none of it. That other dropped the strides which the feed had passed.

**Cause.** A replay runs ahead of what is signed, and so must excuse its server nothing. `stridesNeededAbove` went by the replay. A rogue could then have signed another log, with an earlier commit, and named strides in a
join grant that nobody had any more. We have shown only the dropping, and reason that an empty replica would then wait for them.

**Fix.** The replay notes a commit that the verified log has reached, and the server goes by that.

**Test.** `TestUnsignedFeedHasNoStrideDropped`.

**Cost.** A peer that signs nothing has its strides kept, like one that stays behind.
