# A client with no rights could fill the disks

> **Current.** Fixed.

**Found by** the project's own record, where it was listed as a limit. It has no script.

**How it showed.** With no quota, which is the default, 80 denied puts of 1 MiB took 80 MiB of each member's ledger.

**Cause.** [The bound on what a firm may send](bug-h3102-denied-puts-fill-the-ledger.md) held only under a quota.

**Fix.** A member takes 16 MiB within `retention` of the writes of a client that may write no key, and of all calls of one that may read none either. Such a client cannot be told that it has too much to store, so this needs no quota. A bound on every denied call was not chosen: a client with any right can fill the disks with writes that are allowed.

**Cost.** One look-up in a map for each call. Beyond the bound such a call ends as unknown, and not as denied. Each member counts apart, so a shard takes three times as much. A client that may only read can still swell a ledger with small calls.

**Test.** `TestAClientThatMayWriteNothingDoesNotFillTheLedger`.
