# H760: `status` advised a survivor that could not close

> **Current.** Fixed. [L761](bug-l761-tail-of-an-earlier-epoch.md) has widened the rule for the tail.

**How it showed.** In `two-planned-alone`, two members seated the third again just as it was cut off, on a base whose last entries only they had. Then they came back on old disks.
The third had every acknowledged write, but could never reach the base, so the `recover` that named it did nothing. The advice asked only whether some disk was full, and the other two had caught up with its receipt.

**Fix.** A member that has asked all sources for the base in vain stops after eight time-outs, if the council is alive, and says so in its status. It is *stranded*, and no survivor.
Its stored receipt would be a base that drops the last second of writes, so it shows its last vouch, which counts if it is of the epoch before. That ledger has every acknowledged write, since the present epoch can have no receipt without it.

A rogue can claim the same. So that tail is refused if any server shows a receipt of a later epoch. Otherwise the rogue would have been named the survivor, and trusted as far.
The model's rule `tail-of-last` has the exception for a sound member, and the scenario `stranded` searches it.
That refuted a first try, in which the member need not have stopped: it could fetch the base and vouch after the `recover` (`stranded-stops`). The rogue's claim is argued and not searched.

**Tests.** `TestASurvivorThatLacksTheBaseKeepsEveryWrite`, `TestASurvivorThatLacksTheBaseKeepsTheWritesOfABriefEpoch` and `TestAnEarlierTailIsNoBaseOnceTheEpochHasAReceipt`.
