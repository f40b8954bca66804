# H2444: under rules 4, memos did not age on a shard whose entries were over a minute apart

> **Current.** Fixed.

**Found by** reading the fix of [L2008](bug-l2008-slow-clock-after-an-outage.md). An honest leader makes an entry each second, so it takes a shard that keeps stopping.

**Cause.** A step of over a minute aged no memo at all.

**Fix.** It ages them by a minute.

**Test.** `TestMemosExpireThoughEntriesAreMinutesApart`.
