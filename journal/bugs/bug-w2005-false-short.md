# W2005: a payment saw half of another, and was told "short"

> **Current.** Fixed.

**Found by** an independent, model-run test of transactions and watches.

**How it showed.** One transaction set a flag and funded an account. Another paid from that account if the flag was set. In one pair of fifteen it saw the flag, and was short.

**Cause.** An add is judged when it is prepared, and happens at a later revision. Floors kept debits out of that gap, and nothing kept credits out.

**Fix.** Under rules 4 a short add leaves a ceiling. A credit that could pass it waits, as a debit does for a floor. A call that is turned back so keeps newer ones off its keys, or short payments could starve the credit that they lack.

Under earlier rules the leader holds such credits back, but it must order one that is sent again. So the client also reads the account as it was just before a shortfall, unless its own shard proposed the revision.
If the funds were there it tries again, or refuses if there is an idempotency key, whose memo says "short" for good.

**Cost.** Credits wait for undecided shortfalls. Under earlier rules about half of the shortfalls take a further read.

Once that balance has expired, a repeat is "unknown", and is told that it has changed nothing.

**Tests.** `TestNoCreditMakesAnUndecidedShortfallFalse`, `TestNoCreditOvertakesAnUndecidedShortfall`, `TestShortPaymentsDoNotStarveTheCreditThatTheyLack` and `TestAShortfallThatNothingHasGuardedIsMarkedForACheck`. The client's read itself was checked only by hand. The third test also passes without the guard against starving, so the need for that is only argued.
