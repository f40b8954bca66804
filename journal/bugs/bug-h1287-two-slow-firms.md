# H1287: shards went home, again and again, to two slow servers

> **Current.** A firm's slow return [at the full shape](bug-h1286-h1287-no-room-at-the-full-shape.md) is another matter.

**Found by** an independent, model-run test of overload.

**How it showed.** Two servers of eight, of two firms, shared a core with eight busy loops. Their 48 seats moved about 240 times in 80 s.

**Cause.** A server counted as slow only if no second firm was as late. So two slow servers excused each other.

**Fix.** Each row adds a rule, and has two runs of that script, on a machine that others were using.

| Rule | Changes of epoch | Failed calls of 32,000 |
|---|--:|--:|
| Before | 238, 248 | 1,758, 4,788 |
| A server is compared with the latest third of the others, and no longer with the second firm alone | 70, 66 | 3,766, 3,161 |
| A slow server stays marked while its shard does not serve, and a reserve is called if the spare candidates are slow | 60, 64 | 907, 1,138 |
| Of two slow members, the one in the later seat goes first. And two firms still lengthen time-outs, which the two rows above had changed too | 48, 48 | 44, 147 |

With the first rule alone, a shard whose only spare was slow had nowhere to go. With two, a member complained of both its peers, which left no pair to close the epoch.

**Not needed.** We had planned that a server should take its seats back more slowly after each failure.

**The limit.** Calls failed for 5 to 13 s, until the seats had moved: see [H1040](bug-h1040-slow-server-keeps-its-seats.md). In the simulator, two members with very slow disks took over 40 s to replace in one seed of twenty.

**Tests.** `TestTwoSlowFirmsStayOutUntilTheyAreWell`, `TestAReserveStandsInIfTheSpareCandidateIsSlowToo` and `TestAServerStuttersOnlyBesideFirmsThatDoNot`.
