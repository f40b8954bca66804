# A10: a fork that was made while a witness was cut off ended only in suspicion

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Witnesses compare the signatures that they could not verify, too.

**How it showed.** Found by the review of fc58454. A rogue forked while one witness was cut off, and afterwards withheld the segments that it needed. In nine runs of fourteen there was no proof.

**Cause.** The witnesses reported to each other only what they had verified. The one that returned held signed messages of its branch, at positions that the other had verified otherwise, and never showed them.

**Fix.** [Strays](strays.md) are reported too, after ten seconds or once their server has answered for them. The other witness compares them with its verified log, and with its own inbox and strays.
And a replay that one signature contradicts now goes on to the end of its segment. If a later signature agrees with it, the feed between the two makes a fork of them.

**The cases.** A fork is two signed hashes at one position. A witness knows a position's hash from its verified log, from a signature on that very position, or from a feed that leads from there to a signature.

| One honest member has | The other has, for that position | What follows |
|---|---|---|
| A verified entry | A verified entry | A proof, by the report of the shorter log's end |
| A signature | A verified entry | A proof, by the report of the stray. So it is after an admission of loss |
| A signature | A signature | A proof, by the same report |
| A signature | A feed that leads to a later signature | A proof, since a verified end is shown to a witness that is behind, and a client hands over what is not confirmed |
| A client's receipt | Either | A proof, since the client reports to both witnesses and hands it over |
| Anything | Nothing, for every such position | No proof exists |

In the last row no position is known twice with different hashes, so no two signatures conflict. The rogue owes each witness the log behind what it signed. If it shows both, there are two verified logs, which is the first row.
Otherwise it stays suspected, or admits a loss.

On real processes some runs still end in suspicion, about one in four. Three were traced. In each the witness that returned had the branch's *feed*, which is unsigned, and its replay was contradicted by
signatures of the trunk. Those that it held agreed with the other witness's verified log, as far as that went. No honest member was seen to hold a signature of the branch, which is the last row.

**Tests.** `TestForkIsProvenThoughAWitnessIsShownNoLog`, `TestForkIsProvenByTheFeedThatASignatureContradicts`, `TestForkIsProvenThoughItsServerAdmitsLosingOneBranch`, and for the last row `TestForkWithNoConflictingSignaturesEndsInStandingSuspicion`.

**Cost.** Up to 256 more sightings a second for each stream that a witness is far behind on.
