# Servers that all stalled alike were replaced in turn

> **Current.** Mended.

**Found by** an independent, model-run test, with the script `equal-stalls-move-seats`.

**How it showed.** Each of 16 servers stood still about every 3 s, for 150 ms on average. 10 to 23% of the shards were away from home, and the p99 was no better for it.

**Cause.** A server stuttered once it was two stalls ahead of what a third had just then. Among equal servers, chance gives that all the time.

**Mend, cost and tests** are those of [the collapse in an overload](bug-payments-overload-collapses.md). [When all are slow](../when-all-are-slow.md) has the runs, with two in which calls failed.
