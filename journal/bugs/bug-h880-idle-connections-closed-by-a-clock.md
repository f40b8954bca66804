# H880: a gateway closed a connection just as a call was sent on it

> **Current.** Fixed.

**How it showed.** Once in `blackbox -only graceful`, a put met the end of its connection to a gateway that was not stopping. Its caller could not tell the outcome.

**Cause.** Go's HTTP client dials whenever no connection is free, and keeps the new one for 90 s even if another came free first. Go's server counts the time for a connection's first headers from the moment that it accepts it, so it closed
such a spare after 10 s. A client repeats no request that fails on a connection which it has never used. A second clock did the same to used connections after 70 s, since the server's idle time defaults to its time for reading.
The test shows both closings. That one of them met the put is inferred: the window is a round trip on loopback.

**Fix.** No clock closes an idle connection. The HTTP server gets a connection only once its first bytes have come, and has no idle time. Handshakes, headers and bodies that have begun keep their limits.
Hoarding was never held back by these clocks, as a hoarder can dial faster. It is held back by the pool: a new connection displaces the longest idle of the caller that has the most.

**Not chosen.** A time longer than Go's 90 s only moves the window to other clients.

**Test.** `TestAConnectionThatWasNeverUsedStaysOpen` and `TestLongAnIdleConnectionStaysOpen`. `TestLeakedConnectionsKeepNobodyOut` is unchanged.
