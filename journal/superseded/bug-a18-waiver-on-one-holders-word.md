# A18: one rogue could have `status` ask for a waiver

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: It takes two holders.

**How it showed.** One holder said that it had lost data and could not join. `status` then called the shard lost, though it was serving, and printed a waiver that keeps every seat.
Such a waiver lets the rogue go on from any disk, which can cost confirmed writes. In a shard that it had stopped, by withholding its grant, it could likewise choose the reasons `lost` and `differ`.

**Cause.** A server was believed about itself. But that it has lost data is no reason for a waiver while the other two are sound.

**Fix.** A replica with no leader says whether it is itself damaged. A holder that asks for a waiver is believed only if a second says that too, or asks as well, or is exposed or evicted (`internal/gateway/stalls.go`).
Where a waiver is the last resort, the remedy says to replace the server that is at fault.

**What is left.** Once one honest disk is lost, a rogue can say that its own is too. It could as well erase it, so nobody can tell.

**Tests.** `TestNoWaiverIsNamedOnOneHoldersWord`, `TestStatusNamesAShardThatHasLostTwoDisksInTurn`.

**Cost.** A byte for each leaderless shard in a `Status` frame. A gateway names a waiver only while it reaches two of the holders that are amiss.
