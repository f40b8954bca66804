# A server that often restarted was never checked for rot

> **Current.** Fixed.

**Found by** the project's own record. It has no script.

**How it showed.** By reading. The scrubber's first turn came five minutes after each start.

**Cause.** It kept its place across restarts, but not its time.

**Fix.** The index says when the next turn is due. After a start that counts, within 30 s to five minutes.

**Cost.** One small row, which older programs pass over. A crash may lose the last turns, which are then taken again.

**Test.** `TestARestartDoesNotPutOffTheScrubber`.
