# K21: at the peak, calls once timed out for seven seconds

> **Current.** Open.

**Found by** [a measurement of the peak](the-peaks-tail.md).

**How it shows.** On a calm machine, the slowest calls leapt from 45 ms to the time-out, and 5% of the run failed. Later runs did not repeat it.

**Cause.** Unknown. Three runs of over a minute on six full cores showed only [a later bug](bug-h2881-doubts-refuse-calls-at-the-peak.md), whose code did not exist then.

**Test.** None, as it has not been reproduced.
