# T1: six tests of attacks returned before their second half

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** Found by the review of fc58454. Five tests of undoing a confirmed write ended as soon as their write was not confirmed, and then overwrote the key before they read it. A sixth ended when a read was refused, before its demand for a proof.

**The cause.** A fix had stopped each attack early, and the tests were let off instead of being told so.

**The fix.** With [the rule of descent](descent.md) the five writes are confirmed, so each test demands that, makes the rogue's offer, and reads the write back.
`TestForkIsProvenAlthoughAWitnessStopsJustAfterItsVerdict` demands the refusal, then the proof, and then the newer value.
