# A fill stores the salts of expired values on one supplier's word

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes. Its script is `fill-keeps-false-salts`.

**How it showed.** An honest server refilled from a rogue, which changed the salts of versions whose values had expired. The verifier then said of 7 keys in 96 that a value which was put "matches NONE".

**Cause.** No hash covers a salt once its value has gone.

**Fix.** A client takes a salt [only if two firms give it](bug-false-salt-denies-a-write.md). But a rogue that stayed agreed with the server that it had misled. So a refill now asks a second firm for each stretch of versions whose values have expired. Where the two differ it stores zeros, which have always meant "unknown".

| Option | Why, or why not |
|---|---|
| Store no salt that cannot be checked | After two honest refills no two firms have the salt, and most of a history cannot be compared with any value |
| Put the salt's hash into the version | It needs new rules, and helps no version that exists |
| Ask a second firm, and store zeros if none answers | A shard that loses two disks would lose a month of salts, with no rogue at all |
| Ask a second firm, and take the first one's word if none has the version | Chosen. A server is passed over once it says that it lacks it, or after three asks with no answer |

**Cost.** The versions whose values have expired are sent twice, without values, and that part of a refill takes two round trips for each one before. A dead home server delays it by three time-outs.

**What has no fix.** If the rogue is the only firm that can supply a version, nothing can check its salt. That takes a rogue, a lost disk and a third server that is down or has lost its disk too. The threat model lists it.

**Tests.** `TestAFillTakesNoSaltOfAnExpiredValueOnItsSuppliersWord`, `TestARefillStoresNoSaltThatARogueHasChanged`.
