# H72: an empty disk waited for an arbiter that was long gone

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

**How it showed.** With no rogue, and every server up, in a union that had evicted an arbiter more than `grace` before. After two lost disks and their waiver, the shard confirmed nothing for `grace`.
And after the present arbiter had lost its disk, no dead server's seat moved for as long.

**Cause.** Each server counts `grace` from when it learns an amendment, so to an empty disk all are new, and every [former](doubts.md) of the union's life has yet to hand over. Both peers together can say that it has, but two empty disks each waited for the other.

**Fix.** A `RosterAnswer` says which version its sender has waited out. A server takes that on the word of active servers of two firms, since one of those is honest.

**Cost.** A byte in the frame.

**Tests.** `TestEmptyDisksWaitForNoArbiterThatIsLongGone`, `TestOneFirmsWordSettlesNoAmendment`.

**Attacked since,** in vain, by [random histories](doubts.md#what-was-tried-against-it-in-vain) in which a rogue calls every amendment settled.
