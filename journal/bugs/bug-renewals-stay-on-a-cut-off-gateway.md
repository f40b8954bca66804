# Locks were lost on a cut-off gateway, beside a sound one

> **Current.**

Found by an independent, model-run test: `renewals-stay-on-a-cut-off-gateway`.

**How it showed.** Holders had both of a firm's gateways as endpoints, and one was cut off. Half of them lost their locks, while their puts went to the sound gateway.

**Cause.** The stream of renewals was the one call that a cut-off gateway did not send away. It held each renewal for 10 s, and the other gateway ended the lease.

**Mend.** For etcd's Go client, a gateway that is cut off from the servers or the councillors refuses a renewal at once, and lets go of those under way. That ends the stream, and the client opens one at its next address.
Other clients are held as before, since they may not try again.

**Cost.** None in a healthy union.

**Test.** `TestAGatewayThatIsCutOffEndsAStreamOfRenewals`.
