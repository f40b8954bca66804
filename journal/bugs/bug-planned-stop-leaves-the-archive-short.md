# A planned stop left a lagging archive short

> **Current.** Fixed.

**Found by** an independent, model-run test on real processes at ead48d02. Its script is `planned-stop-leaves-the-archive-short`.

**How it showed.** A server whose archive lagged got SIGTERM, and exited with 0. `archive verify` found a gap, and the archive short.

**Cause.** The mender was stopped first, and the writer got three seconds. Nobody looked at the result.

**Fix.** Once it has handed over its seats, the server [runs on](../../internal/recovery/archive/stop.go) until its archive has caught up, for up to 30 s, and yields no more. It gives up sooner if the archive fails or stalls. It then exits with 1, and says how much is lacking.

**Cost.** A stop waits for two more files, and for longer if the archive lags. A server whose archive is broken exits with 1.

**What else was tried.** At first a server whose peers had all stopped waited in vain, since it then ticks nothing. It now ticks its archive while it is leaving.

**Test.** `TestAPlannedStopFinishesAnArchiveThatLags`, `TestAPlannedStopFailsIfItCannotFinishTheArchive`. The script no longer makes the archive lag, so only these show the wait.
