# H1283: only sixteen reserves were tried, and former members caught up late (H461)

> **Current.** Fixed.

**Found by** the project's own scenarios and simulator.

**How it shows.** These are the rests that those bugs' entries name, with their causes. That of H1400 went with protocol 5.

**Fix.** Two members now try every server in turn. Each that is down can take a time-out, and is pinged from then on.
H461's rest had gone already, when a silent member came to count as lacking the records.

**Tests.** `TestTwoMembersTryEveryServer`, and `TestAFormerMemberCatchesUpThoughItHearsNoLostMember`, which passed before too.
