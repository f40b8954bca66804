# H1201: advice to begin a shard empty had no effect

> **Current.** Fixed.

With every copy of the records gone, `status` put the first server that had anything at the head of a `recover`. If that was a stand-in, it rightly kept its ledger, and the era never began.
Servers with no ledger now come first. A server that gleans also tells one with no place of the present epoch: a former reserve that had missed it refused to answer, and so held up all advice.

**Test.** `TestAShardBeginsEmptyBesideAStandInsLedger`. The second case was seen, and seen mended, only in one seed of a random script.
