# C701: a running server took more seats than fit in its memory

> **Current.**

**The cause.** Seats were held against `--memory-mib` only at the start, and only the server's own.

**The fix.** A server consents to a new seat only if it fits. By itself that would stop shards, since the default caches took all the slack.
So a start now needs room for half as many seats again: 16 MiB more for 192 seats, and nothing for up to 46.

**Tests.** `TestAServerTakesOnlyTheSeatsThatFitInItsMemory`.
