# H66: after a reboot or a lost disk, a silent arbiter stops confirmations and moves

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is the price of [the rule](doubts.md) that keeps confirmed writes. No fix is possible in a union of four firms. For six or more, one is left to try.

**How it showed.** Four of 3,300 seeds of the simulator, at a1f544f. In seed 21778 a replica lost its disk, and the shard's arbiter was a rogue that had fallen silent. The shard served, and confirmed nothing.
In seeds 21668, 2000218 and 2000428 a waiver came after the loss, and the server that had lost its disk was then to leave. It did not approve its move, so the shard stayed on two copies.
So it did in seed 2000007 at 6adc512. The move of a crashed holder's seat was committed, and then the power failed. That holder came back, but a leaver was sent no more entries. That half is [mended](bug-h125-leaver-falls-behind.md): the shard keeps three copies while it waits.

In seed 7261 at c119155, and in seed 9983 at ec639f5, the arbiter was given a new key while the leaver was a silent rogue. A first start looks like a lost disk, so the new server [waited for the leaver's word](bug-l70-two-arbiters-count-grace-apart.md).
The oracle knows no such cause, and reports those runs. Only the age of the amendment could tell the two apart. No amendment has a date, and the former's clock could vouch for one only if every other wait were longer than `grace`.
Seed 16524 at a658171a is the same, with a leaver that is evicted. The old arbiter had heard it, and passed the move on. The new one had heard only the stayers.

In seed 12028, at ec639f5 and among four firms, the holder of the first seat lost its disk, and its move was committed while it was down. The arbiter was a silent rogue, and the leaver could not approve without its word.
The shard served on three copies. But a leaver that has the mark never leads, so the oracle reports that the lead has not gone back to the first seat. The move cannot be called off, since the arbiter may have approved it unseen.

**The cause.** A server that may have forgotten a move waits for the word of one that would know, for up to `grace`. Since L27 was mended, a reboot begins that wait too, and no waiver ends it.

**Why it cannot go.** Take four firms, with the servers A, B, C and X, and two histories.

1. X is a rogue, and falls silent. C is cut off for a while, and B loses its disk, or only its power. Nothing has moved.
2. A is the rogue. While C is cut off, A and B give its seat to X, which approves, and writes are confirmed. Then X is cut off, and B comes back empty, or on an image from before the move. A shows B and C just what it does in the first history.

B, C, the clients and the three firms that could sign an amendment see the same in both. If they confirm a write in the first they do so in the second, where it hides confirmed ones.
Likewise if B approves its own removal. So they must wait until X speaks, or until `grace` has ruled out the second history.

**What was done.** A crash of the process begins no wait, and a wait that has ended does not begin again with the next one. A former arbiter hands over as soon as it is replaced. A leaver that has joined needs no new answer after a waiver.
In larger unions [more witnesses could store each move](doubts.md#what-we-did-not-build).

**What to do.** `status` names the arbiter. Start it, and any holder that has been down since the arbiter's own last reboot.

**Tests.** `TestSilentArbiterHoldsUpNoConfirmationAfterALostDisk` and `TestNewArbiterReplacesAHolderThatNeverAnswersIt` are expected to fail. `TestOnlyAPowerCutMakesAReplicaWaitForItsArbiter` holds the wait to its bounds.
The simulator demands that such a shard serves and names the server, has that server speak, and then demands all the rest ([replaced-tests.md](replaced-tests.md#waits-for-a-silent-arbiter)).
