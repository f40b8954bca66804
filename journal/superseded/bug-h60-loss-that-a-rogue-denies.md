# H60: a rogue could keep `status` from naming a true loss

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: The sound replica is the second witness of the loss.

**How it showed.** In an attack on [A18](bug-a18-waiver-on-one-holders-word.md). An honest replica and a rogue both open with empty disks, so the shard needs a waiver. If the rogue's status leaves that out, or the gateway cannot reach it, only one holder says that it has lost data.
No waiver was then named.

**Cause.** Each holder spoke only of itself, although the third had replayed both losses.

**Fix.** A replica with no leader also reports damage if its replays show that both its peers lack data (`internal/server/stalls.go`). One of those is honest, so a rogue gains nothing that it could not have by saying so itself.

**Test.** `TestSoundReplicaSaysThatBothItsPeersHaveLostData`, with `TestNoWaiverIsNamedOnOneHoldersWord` for the gateway's part.

**Cost.** None.

**Attacked since.** A rogue opened blank just after the honest replica had been refilled. The sound one told of no second loss, unless it had been cut off from that refill. It then did so for 0.14 s after they met, until its replay had caught up: `TestSoundReplicaTellsOfNoLossThatIsOver`.
