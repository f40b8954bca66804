# A6: two signatures at one position were not made into a proof

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Every signature is compared with the strays.

**How it showed.** Found by the review of fc58454. Both witnesses were handed two replies at one position, in an unknown stream or in released history, and had no proof.

**Cause.** Only the inbox compared signatures with each other, and it holds only what lies ahead in the followed stream.

**Fix.** Both are [strays](strays.md) now, and each signature that comes is compared with the stray at its position.

**Test.** `TestBugForkInHandIsNotProvenOffTheFollowedStream`.

**Cost.** A challenge for each released position that somebody brings, which two releases answer.
