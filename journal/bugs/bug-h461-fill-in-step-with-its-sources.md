# H461: a fill never asked the one server that had the records

> **Current.**

**How it showed.** [The simulator](../third-simulator.md) found it in 1 of its first 1,841 seeds. After a `recover`, two stand-ins never filled, though the leader was full.

**The cause.** Every fourth try asked for the ledger in place of the records, and every try went to the next source. With four sources, the full one was always asked for the ledger, which it had truncated.

**The fix.** Each source is asked for both.

**Tests.** `TestAFillAsksEverySourceForTheRecords`, which fails without the fix.
Its first draft also cut the last holder off from the two lost members, and then stalled with the fix too: a former member brings its copy up to date only once it hears from two members that they lack the records. That limit [is gone](bug-h1283-rests-of-late-advice.md).
