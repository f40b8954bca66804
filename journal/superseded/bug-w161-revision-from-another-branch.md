# W161: after a fork, a conditional write replaced a value that its caller had never read

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed for the client that showed the revision, once it knows. [W170 to W172](bug-w170-revisions-that-repeat.md) are what is left. Found by a tester of the clients, on real processes.

**How it showed.** A rogue leader showed one caller a balance at revision 35, and let another write the key up to revision 35 on a second branch. That branch was kept, and the rogue exposed.
The first caller's write with `If-Match: "35"` replaced the confirmed balance, and was confirmed too. The guide had called that safe.

**Cause.** The client knew that the read was given up, but nothing tied a later condition to it.

**Fix.** As for [W160](bug-w160-revision-from-before-a-waiver.md). A proof against a signer of the highest point makes reusable all revisions between the highest that is confirmed and that point.
The client may have gone on to the other branch before the proof comes, so the revision of every result that it gives up is reusable too. The guide now says to have the read confirmed.

**Tests.** `TestRevisionFromABranchThatIsGivenUpMustBeReadAgain`, `TestRevisionOfAResultThatIsGivenUpMustBeReadAgain`.

**Cost.** That of W160. A true result that is given up widens the span like any other.

**Attacked** by a tester of the clients, on real processes, with a leader that forks. A proof, a refused condition and then a waiver let a stale write through, which is [W176](bug-w173-reads-that-show-no-value.md).
That case now ends in a refusal, and so does the first one, also after the discarded writes have been listed. Not tried: a fork by a follower.
