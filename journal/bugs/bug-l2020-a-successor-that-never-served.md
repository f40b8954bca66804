# L2020: a second succession lost acknowledged writes, with every disk intact

> **Current.** Fixed.

**Found by** an independent, model-run test of the tools for disasters, at 13fd760d.

**How it showed.** A successor never served, and was succeeded in its turn. The second bases were behind the first, and 41 to 321 acknowledged writes gave 404.

**Cause.** The first bases were tails, and `adopt` had erased the seals that showed them. Nothing looked at the bases in the charter.

**Fix.** Taking the charter's base as a floor is not enough: if the one disk with that base is lost, the others' shorter tails still hold every acknowledged write.
So `adopt` keeps each copy's epochs and tails, and a manifest shows them until the disk has an epoch in the successor. Epochs are ordered by era first, which orders them across unions too.
The charter's base is a floor besides, for backups and for disks that 13fd760d has adopted.
Such a disk that ends short of that base can show no tail, so `adopt` refuses it. A first version set its writes aside instead, as seed 6 of the test showed.

**Cost.** One more row for each shard of an adopted disk. 13fd760d ignores that row, but calls such a manifest not genuine, so the firm that proposes must have upgraded.

**Test.** `TestASecondSuccessorKeepsWhatTheFirstWasGiven`.
