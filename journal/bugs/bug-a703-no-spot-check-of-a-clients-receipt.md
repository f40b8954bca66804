# A703: no spot check reached what colluders told a client

> **Current.**

**The cause.** Only members asked for spot checks, of receipts that their leader had passed on. Two colluders beside a stand-in keep the ledger true, and lie only to clients.

**The fix.** A client asks for one for each 128 MiB of replies, and draws the receipt evenly from all since its last. A timer would break the audit budget at low load.

**Limit.** That catches a habit, and seldom one lie. A client that gets less in its life asks for none. `ledgerwatch audit` checks any one receipt.

**Tests.** `TestLongASpotCheckExposesTwoColludersBesideAStandIn`.
