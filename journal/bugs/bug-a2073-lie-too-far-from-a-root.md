# A2073: a lie too far from a state root

> **Current.** Fixed.

**Found by** an independent, model-run test of accountability, at 13fd760d.

**How it showed.** A leader vouched for 39 heavy entries without results, and then for false results and a false root of the fortieth. Both followers logged the lie. No proof or challenge followed.

**Cause.** A proof replays from a root that the accused has signed, within 16 MiB, and the leader chose how far back that lay. A witness whose proof could not be built dropped the matter.

**Fix.** A follower takes no entry after one for which the leader has signed false results, or after a checkpoint or an epoch's first entry for which it has signed none. So the leader has signed a true root within a segment of any entry that a follower runs, but for an epoch's first.
A witness challenges a vouch that contradicts it if nothing convicts, and one that is too far from a root.

Refusing every entry without results would have been simpler. But that is how the lab's rogues show a follower the second side of a fork, and their tests would then have covered less.

**What remains.** A process whose first results in an epoch come with an invented root is only challenged, as an honest one may have filled from such a root.

**Cost.** None: an honest leader always signs results.

**Test.** `TestALeaderGetsNoLieRunThatIsTooFarToProve`.
