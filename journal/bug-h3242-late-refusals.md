# H3242: as an overload begins, some refusals take seconds

> **Current.** Open.

**Found by** measuring [the rule of demand](overload-is-demand.md), which made it somewhat worse.

**How it shows.** With time-outs of 3 s and three loads, the refusals' p99 was 2.3 to 2.6 s, against 1.6 to 2.2 s under the earlier rule, once each. They should come within about a second.

An independent, model-run test of floods (H3369) saw a p99 of 3.2 s against 13fd760d's 2.3, and 44,000 calls a second served against 53,000. It was worse in five pairs of six, and the cause of the second figure is not known.

**Cause.** For its first seconds, a lasting loss of capacity looks like a slow spell. The calls that are let in meanwhile are shed once the overload is found.

**What was tried.** The earlier rule refused after a second of waiting, and so refused calls that could be served: [H1561](bug-h1561-refusals-after-a-freeze.md). To serve all that were let in had calls run out of time at the peak.

**Test.** `TestRefusalsArePromptAsAnOverloadBegins` is expected to fail.
