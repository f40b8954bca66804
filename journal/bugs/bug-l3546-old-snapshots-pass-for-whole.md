# L3546: old snapshots of disks pass for a whole succession

> **Partly superseded** by [asking-about-restores.md](../asking-about-restores.md): the bug is mended.

**Found by** an independent, model-run test of the fix of [H3542](bug-h3542-versions-refused-in-a-whole-successor.md). A review found the case of rules 4, in the simulator.

**How it shows.** A successor is founded from earlier copies of the members' disks, as if those had survived. A guard on a lost version then overwrites a put that its caller never saw.

**Cause.** Such disks look like the last ones. The succession counts as whole, so [a lost key's version](bug-w2743-a-lost-keys-version.md) is not doubted.

**Fix.** Before rules 4, versions are refused in every successor. Under rules 4 a key that was kept leaps, and is safe.

**Not tried.** Rules 4 could doubt new keys' versions in every successor too. That would refuse such guards where nothing was lost.

**Tests.** `TestNoLostVersionHoldsInASuccessorUnderEarlierRules`. `TestNoLostVersionHoldsInASuccessorFromOldSnapshots` is marked.
