# One caller could keep another from revoking its lease

> **Current.**

Found by an independent, model-run test: `neighbour-blocks-a-revoke`.

**How it showed.** A caller put its own key with another's lease. The holder's revoke was then denied, as it could not delete that key.

**Cause.** A put with a lease needed only the right `leases`.

**Mend.** As in etcd, it needs `write` on the keys that the lease has. The put commits only if the lease's roll of keys is still the one that was judged.

**Cost.** Callers that share a lease need each other's prefixes.

**Test.** `TestNobodyPutsAKeyWithALeaseWhoseOtherKeysItMayNotWrite`.
