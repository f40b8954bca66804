# L644: `status` advised a loss while the ledger was still being gathered

> **Current.** Fixed.

**How it showed.** Two members are gone, and the records and the ledger lie with four other servers. For some seconds `status` advised a base two entries short of the stand-in's receipt.

**Cause.** A server that is catching up shows no receipt, so that no advice is given. It took itself for stuck after two failed fetches, though it had six sources and had not yet asked the one with the rest.

**Fix.** It shows its receipt only when each source has failed since it last got anything.

**Cost.** Advice comes some seconds later. The scenarios asked once, after 4 s, and now take the first advice within 15 s.

**Test.** `TestScatteredCopiesSurviveTwoLostDisks`, seed 162.
