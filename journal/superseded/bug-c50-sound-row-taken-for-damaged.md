# C50: a server took a sound row for a damaged one, and stopped

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a tester of the promises, in `storm-moves` of [the outside check](../../docs/promises.md#the-check) with seed 9. An honest server exited 0.7 s into a refill, as a row had failed its checksum. Nothing had damaged its disk.

**Cause.** A value is read ahead on another goroutine. That worked out the row's key twice, to find the row and to check it, from the shard's present volume. A blank opening in between changes the volume.

**Fix.** The key is fixed when the read is asked for (`internal/storage/expect.go`).

**Test.** `TestErrandWantsTheSameRowAfterItsShardIsEmptied`.

**Cost.** None.

**Attacked.** Another tester reran the finder's case on real processes. No server exited in 24 rounds. A build with the fix undone did once in 24, so that is weak evidence by itself. By reading, the other goroutine no longer looks at the volume.
