# H501: a switch of rules shut out councillors that were not upgraded

> **Current.**

**How it showed.** The first rehearsal of an upgrade left the councillors on the previous program. The switch was published, and the next server to restart refused them all and never started.

**Cause.** The check before publishing asked only the servers.

**Fix.** It asks the councillors too.

**Tests.** `TestLongUpgrade` counts them among those that are not ready.
