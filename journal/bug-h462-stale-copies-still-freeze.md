# H462: a merely stale copy freezes if it has missed two recoveries

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** An operator must discard it.

**Cause.** Members remember what was kept of only the last era.

**Test.** `TestACopyThatHasMissedTwoRecoversCatchesUp`, which is marked as expected to fail.
