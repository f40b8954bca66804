# H205: a move made a server that was long switched off a former arbiter

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes and with no rogue. A server's key was changed by the guide, and its old self was stopped. Another server was then drained, and a third rebooted.
One shard confirmed nothing, and `status` asked for that old self.

**Cause.** Each roster has [arbiters](third-signature.md) of its own, back to the founding. So a move can make a server a [former](doubts.md) of an amendment that came before it. The server had never been asked about that shard.

**Fix** (`Prospects` (`charter/formers.go`), `reviewProspects`). Holders ask every server that is taken out of service and could have been their arbiter, at once. If it cannot show that its disk is current, it first hears all three.
It then knows its amendment and no later roster, so it has approved no move from one, and will approve none. That answer counts as its handover once a move makes it a former. It counts for no roster from before a waiver.

**Test.** `TestServerThatWasSwitchedOffIsNotAwaitedAfterALaterMove`.

**Cost.** A row for each such server and shard. One that never answers is asked once a second for `grace`, by the holders of more shards than before.

**Attacked since.** On real processes, with two later rounds of moves, reboots and a lost disk. It held for a server that was evicted, and for one that had just rebooted. It did not if a holder lost its disk before the move, which is [H211](bug-h211-advance-handover-is-not-passed-on.md).
