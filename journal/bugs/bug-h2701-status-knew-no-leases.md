# H2701: `status` gave no warning before a lease ran out, and a false cause afterwards

> **Current.** Fixed.

**Found by** an independent, model-run test of the core, at e2e232e6. It came with [the leases](../leases.md).

**How it showed.** Two servers lost their links to the councillors. All looked well for a whole lease. Then four shards stopped, and were called slow. The manual also said that it takes half the councillors to stop all shards, though three of seven do (H2700).

**Cause.** A server's status said nothing of its lease.

**Fix.** It gives the time left once a renewal is three seconds late. `status` warns of that, and gives the cause `no council` once a member's has run out.

**Test.** `TestStatusShowsALeaseBeforeAndAfterItRunsOut`.
