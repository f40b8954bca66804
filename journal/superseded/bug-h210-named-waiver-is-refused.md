# H210: `publish` refused the waiver that `status` named for two evicted holders

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of [H200](bug-h200-two-evicted-holders.md) found it, on real processes. A shard's leader and a follower had been evicted, and still ran.
`publish` refused the waiver, and advised waiting until the shard was whole. Only `--accept-possible-loss` got past that. With two evicted followers it passed.

**Cause.** The evicted leader still said that it was whole, so the waiver seemed to pass over a better copy. But no amendment can seat that server again.

**Fix** (`needs` (`client/ready.go`)). A server that is already evicted does not count as whole. The waiver is still refused if that server has the only copy that has lost nothing.

**Test.** `TestNoAmendmentDoesWithoutANeededCopy`, in the two cases in which two were evicted. **Cost.** None.

**Attacked.** Another tester read it, and ran the case again on real processes, with no new attack.
