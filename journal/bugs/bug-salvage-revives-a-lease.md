# `salvage apply` revived a lease, and stopped at an import

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its scripts are `salvage-revives-a-lease` and `import-stops-salvage-apply`.

**How it showed.** A lost grant was repeated after the gateway had deleted the lease's keys, and its holder renewed it unawares. In another run, a lost bookmark of an import was refused as invalid, and no later key was ever repeated.

**Cause.** The records that the product keeps for itself were taken for plain ones.

**Fix.** A lease's records are never repeated. A key that the client refuses to write is named as denied, and the command goes on.

**Cost.** None.

**Test.** `TestApplyRevivesNoLeaseAndGoesOnBeyondAKeyThatItCannotWrite`.
