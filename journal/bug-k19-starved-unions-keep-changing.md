# K19: on starved cores, a union of ordinary size keeps changing epochs

> **Current.** Open.

**Found by** [the check from outside](promises-without-a-row.md).

**How it shows.** On two cores, one union was still changing epochs two minutes after its firms had returned. Another did not serve after an overload.

**Cause.** Not shown. It may be [H1501](bug-h1501-a-starved-union-stays-down.md).

**Test.** None. It needs real processors to be scarce, which the simulated clock does not model, and no run of real processes fails every time on any machine.
