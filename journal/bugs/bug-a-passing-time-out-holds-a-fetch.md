# A passing time-out held a fetch for 20 s

> **Current.** Fixed.

**Found by** `ledgerwatch-lab sim --seed 1358`, which broke `serves`.

**How it showed.** A stand-in lacked its epoch's base, and asked the leader, which was a rogue and then fell silent. It asked nobody else for 20 s, and the shard could not be closed meanwhile.

**Cause.** A fetch's wait was fixed as it began. Held frames had just raised the server's time-out to several seconds, and that fell back to half a second at once.

**Fix.** No urgent answer is awaited for longer than eight of the present time-outs.

**Tests.** `TestAnUrgentFetchEndsByTheTimeOutOfNow`, and that seed, which CI plays.
