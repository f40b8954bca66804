# L133: `publish` let a waiver do without the only disk that was left

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** A tester of the operator's tools found it, on real processes. Two holders lost their disks, and the firms signed a waiver that replaced the third by mistake. It was running, and had the only copy.
`publish` passed that, even with an eviction in the same amendment. A confirmed read then missed a confirmed write.

**Cause.** The [check](checks-before-publishing.md) looked for a holder that was whole, which takes a leader. A shard that needs a waiver has none. And a waiver switched off the check of an eviction.

**Fix** (`needs` (`client/ready.go`)). A server's status also lists the shards in which it is not known to have lost anything. If no such holder stays, a waiver may unseat none, and nobody may be evicted with it.
Since [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md) the shard would also stop for an unseated copy, but not for an evicted one.

**Test.** `TestNoAmendmentDoesWithoutANeededCopy` has three more cases.

**Cost.** One more list in a `Status`. A rogue that says that it is sound makes the firms add `--accept-possible-loss` to replace it beside two lost disks.

**Attacked since.** On real processes. `publish` passed the waivers that `status` named for two lost disks and for a copy that was left out, and it refused to evict that copy.
It refuses the named waiver if two disks are lost and the third holder, which still runs, has already been evicted. That does give up confirmed writes, and `--accept-possible-loss` ends the refusal.
