# K45: two planted bugs go unnoticed

> **Current.** Open.

**Found by** `TestPlantedBugsAreNoticed`, at 122bda4e. Both were noticed at 6e9c634d.

**How it shows.** The subtest of `era-entry` fails. No seed noticed `raise-clock` in twenty minutes, when the search was stopped.

**Cause,** not traced. [The union's time](the-unions-time.md) probably keeps clocks from going back or apart in those runs, so that neither rule is needed there.

**Not tried.** Scenes that need each rule again. Until then CI skips both, and so does not show that a test guards these rules. `LEDGERWATCH_KNOWN_BUGS=fail` runs them.
