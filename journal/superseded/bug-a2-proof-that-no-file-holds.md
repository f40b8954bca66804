# A2: a proof that the verifier refuses

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: One set of bounds says what convicts, in memory and in a file alike, and proofs are kept on disk. It is open that a proof can pass 8 MiB.

**How it showed.** Found by the review of fc58454. A member keeps the first proof against a server, and looks for no other. So a rogue got in first, with a proof against itself that no file could hold. It sent 25 MiB of signed junk as a segment; or a proof just
under the limit of a file, which its own seat's move then pushed over; or 134,000 entries as one backfill, from which its witness built a trail that could not be read. Such a proof also stayed in every member's memory.

**Cause.** The bounds were the decoder's. What was built in memory, or came in another frame, met none, and nothing kept a segment clear of the limit of a file.

**Fix.** `evidence/bounds.go` has the bounds, and both decoding and replaying apply them first. A segment has at most 16 MiB, which leaves room for the longest list of moves. A trail is checked too.
A member judges a proof of its own making only after it has encoded and decoded it. A backfill is of one segment, so a witness never holds a longer trail than it can show.
A proof goes to the store, and is read again when somebody asks for it. A client that has no directory, or cannot write to it, keeps the file in memory.

A rogue cannot hide behind the bounds. Its witness's proof is of a run that was correct up to the guilty entry, and the reference closes a segment at about half of them. In a shard of four billion records
whose clients do their worst, none had over 10 MB, 12,000 proof nodes or 30,000 nodes made.

**Limit.** A file lists a shard's oldest 4,096 moves. Evidence about a roster beyond those needs a charter from `charter fetch`. That takes at least four waivers of one shard.

**Still open.** A proof is promised to have under 8 MiB. A rogue can pad one against itself to 16 MiB, and in that shard of four billion records a witness's own can pass 8. Both verify. `TestNoProofHasEightMiB` is expected to fail.
With 4,096 moves beside it, a segment would have to be held to 7.2 MB. We tried closing segments after half as many keys. An honest one in that shard still took 7.2 MB, since its last step can commit a whole tail of writes.
A bound with no room would let a rogue's clients keep an honest server from answering a challenge, which is worse. Room would take a shorter tail too, and so fewer writes under way.
Nor can proofs alone be held to 8 MiB, while answers may be longer. In such a shard a rogue would then lie in its longest segments, and no proof of that would count.
Nor would it help to refuse only what is padding, such as proof nodes that the replay does not read. A rogue can invent a first checkpoint over as deep a trie as it likes, and every node is then needed.

The figure is the project's own: it has been in [the list of promises](../../docs/promises.md) since the reference was made to close segments by their cost.
A trial with `segmentCost` at 3 MiB, and fewer writes in the sieges so that they fit, gave honest segments of 4.2 to 5.5 MB. So a bound of 7.2 MB may have room after all, and that is the next thing to try.
It was not made, as two things are unchecked. A rogue's guilty entry may have 4 MiB, and a witness's proof with it must still fit. And a checkpoint of 1.5 MiB would make another due at every step.

With it, an overdue challenge stays in the store across a start. It was dropped until it was overdue again, so two quick restarts forgot a suspicion.

**Tests.** `TestBugOversizedProofShutsOutEveryTrueOne`, `TestBugForkProofThatAWitnessBuildsCannotBeRead`, `TestBugPaddedProofIsRefusedByTheVerifier`, `TestBugPaddedProofStaysInEveryMembersMemory`,
`TestOneBackfillOfManySegmentsLeavesNoHashThatCannotBeShown`, `TestEachBoundHoldsInMemoryAndInAFile`, `TestLargestProofVerifiesAfterAnyNumberOfMoves`, `TestNoBoundHarmsAnHonestServer`, `TestBothVerifiersAndTheDocumentAgreeOnTheBounds`, `TestAnOverdueChallengeOutlastsTwoQuickRestarts`.
In every run the simulator gives the verifier each proof that an honest member sends or holds. Before, it gave it only the first that it found.

**Cost.** The format of evidence is narrower. To hand a proof out takes a read of the disk.
