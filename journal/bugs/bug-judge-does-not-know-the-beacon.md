# The check from outside takes a gateway's beacon for an invented value

> **Current.** Open. It is a false alarm of the check, and no fault of the store.

**Found by** `blackbox -only lease-amendments -seed 270110`, in the run of every scenario.

**How it showed.** Rows 3, 19 and 20 broke, for one empty record of each firm under `ledgerwatch:leases/`. No other key was at fault.

**Cause.** That seed's amendments set a quota. With one, a gateway keeps an empty record for good, whose stamp says that renewals are late (`lease/atquota.go`). The judge reads back every key, and knows only its own load's values.

**Fix.** None yet. The judge should expect exactly that record once a quota has been set. **Until then CI fails if it draws this scenario with a seed that sets a quota.**
