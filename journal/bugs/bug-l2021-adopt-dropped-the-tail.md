# L2021: `adopt` set acknowledged writes aside where it promised to refuse

> **Partly superseded** by [origins-of-a-successors-bases.md](../origins-of-a-successors-bases.md): the succession now says whether a leader's disk was weighed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** After a power cut the firms sent the manifests of ordinary backups, and adopted their surviving disks. Every `adopt` exited 0, and 65 to 182 acknowledged writes gave 404.

**Cause.** `adopt` looked only for a stored receipt beyond the base.

**Fix.** It refuses a base that leaves out a write before any of these: a receipt, even beyond a gap; the base of the copy's own epoch; or its tail. Whatever else it sets aside, it reports.
The slip itself no longer loses anything, since [such a backup now shows its tail](bug-l641-base-behind-the-disks.md).

**A leader's tail was the hard part.** It is often ahead of both followers, and a base rightly leaves that out.

| Option | Verdict |
|---|---|
| Always refuse it | Nearly every power cut under load would end in a refusal that no new proposal cures |
| Take it into the base | A rogue leader could append entries that nobody has checked |
| Have the succession name the disks that were weighed | Exact, but it changes the charter's format and both verifiers |
| Refuse until `backup --keep-disk` has described the disk, and then report | Taken |

**What remains.** With `--accept-frozen`, a copy whose own receipt is the base is not frozen, as the shard may have no other records. That too is reported.

**Tests.** `TestNoDiskIsAdoptedWithoutTheWritesOfItsTail` and `TestALeaderThatWasAheadIsAdoptedAndSaysSo`.
