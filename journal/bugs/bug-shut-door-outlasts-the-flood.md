# After a flood, a door refused half of a healthy load for 27 s

> **Current.** Mended.

**Found by** an independent, model-run test of [the doors](../doors-and-shares.md), with the script `shut-door-outlasts-the-flood`.

**How it showed.** A firm sent a burst of payments at one key each second, at 0.6 of its capacity. After a flood of 5 s, 53% of them were refused for 27 s.

**Cause.** A flood counted as over once nobody had been refused for 2 s. But a shut door also refuses bursts, so it kept itself shut.

**Mend.** The door reckons when its queue would be empty if it had refused nobody, and opens then. It remembers 1.5 s of work at most. In two runs the script refused none from 10 s after the flood. In the one that was read closely, it refused 28% in the first 5 s, and then none.

**Cost.** A flood that rests for 1.5 s must be found anew.

**Test.** `TestBurstsThatFollowAFloodAreServedAgain` fails without the mend.
