# How `adopt` knows that a base has a disk's writes

> **Current.**

**The problem.** `charter succeed` sees all the manifests, and `adopt` sees one disk and a point. A disk that does not hold that point had to guess whether its writes lead there.
It guessed by index, and by a mark that said "I have been described". Both guesses lost acknowledged writes ([L2241](bugs/bug-l2241-adopt-ignores-eras.md), [L2411](bugs/bug-l2411-described-leader-is-trimmed.md)).
In each, two runs leave the same disk and the same base, and only one loses a write. So something more must pass from the proposer to the disk.

| Option | Verdict |
|---|---|
| Have `succeed` never go beyond the base of a `recover` in the charter | Misses a tail that was abandoned within one era, and the leader's case |
| Refuse whenever in doubt | Nearly every power cut under load ends in a refusal that no new proposal cures |
| Give `adopt` all the manifests, and choose the bases again | Needs no format and trusts no proposer, but the documented step would be refused after most power cuts |
| Put `recover` changes into the succession, for their epochs | The first release refuses those, and 2,000 of them do not fit |
| Sign each base's era and epoch in the succession | Taken |

**The rule.** A disk is refused if it has a receipt of a later epoch than the base's origin, and does not hold the base. Its tail counts, unless a later epoch of the same era has outdated it,
or the origin says `trimmed`: that the leader's disk was weighed, and a follower's surviving disk was shorter.

**A wrong first try.** The mark first said only that a follower's disk had been weighed. An older image of that disk then let a leader's disk, which nobody had weighed, be trimmed. An existing test caught it.

**Cost.** The programs of 13fd760d, and their verifier, cannot read a succession with origins. They say so before anything is signed or adopted.
A succession that they propose has none, so a leader's disk that goes further is refused, and a later era is not recognised.
