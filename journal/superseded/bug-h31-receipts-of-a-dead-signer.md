# H31: the receipts of a dead signer waited for ever

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** With no rogue. A leader answered while one witness was cut off, or before that one's disk went back, and then died for good. A waiver gave its seat away, and the shard served. But `Confirm` never returned.

**The cause.** A witness waits for a server that has left for as long as it holds a signature of that server's which it has not verified. The client's own receipt was one.

**The fix.** Once such a server has been silent for 30 s, and is out of reach or evicted, the witness tells clients that the rest of its log will not come (`internal/witness/report.go`).
They then bring the replies, which it [looks up in its own history](receipts-after-moves.md). So what the waiver kept is confirmed, and what it lost is given up. The signatures stay, in case the server returns.

**Test.** `TestReceiptsOfADeadSignerAreSettledAfterAWaiver`.

**The cost.** A request for a history, or a receipt for a very busy key, is given up though its signer might have come back with the log.
