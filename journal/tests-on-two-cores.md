# The tests on two cores

> **Current.**

**The problem.** `go test ./...` must pass on two cores, and Go stops a package's tests after ten minutes. CI has 32 cores, so it never showed that we had outgrown this.
On two cores the scripted scenes were stopped with 228 of their 582 tests done, and the simulator's seeds took 527 s. Go runs two packages at once there, so each has about one core.

| Option | Processor time of the scenes | Verdict |
|---|---|---|
| As it was | about 1,300 s, estimated from the share that finished | Fails |
| A longer limit, set in `TestMain` | the same | Not tried: `go test` itself kills a package a minute after its own limit |
| Make the simulator faster | | The profile is flat. Allocation takes 19%, and signatures 13% |
| Play a sixth of each test's seeds, and at least one | 555 s | Too near the limit |
| That, without the 17 slowest scenes, and with the collector at 400% | 313 s | Chosen. We did not time those two steps apart |

**Nothing leaves CI.** Its race stage already ran both packages a second time, at idle priority. It now does so with `LEDGERWATCH_THOROUGH=1`, which plays every seed and scene as before.
The price is that a developer who forgets that setting learns of some failures only from CI.

**A second gain.** Those packages used to compete at full priority with the tests of real unions, which go by the clock. The test stage now also runs 8 packages and 8 tests of each at once, in place of 32 and 32.
That is about two tests for each core, as on a machine with two.

## Looking for tests that depend on time

Repeating the tests of real unions on six crowded cores failed none. So we paused each test program at random, for 0.1 to 4 s at a time.

| Found | State |
|---|---|
| A client's test needed a put to be refused within the last 40 ms of its context. | Mended: it waits for the session's verdict. |
| With pauses of 0.1 to 0.4 s for half of the time, a `recover` took over 100 s, and two tests of `backup` gave up. | Open. The likely cause is that a server's own pause restarts its wait for dead peers (`Peers.Waited`). |
| Under the race detector, with about a third of a core for each union, two tests of leases were refused or waited in vain. | Open. Each passed in 15 s with more room. |
| CometBFT closes a channel on which it still takes `SIGHUP`, so a hang-up ends a councillor with a panic. | Left. A hang-up ends our other programs too, and the units restart them. |
