# W2043: two refills made the whole window "compacted"

> **Current.** Fixed. Found by an independent, model-run test of the core.

With `history-window` as long as `history`, every revision from before two refills got 410.
A fill could not tell whether a late commit had hidden versions of the window from it, so it made no claims below the moment of the fill.

[The horizon](../what-has-expired.md) removes the doubt. Under earlier rules a little is left: if the shard had no write in the hour before the window, and its last one was a transaction's,
a refilled copy reads only from the next write on.

Test: `TestARefillKeepsTheWholeHistoryWindow`, under rules 3 and 4.
