# H1523: a shard waits for a spare server that runs, but gives no consent

> **Current.** Fixed.

Two members turned to a reserve only if no candidate of a third firm was heard, and then kept to the first that was heard. If that one's disk was full, or it was a rogue, the shard stopped, though other servers could sit.
It took every other spare candidate to be down.

**The mend.** A server with no seat counts only while no member complains of it, and the members go round the reserves. Their complaints need not come together, so the later seat takes the reserve that the earlier one asks.
To turn by the wall clock would need no memory, but would stop a shard whose clocks differ.

Test: `TestTwoMembersPassOverAThirdThatHasNoRoom`.
