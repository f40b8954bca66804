# W29: a stale read can be confirmed

> **Current.** Open. The documents have always had it as a limit, and a fix is left to try.

**How it showed.** Seed 6386 of the simulator, at f9012a0. An honest leader was cut off with a client and one process of a rogue. On the other side its seat moved, and writes were confirmed.
It went on answering reads, which the rogue acknowledged. When the partition healed the fork was proven, and those reads were confirmed, though they missed the confirmed writes.

**The cause.** A witness confirms a read if it is on the verified stream, at an index that the witness has committed. That shows that the value will never be undone, and not that it was the newest.
Without a move that is enough: a confirmed write is on both honest replicas, and one of them signs every read. A leaver that has not heard of its move lacks such writes.

**What was weighed.**

| Idea | Why not |
|---|---|
| Give up the reads that a guilty server has countersigned | The confirmations can come before the proof. And a rogue that restarts in place of forking leaves no proof |
| After a move, confirm a read of the old roster only if its key has not changed since | Every move under load would cost true receipts, with no rogue at all |

**Left to try.** Before it certifies a move, each stayer shows the other the leaver's last signature that it has acknowledged. Reads up to the later of the two were made before the move, and are confirmed as now.
A later one is confirmed only if its key has not changed. That changes the protocol of moves, and has not been built.

**Meanwhile.** Where a stale read would matter, make a write that is conditional on it, and have that confirmed.

**Test.** `TestReadFromALeaderThatWasReplacedIsNotConfirmedIfStale`, which is expected to fail.
