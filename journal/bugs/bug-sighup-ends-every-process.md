# SIGHUP ended all three programs

> **Current.**

Found by an independent, model-run test: `sighup-ends-every-process`.

**How it showed.** A gateway and a server died with no word, and a councillor panicked.

**Cause.** Nothing handled the signal. And CometBFT closes the channel on which each of its logs hears of SIGHUP, but leaves it registered.

**Mend.** Every daemon drops the signal, since it notices rotated logs and renewed certificates by itself. The councillor takes a log's channel off before it closes that log.
Ignoring the signal would not do: the library turns it on again with each log that it opens.

**Cost.** One more private field of the library is reached by reflection. A daemon in a terminal now outlives that terminal.

**Tests.** `TestADaemonOutlivesAHangUp`, `TestAClosedLogHearsNoHangUp`.
