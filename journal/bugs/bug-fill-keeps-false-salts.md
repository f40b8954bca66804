# A fill stores the salts of expired values on one supplier's word

> **Current.** Mended in part.

**Found by** an independent, model-run test on real processes. Its script is `fill-keeps-false-salts`.

**How it showed.** An honest server refilled from a rogue, which changed the salts of versions whose values had expired. The verifier then said of 7 keys in 96 that a value which was put "matches NONE".

**Cause.** No hash covers a salt once its value has gone.

**Fix so far.** A client takes a salt [only if two firms give it](bug-false-salt-denies-a-write.md). So the script, whose rogue leaves, passes.

**What is open.** A rogue that stays agrees with the server that it has misled.

| Weighed, and not built | Why not |
|---|---|
| Store no salt that cannot be checked | After two honest refills no two firms have the salt, and most of a history cannot be compared with any value |
| Fetch old versions from two members, and compare | This would mend it. It doubles that part of a refill, which must also end while only one member has the versions |
| Put the salt's hash into the version | It needs new rules, and helps no version that exists |

**Test.** `TestAFillTakesNoSaltOfAnExpiredValueOnItsSuppliersWord` is marked.
