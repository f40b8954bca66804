# A59: thousands of true refusals put off the proof of a false one

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open. It is what [A54](bug-a54-false-refusal-in-a-gone-span.md) has left.

**How it shows.** In a stream that nobody follows, a rogue signs a false refusal with 1,500 true ones on either side. The proof comes after more than a minute. If that stream is released first, as under a short `retention`, none comes.

**Cause.** A witness keeps 64 signatures from a firm at a time, and challenges for those before it takes more.

**What was weighed.** A witness could keep the last segment that it was shown, and compare the client's reports with that. But the rogue can put each refusal in a segment of its own, and then has its delay again. So that was not built.
To suspect the server meanwhile, as in [A27](bug-a27-long-invented-run.md), would let a rogue client keep an honest one suspected by bringing its true signatures again and again.

A witness could also keep the hashes of all that it has traced. That would pass the test, but those must be bounded, and the rogue chooses the length of its run.
Or the client, which holds every signature, could challenge for them itself, a segment at a time.

**Why none of these is a fix.** A refusal has no second signature, and its client cannot tell a false one. So each segment that holds one must be shown, and a challenger waits `patience` for each. Thirteen slow answers take over a minute.
To be done sooner it must suspect a server that answers every challenge in time. A27 does so for one walk back through a run, which no other firm can prolong. To do so for all that is brought would frame an honest server,
whose old signatures a rogue can bring a few at a time, and whose true refusals a rogue witness can call gone. Nor can the release wait for the last of them, or that rogue could keep an honest log from being truncated.

A rogue that spread its refusals over 40 or 60 streams, and answered slowly, was suspected by the rule of A27 after some 20 s. The delay is left to one whose runs are quickly traced.

**Test.** `TestLieAmidThousandsOfTrueRefusalsIsProvenInTime`, which is expected to fail.
