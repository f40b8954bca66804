# H1283: only sixteen reserves are tried, and former members catch up late (H461)

> **Current.** Open. No mend has been tried yet.

**Found by** the project's own scenarios and simulator.

**How it shows.** These are the rests that those bugs' entries name, with their causes. That of H1400 went with protocol 5.

**Test.** No marked test has been written yet.
