# H57: a rogue that stays in a move can stop the shard

> **Current.** The stop is open. `status` now names it, with a waiver that ends it.

**How it shows.** An honest replica's seat is being moved. The rogue stays, lets the move be committed, and certifies nothing. It then falls silent, or is exposed. Both honest replicas run and reach each other, and the shard serves nothing.
`status` took that for a failed election, and advised restarts. If the honest stayer led and nobody called, it said nothing at all.

**Cause.** A stayer that has committed a move no longer hears the leaver. So the rogue is its only peer. And a leader counted that leaver as a follower.

**What is fixed.** A leaver is no follower. A stayer whose other peer is exposed or evicted gives the reason `stranded`, and `needed_amendment` has a waiver that keeps every seat. That calls the move off, and both seats then move by themselves.
No write is lost, as the honest stayer has them all. A rogue that is only silent shows as `unreachable` or `election`, whose remedies end in a waiver too.
A replica that waits for an evicted server's join grant is `stranded` too. The advice there had been to restart that server.

**Why the shard does not go on by itself.** The honest stayer has signed the move, and its signature says that it holds all that the leaver ever helped to commit. The rogue can add its own, and have the move approved, at any later time.

| Option | Why not |
|---|---|
| A stayer hears the leaver again after a while | Any time-out is a correct run. A rogue stayer could commit with the leaver while the honest one certifies the move, and those writes would be lost with no proof. |
| It does so once it and the leaver both hold a proof | That looks safe while no disk is lost, but a rogue need never give cause for a proof. And the rogue's seat could not move, as a server signs one move from a roster (R20). So it would still take a waiver. |
| The honest stayer, the leaver and the arbiter sign that the move is off | Worked out on paper, and not safe as it stands. An honest stayer cannot tell a silent rogue from an honest peer that is cut off, and may have certified the move. The only honest signer that the two records then share has signed both, so a rogue arbiter could complete both. One would have to outrank the other, as a waiver does, after the leaver may have acted on it. |

**Nor would that be enough.** The rogue can let the move take effect, and fall silent then. The successor needs its grant to join, the leaver is outside, and the honest stayer is alone. That is [P14](bug-p14-crash-while-another-is-down.md) at a moment that the rogue chooses.
So a fix must also let a successor join on one stayer's grant and the mark. That is what is left to try, together with a call-off that outranks the move. Neither was built.

**Tests.** `TestStatusNamesAMoveThatAnExposedStayerHasStranded`, `TestStatusNamesAShardThatWaitsForAnEvictedServersGrant`, `TestWaiverIsNamedForAStrandedMove`. `TestShardServesAlthoughARogueStrandsAMove` and `TestShardServesAlthoughARogueKeepsASuccessorOut` are marked as expected to fail.

**Cost.** One more reason in a `Status` frame.
