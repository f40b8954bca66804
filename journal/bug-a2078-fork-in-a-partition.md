# A2078: a rogue that forked during a partition stayed trusted

> **Current.**

**Found by** the check from outside, in `fork-partition` with seed 942162453, at 13fd760d. It was seen once.

**Open,** with no test. Nobody has traced whether the second branch reached an honest node.
