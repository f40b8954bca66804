# H129: an arbiter waited for the word of a holder that it had already met

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a developer, in seed 5001 of the simulator, at ec639f5. No disk was lost, and no machine rebooted. The arbiter started just before a holder, so its first question about moves found nobody.
The holder asked a question of its own, and was answered. The arbiter was cut off before its next round, and the holder was then evicted and switched off. The shard stayed on two copies for `grace`.

**The cause.** After its first start or a reboot, an arbiter approves no move [without the leaver's word](doubts.md). It asked for that only once a second, even of a server that had just spoken to it.

**The fix.** A server that is asked about moves asks back at once, if it lacks the asker's word. A holder asks its arbiter when it first starts and after a reboot, so one meeting is enough for both.
What counts as an answer is unchanged. An arbiter that never meets the holder still waits, which is [H66](bug-h66-silent-arbiter-after-a-lost-disk.md).

**Test.** `TestArbiterReplacesAHolderThatItHasMetOnlyBriefly`.

**Cost.** At most one more small frame a second to each server whose word is lacking.

**Attacked since.** By reading only. The extra question is built like any other, and each asker brings on at most one in a round.
