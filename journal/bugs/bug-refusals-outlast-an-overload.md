# Some calls are refused seconds after an overload of the servers

> **Current.** Open.

**Found by** [runs of eight servers on one core](../a-starved-relay.md#refusals-after-an-overload-of-full-servers).

**How it shows.** Up to 13% of the calls failed 2 to 4 s after the end, and under 1% with the later client.

**Cause.** Unknown. A guess is that the host slowed.

**Fix.** None.

**Test.** None. Simulated servers that were 40, 80, 100 and 120 times as slow as real ones had overloads of three times their capacity or more. None refused a call that began over 2 s after the end.
