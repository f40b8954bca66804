# L116: a displaced process took back the arbiter's note

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. It was a way round the fix of [L94](bug-l94-displaced-process-speaks-for-a-move.md). [L117](bug-l117-first-process-asks-last.md) was another, and is fixed too.

**How it showed.** Found by a tester of that fix, in a test and not on real processes. As L94, but the first process is shown the second's signature in another shard. It then spoke for the move, and a confirmed write was lost.

**Cause.** A loss in one shard makes a server ask the arbiters of all its shards again. It said that it was in doubt in each, although only one replica was. The arbiter notes the last process that has said so.

**Fix** (`internal/server/displaced.go`). A replica says so only if it has begun a doubt of its own, or is empty.

**Test.** `TestDisplacedProcessThatAsksAgainUndoesNoConfirmedWrite`. Its union has one shard, so it makes the call that a loss in another would make.

**Cost.** A new holder that loses its disk before it has first joined, and is then filled while its arbiter is away, is not noted. It speaks for no move to that arbiter, for up to `grace`.

**Attacked.** Another tester attacked it by reading only.
