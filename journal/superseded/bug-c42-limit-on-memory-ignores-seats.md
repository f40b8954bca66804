# C42: the lowest `--memory-mib` took no account of a server's seats

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed at a start. [C44](bug-c44-more-seats-than-fit.md) is what is left.

**How it showed.** Found by a tester of [C33](../bugs/bug-c33-one-firms-largest-frames.md), on real processes, beside [C41](bug-c41-appends-kept-for-an-absent-server.md).
Servers with 1,500 seats each started with a limit of 384 MiB. They had 318 when idle, and went far beyond the limit under load.

**Cause.** The lowest limit was measured with 12 seats. Each seat has a replica and two replays, which hold about 100 KiB between them.

**Fix** ([memory.go](../../internal/server/memory.go)). Each six seats beyond 64 need one MiB more, and the default caches leave room for that. A server refuses a limit that is too low for the seats
which the charter deals to it, and names the lowest. Seats that it holds for absent servers do not count then, or a crash after some moves would keep it down. It warns as soon as it has more than fit.

The first case was run again once, on three cores: 2,000 shards on four servers, 30 values of 0.7 MB a second, and one server paused for 45 s. At the lowest limit, now 623 MiB, the most was 562.

**Tests.** `TestServerRefusesALimitOnMemoryThatIsTooLowForItsSeats`, `TestServerWarnsOnceItsSeatsOutgrowItsLimitOnMemory`, `TestDefaultCachesLeaveRoomForTheSeats`, `TestSeatThatHasMovedCountsAgainstNoStart`.

Somebody else has run each with its part of the fix taken out, at cadf5465, and each fails.

| Test | What was taken out |
|---|---|
| The refusal | The seats, from the lowest limit. The server then started, and the test hung. It now gives an address that nobody can listen on, and fails at once |
| The warning | The same; and, apart from that, the call of `checkMemory` |
| The default caches | The seats, from `DefaultCacheMiB`. It passes if they are taken out of the lowest limit too, since it only demands that the two agree |
| A seat that has moved | `SeatsDealt` counted the seats that are held. This guards the fix against going too far, so the old code had nothing for it to test |

**Cost.** An amendment, even a waiver, can deal a server so many seats that its next start needs a higher limit.

**Limit.** A running server that is given too many seats takes them, warns, and may pass its limit ([C44](bug-c44-more-seats-than-fit.md)). A rogue's floods were not tried with many seats.

**Attacked.** Another tester read it, and tried limits on either side of the lowest on a real process, with no load.
