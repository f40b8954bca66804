# H18: one server's reports stalled shards in which it had no seat

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. A rogue showed 256 streams, and then sent reports that took 80 ms each. Sixteen at a time made every ping 1.3 s late, and a shard of three honest servers did no write for 50 s.

**The cause.** Servers had no share of another server's main goroutine, and searching the runs of a verified log was free.

**The fix.** One report may search a bounded number of runs. And a firm's servers that have had more than half of the goroutine's recent time are put off, while there is anything else to do ([turns.go](../../internal/server/admission/admission.go)). So they add 40 ms and one frame to a batch, whatever they send. A fixed share, as clients have, would have held back an honest firm that brings most of a server's work.

**Tests.** `TestBugReportsSilenceAServer`, `TestFloodOfAnotherServersFramesAddsFewToABatch`; loop `TestOneFirmsServersDelayNoBatchAndTakeOnlyTimeThatIsSpareOrTheirs`. On real processes: `TestLongBugReportsOfOneServerStopAShardOfThreeOthers`.

`TestLongOneFirmSendsEveryFloodAtOnce` sends reports, marks, feeds, reads, both kinds of challenge and false proofs together, to two servers and every client. With everything on two cores the longest write took 0.7 s, nobody honest was suspected, the servers took up to 421 MiB and the gateways 307 MiB. [limits-reviewed.md](limits-reviewed.md#what-one-firm-can-make-a-member-spend) has later figures.

With many connections a firm could also tie up 1 GiB in the transport, whatever `--memory-mib` said. Its four accounts now have a quarter of that between them, and a client whose firm's account is half full is told `Busy` (transport `TestOneFirmsAccountsFollowTheLimitOnMemory`).

Smaller frames and a socket's buffers were still in no account, so one key's 256 connections could hold some 270 MiB more (`TestBugSmallFramesOfManyConnectionsAreInNoAccount`). Each connection of a client is now charged
the most that it can hold, to a fifth [account](../../internal/transport/account.go) of its firm (`TestConnectionHoldsNoMoreThanItIsChargedFor`). A server has one connection for each lane, so the charter bounds those.
An account that is full ends the connection that has been silent longest, if that is 5 s, so a firm's stalled machines do not cut off its others for good
(`TestStalledMachinesDoNotCutOffTheirFirmForGood`, `TestConnectionThatIsHeardGivesWayToNoNewcomer`).

TLS itself gathered up to 256 KiB of a certificate, on each of 1,024 connections that had yet to show a key. It may now read 8 KiB in a handshake, and 32 KiB between two bytes of frames (`TestHugeCertificateIsNotRead`).

**The cost.** Under a limit on memory, a firm that sends more large frames at once than its account holds loses a connection, and dials again. Its clients get one connection for each 20 MiB of the limit, and 26 at least. The server's log says when it refuses one. On a server that is never idle, an honest firm that needs over half of its time is held back. That was not measured.
