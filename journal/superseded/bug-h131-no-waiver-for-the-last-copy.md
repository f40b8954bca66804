# H131: a shard that had stopped for the last copy named no waiver that works

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a developer, in a sweep of the simulator. At a658171a, seeds 7368, 8870 and 13785 never ended: [L96's stop](bug-l96-waiver-leaves-out-the-last-honest-copy.md) repeated for ever.

**Causes.** The simulator chose its own seats for the second waiver. In 7368 and 13785 they left the copy out again, and in 8870 they kept an evicted holder, so nothing could be signed.
It gave the union another minute each time, whatever had happened. That would have excused any stop without end.

`status` chooses differently, and was right in 8870. But it had two faults of its own.

1. If a holder is of the same firm as the server with the copy, as in 7368, only that holder's seat will do. It was replaced only if it was missing, since nobody is believed about a server of its own firm. So `status` named no waiver.
2. It replaced an evicted holder only to make room for a copy. With two evicted, the charter refused the waiver that it named.

**The fix** is in `internal/gateway/missed.go`. A holder of that firm gives up its seat if it says that it has stopped, or if both others do: the same proof as for any holder that it has confirmed nothing since.
The claim itself still needs a holder of another firm. Every evicted holder is replaced.
The simulator now signs the seats that `status` names, and [its patience is bounded](replaced-tests.md#stops-without-end).

**Tests.** `TestWaiverForTheLastCopyCanBeSignedAndSeatsIt` fails in five of its eight cases without the fix. With this change put on a658171a, each of the three seeds ends after one such waiver, and keeps every promise.

**Cost.** None.

**Not tried.** Two servers of one firm that each have a copy which the shard awaits. A waiver can seat only one at a time.

Seed 16524 of that sweep, in which an evicted holder keeps its seat, is [H66](bug-h66-silent-arbiter-after-a-lost-disk.md).

**Attacked** by another tester, on real processes and with no rogue. The waiver that `status` named was published and brought the confirmed write back beside a holder of the keeper's firm, running or dead, and beside one or two evicted holders.
If a holder of another firm is dead too, that waiver keeps it. `status` then says to replace it, and after that third waiver the write is read. It was confirmed once the dead server was back ([H95](bug-h95-waiver-waits-for-a-dead-holder.md)).
