# Late replies brought more polls of the time

> **Current.**

**How it showed.** We found it while tracing [an overload of payments](../a-starved-relay.md). Once the network was full, servers polled 2.4 times as often, and the councillors' use rose by as much.

**Cause.** A machine with no latest polled ten times a second, so as to get one soon. That helps if replies are lost, and does harm if they are late.

**Fix.** While a quorum's replies take over 240 ms, all machines poll four times a second. Once they take over 2 s, which is too late to give the time, twice.

**Test.** `TestLateRepliesBringNoMorePolls`, which was marked as expected to fail.

**Cost.** After a full network, the time may return up to 0.4 s later. No real run has shown a gain, and this does not end [that collapse](../a-payments-cost-again.md#the-overload-on-four-cores).
