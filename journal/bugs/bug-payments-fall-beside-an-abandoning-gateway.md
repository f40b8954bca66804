# Payments can fall to a quarter beside a gateway that abandons its transactions

> **Current.** Open.

**Found by** [the check from outside](../verdicts.md).

**How it shows.** In about one run of six, on a crowded machine, payments fell to a quarter. Once the rogue had died, a transaction on every account took 14.2 s, where 10 are allowed.

**Cause.** Not traced.

**Fix.** None. [Four later runs](../doors-and-shares.md#verdicts-on-the-other-suspicions) did not show it.

**Test.** `blackbox -only gateway-abandons`, at times.
