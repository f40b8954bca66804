# H1523: a shard waits for a spare server that runs, but gives no consent

> **Current.** Open.

Two members turn to a reserve only if no candidate of a third firm is heard, and then keep to the first that is heard. If that one's disk is full, or it is a rogue, the shard stops, though other servers could sit.
It takes every other spare candidate to be down. To stop that server ends the wait.

Test: `TestTwoMembersPassOverAThirdThatHasNoRoom`, which is expected to fail.
