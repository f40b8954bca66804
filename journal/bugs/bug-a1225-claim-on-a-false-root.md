# A1225: two colluders could convict an honest server by its own claim

> **Current.**

A claim names a ledger that has a receipt, but is read from indexes that also hold what has been run since. That is sound while no later entry leaves a version at a settled revision, as none does from a true state.
But two members beside a stand-in can get a receipt for any state root. If theirs said that it was settled too far, and the honest server filled from it, they could have it run one more write,
withhold that receipt, and ask for a claim. It had a version that its own ledger lacked, and the verifier found it guilty. No proof may exist against an honest server, however many others cheat.

Leaving out the versions above the receipt would have mended only that case: a false root can also put one key's versions out of order, and the index would then name the wrong one for ever.
So a copy now checks each version as it runs: above the one that it replaces, above all that was settled, and not above the clock. It makes no claim up to a breach, and lets the trie decide for what lies below.
It also never counts itself settled beyond its clock.

The test is `TestNoClaimOnAFalseStateRootConvictsTheServerThatFilledFromIt`.
