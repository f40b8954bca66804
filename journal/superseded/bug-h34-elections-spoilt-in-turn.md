# H34: one rogue could keep two honest replicas from ever electing a leader

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: After nine terms that came to nothing, a replica heeds one peer at a time.

**How it showed.** A rogue was nearer to each honest replica than they were to each other. Whenever one asked for pre-votes, it was quicker, and took a vote. It kept to one replica until that ignored it, and then turned to the other.
Three seconds later the first heeded it again, for want of a leader. The shard served nothing for as long as that went on, and nothing false was signed.

On a long tail the same allowance let it end 16 honest terms in a row, so that the honest replicas [paused their elections](bug-h15-kept-behind-never-votes.md). It could have its faults forgotten during that pause, and begin again.

**Cause.** A leader is elected only if both honest replicas ignore the rogue at once. Each decided that by blame, and the rogue chose when it was blamed.

**Fix.** A replica whose peers have ended nine terms in a row pairs off (`internal/server/pairing.go`): it ignores each in turn, by its own clock, until the shard serves. Turns last 5, 10 and 20 s for the three seats,
so any two overlap within about half a minute. A peer that is already ignored for cause misses its turn.

A rogue that led briefly could still make those nine terms take a minute: [H58](bug-h58-relays-shaken-off.md).

**What was not tried.** Smaller allowances, or a longer wait before a peer is heeded again. An honest candidate needs both, since a rogue can spoil its elections and have it blamed.

**Tests.** `TestRogueCannotSpoilElectionsAtEachReplicaInTurn`, with the rogue in each seat, and `TestRogueCannotHaveHonestElectionsPausedByTermsThatItWasInvitedTo`.

**Cost.** If honest replicas fail nine elections for some other reason, they pair off too. The one that is left over is then ignored for 10 s after the election, though it may follow. Nobody is readier to vote than before.
