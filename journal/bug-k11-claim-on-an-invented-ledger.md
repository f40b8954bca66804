# K11: claim on an invented ledger

> **Current.** Fixed, for ledgers and roots. A lie about versions from before the epoch, or behind 16,384 newer ones or 16 MiB of them, is still only disbelieved.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it showed.** A member left a key out of a listing, and changed one bit of the ledger's hash or of the state root in its claim. It stayed trusted.

**Cause.** A witness dropped a claim that it could not replay.

**Fix.** The claim's *head*, which is its statement without the lines, is held against the same process's vouches (`evidence.ClaimFork`). If none contradicts it, it is challenged, as a vouch for an unknown ledger is.

**Why nobody honest is framed.** A member claims only at a point that is final in its copy, with its own root there. If it seals a vouch in that epoch afterwards, the epoch is still open to it.
So its ledger has only grown from that point, it has taken no other records, and it vouches for nothing a window before it. A vouch that was sealed earlier counts only if it is for the very same point, where the root is the same by the rule that `WrongResult` rests on.
Another incarnation's vouches never count. The simulator holds each honest claim against its process's vouches.

**Wrong turns.** To treat a claim as one more kind of vouch would frame honest servers, since they claim after they have signed a successor. So no vouch is ever decoded as a claim.
To let an earlier vouch for a rival ledger convict would rest on the council: a follower that has given way to a rival ledger could be shown a receipt for that from a rival epoch, and claim on it.

**What remains.** A rogue that uses a fresh incarnation, or a seal number that it never reaches, is only challenged, and may admit a loss (A400). Such a challenge is delivered only under rules 4, as an older program could not answer it.
Nor can an older program read the new proof, so it goes on trusting the rogue, which may keep a seat beside it until the firms upgrade or evict it (A2763).
A lie about versions from before the epoch is open (`TestAFalseClaimAboutVersionsFromBeforeItsEpochIsProven`). The server may have had those from two colluders, so to convict by them would frame it unless it first checked each key's chain.
Three ways round that were weighed, and none was built. If a claim said from which revision its signer has run the ledger itself, a rogue would say that it has just filled. A root that the process signed in an earlier epoch proves nothing, as it may have filled since.
And a challenge has no answer that a misled server could give and a rogue could not.

**Tests.** `TestAFalseClaimOnAnInventedLedgerIsProven`, `TestAFalseListingOnAnInventedLedgerOrRootIsProven` with three rogues, `TestAFalseClaimOnAnOldRootIsProven`, `TestAnInventedClaimOfAProcessThatSignsNothingElseIsChallenged`, `TestAMemberCanDefendEachOfItsClaims`, and the vectors `claim-*`.
