# A2542: a kept lie went unproven once both witnesses had refilled

> **Current.** Fixed.

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A leader lied to a gateway while both followers were down. They came back, and were drained or refilled before the gateway could hand the lie in. The liar stayed trusted.

**Cause.** A witness took an entry before its fill for one beyond `retention`, and passed it over. It did the same if it had the entry, as a former stand-in, but no root before it.

**Fix.** A vouch that a client keeps, and that a full member cannot judge, is challenged unless that member has truncated its ledger past it. The ledger that the liar shows becomes the proof.

**Cost.** A true vouch from before both witnesses' fills costs its signer a segment. A liar may still admit a loss (A400).

**Test.** `TestALieIsProvenThoughBothWitnessesHaveRefilledSince`.
