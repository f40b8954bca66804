# H221: true reads were given up after a crash loop

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed, but for [H228](bug-h228-reads-behind-hundreds-of-streams.md).

**How it showed.** A tester of crashes and restarts found it on real processes. One holder was down while the others served reads. The leader was then restarted 280 times, and the first came back.
The gateway gave up every read whose key had changed since, though no disk was lost and no seat had moved.

**Cause.** The witness that returned had to replay every stream before it could join, and a verified log takes 256 runs. The oldest went as soon as the other witness had matched it, with no regard for clients.
To hold the new runs up instead would keep the witness from ever joining, and so from confirming the old one.

**Fix.** A run that is crowded out goes to an overflow (`internal/witness/overflow.go`) on disk, until `retention` after the witness has joined. A receipt that is found there is treated like one that is doubted:
it is on the verified stream, and the witness confirms it only by looking it up. A signature that differs from the overflow proves a fork.

**Tests.** `TestLongReadsBeforeACrashLoopAreConfirmed`, `TestOverflowIsBoundedAndKeepsItsLongestRun`.

**Cost.** A new kind of row, and the digests of up to 256 more runs for each audit. A restart of the witness begins their `retention` again.

**Where it stops.** When the overflow is full its shortest run goes, since a stream that never served has few entries. So reads can still be given up if their server opens over 512 streams before a witness has confirmed them, of which 256 are longer than theirs.

**Attacked since.** On real processes, with 560 restarts, which is more than the verified log and the overflow take together. No read was given up. That the overflow confirms nothing by itself, and whose rows it deletes, were checked by reading only.
