# L1522: older builds' manifests and adopted disks, and unchecked copies, can cost a successor writes; also L1243, L1527, L626, L211

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** These are the rests that those bugs' entries name.

**Cause.** Older manifests and disks lack what the mends rely on, and a manifest alone does not show that its copy is sound.

**Test.** No marked test has been written yet.
