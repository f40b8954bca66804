# H100: a server with a slow disk answered two challenges a batch

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Each firm has its own two places for small send challenges.

**How it showed.** In the runs of [H99](bug-h99-blamed-for-its-own-disk.md), answers to send challenges took 2 to 6 s where a batch took under one. Each challenge that waited was passed on to other members, who then queued too.

**The cause.** A send challenge can carry megabytes, so a batch logged only two. That went for small ones too, and for those whose answer was in memory.
A slow server is challenged by all its peers and clients at once, and so it needed a sync for every two of them.

**The fix.** Send challenges of up to 16 KiB have a queue for each firm (`internal/server/defence.go`). A firm's members still share two places, so a flood delays only its own firm.

**Test.** `TestSlowDiskAnswersEveryFirmsChallengeInTime`.

**The cost.** A batch may log two small challenges for each firm, beside two large ones.

**Attacked since.** One firm's server and client sent a slow server a thousand challenges. Another firm's was still answered within two syncs. That test is not kept.
