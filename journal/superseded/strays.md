# A signature that has been read is kept until it is compared

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The rule behind A3, A4, A6 and A10: what a witness cannot check at once goes on its disk.

A witness's inbox is in memory, holds one stream, and gives a message five seconds. It used to take the signatures along whenever it gave something up: at expiry, at a new stream,
at a skip and at a restart. Sixteen *strays* were kept beside it, and the rest were crowded out. Each of those was a way to tell a lie and have it forgotten.

**The rule** (`internal/witness/strays.go`). Whatever still waits when its batch ends, or leaves the inbox unchecked, becomes a stray, with a row on disk. So does a signature for which there is no place:
one in a lower stream, an ended one, or released history. A stray goes when the verified log covers it. Otherwise its server must have answered a challenge for it, *and* the other witness must have compared it.

**Shares.** Nothing is crowded out. For each shard a server may have 4,096 of its own. Beyond that it is read only while fewer than 256 wait in the inbox, so that an honest one's shard goes on during a long backfill. At 32,768 it is not read.
Each firm that passes signatures on has 64 places of its own, so it cannot use up an honest server's share. It keeps what it brought, and brings it again.
Strays that wait only for the other witness are kept for `grace`, and 4,096 of them count in no share.

**What it costs.** A row of some hundreds of bytes for each signature that reaches a witness which is behind, and a sighting in a report if it waits for ten seconds. One that keeps up writes a row only for a signature that comes ahead of what it takes to verify it.
A signature in a lower stream or in released history now costs its server a challenge.

**What is left.** Releases answer for a stray in released history, whatever it says ([A5](bug-a5-backdated-lie.md)). Of the signatures that come in another server's log, only [some](bug-a15-signatures-in-another-log.md) can wait.
