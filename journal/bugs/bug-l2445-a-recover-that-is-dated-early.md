# L2445: a `recover` that was dated early could tear a payment

> **Current.** Fixed.

**Found by** reading the fix of [L2004](bug-l2004-forgotten-overrules-committed.md).

**How it showed.** A restored shard said "aborted" or "forgotten" of a payment whose vote it had lost, and the others believed it.

**Cause.** A vote counted as possibly lost only if its deadline came before the time of the `recover`, which is one machine's.

**Fix.** The others no longer ask a clock: "forgotten" from any shard that has ever been recovered may be a loss. Under rules 4 the shard itself also goes by when its members opened the era, and does not vote until it knows that.

**Cost.** A transaction that such a shard has truly forgotten ends only once all its participants answer.

**Limit.** If the drafter and the new members are all slow, the shard can call a lost transaction aborted during ten seconds.

**Test.** `TestARecoverThatIsDatedEarlyTearsNoPayment`.
