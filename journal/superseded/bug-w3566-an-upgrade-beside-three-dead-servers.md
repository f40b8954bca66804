# W3566: an upgrade beside three dead servers stopped all writes

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

**Found by** an independent, model-run test of the fix to [W3300](bug-w3300-first-back-after-an-outage.md), which caused it.

**How it showed.** Of four firms with two servers each, one firm and one more server were down. A rolling upgrade reordered 224 of 1,000 puts, and after it none was made.

**Cause.** A server took the time from older ones only if it heard three such firms, so none became sure.

**Fix.** Two are enough, with most clocks.

**Test.** `TestAnUpgradeBesideThreeDeadServersKeepsTheTime`.
