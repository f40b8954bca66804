# C1: one frame of evidence took gigabytes

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A replay is of one segment and makes a bounded number of nodes, and a member judges one supposed proof at a time.

**How it showed.** Found by the review of fc58454. A segment of 3 MiB began from an invented trie whose keys lay 63 nodes deep, and wrote them again and again. To judge it took 1.5 GiB. With a lie at its end it was a proof, so
honest members passed it on, replayed all the copies at once, and did so again at every start.

**Cause.** A replay went on for any number of checkpoints, and kept every node that it made. It ran while its frame was decoded, where nothing knows what else is being judged.

**Fix.** Two of the [bounds](bug-a2-proof-that-no-file-holds.md). No input may follow a segment's closing checkpoint, so the reference's own limits bound the steps and the signatures. And a replay may make 131,072 nodes.
The costliest replay then keeps about 150 MiB.

A deviation is now judged by the tracker (`internal/dispute/proofs.go`), and not by the decoder: one at a time, firms in turn, and not at all once its server is exposed. A firm may have eight waiting, and
false ones are charged to it as false answers are. Stored proofs take the same queue at a start.

An invented checkpoint could also hold thousands of orders, which a leader searched at every step. It now looks for room first, which bounds the search and changes no output.

**Tests.** `TestBugSmallProofTakesGigabytesToJudge`, `TestCopiesOfAProofAreJudgedOnceAndProofsOneAtATime`, `TestOneFirmsFalseProofsNeitherConvictNorHoldUpATrueOne`, and with real processes
`TestBugOneFrameOfEvidenceTakesGigabytesOfMemory` and `TestBugStoredProofTakesItsMemoryAgainAtEveryStart`.

**Cost.** A proof may wait for one replay of each other firm's, of up to a second. A run of several segments is no longer a proof: the one with the deviation is.
