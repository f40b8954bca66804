# K11: claim on an invented ledger

> **Current.** Fixed for ledgers and roots, and under rules 4 for versions of any epoch. A lie behind 16,384 newer versions of its key, or 16 MiB of them, has no proof that fits.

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

## Versions from before the epoch

A process answered for old versions only from a root that it had signed in that epoch. So a rogue that claimed as a fresh incarnation answered for none.
The reason was that an honest server may have had them from two colluders.

**Fix.** Under rules 4 a claim answers for the whole chain behind its root. An honest server vets fetched versions before it claims from them, and declines meanwhile.
A listing just follows a key's chain, if that has under 64 steps. Before rules 4 the signer may be 13fd760d, which vets nothing, so the old rule stands.

| Tried | Result |
|---|---|
| Only the verifier's change | The property test against framing still passed. Four states that were made for the purpose each convicted the honest server |
| Follow every key's chain after a fill | Not built: a look-up for each of a shard's two million keys, before any watch can resume |
| Vet the index by revision, only as deep as a reader asks | Kept. It cannot see a record that another has pushed out of the index, so a fill notes that as it happens |

**Cost.** One more read for each record of a fill. For an hour after a fill, and again after a restart in that hour, a server declines old watches until it has vetted that far, at about 8,000 versions a second by its budget. The other two members serve them meanwhile.
A fill that 13fd760d made has noted no such collision.

## Versions far back

Only the hashes of all newer versions tie an old one to a signed root. Each takes about 220 bytes, and without any one the proof is invalid (`TestAProofOfAFalseClaimNeedsEveryNewerVersion`).
An hour of an account with 1,000 payments a second is 790 MB. A chain that spans files could hold that, but it could not reach 240 servers in 60 s, and any member could make another store as much before the verdict.
To start from an earlier root of the liar's catches only a liar that uses the same incarnation. To have honest servers decline so deep would end a busy account's watches after 16 s.

**Tests.** `TestAFalseClaimOnAnInventedLedgerIsProven`, `TestAFalseListingOnAnInventedLedgerOrRootIsProven` with three rogues, `TestAFalseClaimOnAnOldRootIsProven`, `TestAnInventedClaimOfAProcessThatSignsNothingElseIsChallenged`, `TestAMemberCanDefendEachOfItsClaims`, `TestAFalseClaimAboutVersionsFromBeforeItsEpochIsProven`, `TestALieAboutAVersionFromBeforeTheEpochIsProven` with the rogue `rewrite-past`, `TestOldVersionsThatDoNotHangTogetherFrameNobody`, and the vectors `claim-*` and `false-claim-old*`.
