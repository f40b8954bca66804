# L2963: the second signing of a `recover` passed over members that were back

> **Current.** Fixed.

**Found by** an independent, model-run test of the fixes to restores, at a10431f8. It is a rest of [L197](bug-l197-an-abandoned-recover.md).

**How it showed.** Under rules 3 all three members returned between the two signings. The empty `recover` was advised and published with no `--gone`, and 30 of 30 keys were lost.

**Cause.** The first amendment had evicted them, and an evicted server counted as gone.

**Fix.** For the second signing they count as servers that do not answer. The commands wait for `--gone`, and say that one with its disk can be named as the survivor.

**Limit.** Nobody hears an evicted server, so only its firm can know that it is back.

**Test.** `TestASecondSigningPassesOverOnlyMembersThatAreNamedAsGone`.
