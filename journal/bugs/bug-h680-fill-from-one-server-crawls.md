# H680: a fill crawled if only one server had the records

> **Current.** Fixed.

**How it showed.** In the simulator a survivor took 4.1 s to fetch 100 MiB from a drained server.

**The cause.** After each turn of eight fetches it asked every other server in vain, and waited longer after each miss.

**The fix.** After each miss the last server that supplied gets another turn. The others are still tried in order, so a slow rogue cannot keep the fill to itself. The same fill takes 1.5 s.

**Tests.** `TestLongAFillFromADrainedServerDoesNotCrawl`, which fails without the fix.
