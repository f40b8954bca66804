# A59: thousands of true refusals put off the proof of a false one

> **Current.** Open. It is what [A54](bug-a54-false-refusal-in-a-gone-span.md) has left.

**How it shows.** In a stream that nobody follows, a rogue signs a false refusal with 1,500 true ones on either side. The proof comes after more than a minute. If that stream is released first, as under a short `retention`, none comes.

**Cause.** A witness keeps 64 signatures from a firm at a time, and challenges for those before it takes more.

**What was weighed.** A witness could keep the last segment that it was shown, and compare the client's reports with that. But the rogue can put each refusal in a segment of its own, and then has its delay again. So that was not built.
To suspect the server meanwhile, as in [A27](bug-a27-long-invented-run.md), would let a rogue client keep an honest one suspected by bringing its true signatures again and again.

**Test.** `TestLieAmidThousandsOfTrueRefusalsIsProvenInTime`, which is expected to fail.
