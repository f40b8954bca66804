# Authenticators that wait while their witness restarts

> **Superseded** by [verify-then-act.md](verify-then-act.md): nothing is acted on before it is verified, so an authenticator that waits is no longer kept across a restart. The code that this describes is at f721e62.

## The problem

Every authenticator is compared (R9), but one that is ahead of the audit waits for it, and it waited in memory alone. The simulator showed that twice.

- **Seed 965 at 4063920.** A replica acted on a forked message, and crashed a second later. The fork was never proven.
- **Seed 1,000,505 at 3ed9f19.** A replica acted on a false message whose sender then went down and lost its disk. The replica crashed 9 s later, not yet having challenged
  for it, since a silent server is [left to its send challenge](catching-up.md). The sender never had to show or admit anything.

## Options

- **Store every authenticator that waits.** Not built: most wait for milliseconds, and those that a replica has acted on are in its own log already.
- **Read them back from that log, as far as the first segment in which some are audited** (3ed9f19). If any had waited for a second, the track's row held the furthest,
  and eight segments were read (d5b5fdc). That mended both seeds.
- **Have the row say how far to read** (chosen, fb20e25; `waiting.go`). When a server's log closes a segment, each track with something waiting
  counts that, and is saved in the same batch. We have not measured what those writes cost.

Someone who had written none of the second way lost a fork to it in three ways, each now a case in `restarting_test.go`:

- The crash came within a second, and after a checkpoint. Later messages were audited, so the search stopped short.
- A second crash came a second after the first. What had been read back counted as new, and had been dropped from the row.
- The authenticator was for history that had left the witness's memory, and so had come with no message that was logged. The row now holds eight of those.

## What is left

A restart still forgets a message more than eight segments back, an old authenticator behind eight others, and a proof that a worker is still checking.
Of those ahead of the audit that came with no message, only the furthest is kept, and only once some have waited for a second or across a checkpoint.
Clients bring their receipts again, and the other witness finds a logged message for itself.
