# W2250: a switch of rules shut out the last old versions

> **Current.** Fixed. Found by an independent, model-run test of the operator's tools.

The firms upgraded by moving to new servers, and switched the rules while those still fetched old versions. The check passed over draining servers with no seat, whose connections were then refused.

It now covers a draining server for as long as a shard that it may have held lacks two whole members. If that server is switched off, the switch waits too.

Test: `TestADrainedServerIsNeededUntilTwoMembersAreWhole`.
