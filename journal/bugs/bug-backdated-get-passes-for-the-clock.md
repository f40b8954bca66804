# A get whose revision was lowered passed for one that gives the shard's clock

> **Current.** Fixed.

**Found by** CI: `TestLongLinearizableUnderFaults` and `TestLongRogues` each once saw a get give a revision 47 and 145 ms below an earlier answer's. Both were a second after their clients began, and the values were right.

**Cause.** A client without the union's time lowers a get's revision to one that has passed, at which the key was the same. The manual allows that. But the Go client's `Result` said so only of direct reads, and the check holds every other answer to the shard's clock.
The time probably lapsed because the first poll was slow, while connections opened, and a slow poll puts off the next.

**Fix.** `Result.Backdated` says so. The check treats such a get as it does a direct one: it must be true at its revision, and later calls are held to that. A second reader accepted that, and noted that the check bounds neither kind's age, and believes the flag.

**Open.** That reader showed that the lowered revision stands still while a gateway lacks the councillors: 8.5 s behind after 10 s, where the manual says a second or two (the script `cut-off-gateways-header-falls-behind`). Every answer was true at its revision. A later one cannot be shown to have passed, and gets must go on. The README lists it with the undated gets.

**Test.** Those two. No test forces the lapse.
