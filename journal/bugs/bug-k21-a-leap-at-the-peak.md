# K21: at the peak, calls once timed out for seven seconds

> **Current.** Open.

**Found by** [a measurement of the peak](../the-peaks-tail.md).

**How it shows.** On a calm machine, the slowest calls leapt from 45 ms to the time-out, and 5% of the run failed. Later runs did not repeat it.

**Cause.** Unknown. Three runs of over a minute on six full cores showed only [a later bug](bug-h2881-doubts-refuse-calls-at-the-peak.md), whose code did not exist then.

Two more runs of a minute, with eight servers and 16,000 calls a second on four cores of a crowded machine, failed no call. No second's p99 was over 0.8 s.
The first guesses, a compaction or the host's write-back after 28 s, need the peak's volume of writes, and so were not tested by these.

**Test.** None, as it has not been reproduced. The simulator has neither of those, and a stall that a test makes itself would show nothing.

**Undated gets after a stall** are [a suspect](../verdicts-on-settling.md). In the simulator, four slow servers carried 80 and 95% of their capacity, and all paused for a second. No call failed. With syncs of 340 ms for 3 s, calls failed for at most 2 s afterwards. So the simulator does not show it.
