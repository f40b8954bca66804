# L3362: an old gateway's Txn applied twice under rules 4

> **Current.** Fixed.

**Found by** an independent, model-run test of a recorded load.

**How it showed.** A gateway of 13fd760d made a Txn that compared a value, read at a revision, and put a lower key. Its repeat under rules 4 overwrote a later put.

**Cause.** The new gateway looks first for a memo of the whole Txn. It met the old one, which stands for a part, took that for another transaction's, and went on.

**Fix.** A caller that gives its own body hears that the key is in use. The gateway then tries the part's form, and follows the chain.

**Test.** `TestAnOldGatewaysTxnThatReadsThePastAppliesOnce`.
