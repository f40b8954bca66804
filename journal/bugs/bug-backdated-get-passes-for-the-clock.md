# A get whose revision was lowered passed for one that gives the shard's clock

> **Current.** Fixed.

**Found by** CI: `TestLongLinearizableUnderFaults` and `TestLongRogues` each once saw a get give a revision 47 and 145 ms below an earlier answer's. Both were a second after their clients began, and the values were right.

**Cause.** A client without the union's time lowers a get's revision to one that has passed, at which the key was the same. The manual allows that. But the Go client's `Result` said so only of direct reads, and the check holds every other answer to the shard's clock.
The time probably lapsed because the first poll was slow, while connections opened, and a slow poll puts off the next.

**Fix.** `Result.Backdated` says so. The check treats such a get as it does a direct one: it must be true at its revision, and later calls are held to that. Nobody else has yet read that change to the check.

**Test.** Those two. No test forces the lapse.
