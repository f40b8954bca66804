# H130: one signature of a rogue's stopped a server that had just started

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed.

**How it showed.** Found by a developer, in seed 2000018 of the simulator, at a7f6f27. A server had started on an empty disk. The first thing that it got from a rogue peer was a signature in a stream with the number 0, and it panicked.
All its shards stopped with it. A rogue could do the same to a successor, and again at each restart.

**The cause.** A witness answers a signature whose number is no higher than that of the stream which it follows with a reminder of that stream. One that followed none took its number to be 0, and had no signature to show.

**The fix.** `audit.showSigned`, which sends every reminder, sends none if there is no signature. The rogue's is kept as a stray, like any other that is not in the followed stream.

**Test.** `TestSignatureUnderNumberZeroStopsNoWitnessThatHasJustStarted`.

**Cost.** None.

**Attacked since.** By reading only. The other places in which a witness shows a signature take it from a message or from its verified log.
A second reader found no other such panic. In tests, the same signature sent by a leaver showed [H240](bug-h240-leaver-that-shows-no-stream.md).
