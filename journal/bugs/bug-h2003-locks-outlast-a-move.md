# H2003: no abandoned lock ended while a shard's three seats moved

> **Current.** Fixed.

**Found by** an independent, model-run test of the core.

**How it showed.** Each firm replaced a server, and a gateway crashed while the new ones filled. Up to 23 of 24 accounts stayed locked for 88 s.

**Cause.** Inquiries went to the charter's candidates for a shard. A draining member is none of those, and the candidates had no seat yet.

**Fix.** A server that repeats an errand asks the council for that shard's epoch, in its usual poll. It keeps only the three names. Passing errands on from a candidate was not tried: one that is new may know no epoch either.

**Cost.** The first such lock lasts about a second longer than usual.

**Test.** `TestLocksEndWhileNoMemberOfAShardIsAmongItsCandidates`.
