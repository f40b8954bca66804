# H2800: a follower forgot the call that its leader ignored

> **Current.** Fixed.

**Found by** `TestALeaderThatLetsNoLockEndIsReplaced`, when further pings moved its timing.

**How it showed.** A rogue leader kept a lock for 13 s.

**Cause.** A follower dropped a forwarded call by its present patience with the leader. That of an idle leader flickers between 0.5 and 2 s. At a dip the call was dropped before it was judged, and the wait began anew.

**Fix.** It is kept for the longest patience.

**Cost.** An unanswered call is a ground for up to three seconds longer.

**Test.** The same, unchanged.
