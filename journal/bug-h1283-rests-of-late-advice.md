# H1283: only sixteen reserves are tried, former members catch up late (H461), and advice awaits old programs (H1400)

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** These are the rests that those bugs' entries name, with their causes.

**Test.** No marked test has been written yet.
