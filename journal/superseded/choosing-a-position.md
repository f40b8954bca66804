# The liar chooses where to sign

> **Superseded** by [verify-then-act.md](verify-then-act.md): a result now needs a second firm's signature, so clients check no ages and witnesses keep no deadlines. The code that this describes is at f721e62.

## The problem

We had assumed, without noticing, that a lie sits at the live end of its stream. An independent review of fdd72f1, by
someone who had not written it, tried a whole rogue firm against it. It found no way to get a proof against an honest
server. It found several ways to lie with no proof and no standing challenge, and confirmed most by test. Neither the
lab's named rogues nor the simulator had found them, since all of those sign where an honest server would.

| The attack | What it achieved | Now (bcd4f0d) |
|---|---|---|
| Sign a fresh lie at a position already released | Both witnesses confirmed it as "too late to matter" | The client does not accept it; replicas do not act on it |
| Sign at position 2^60, and answer each challenge with a little more true log | Trusted and leading after 300 s | Suspected, and deposed |
| Send the client marks at ever lower positions | The client's queue, sorted by position, always looked too fresh to report | Exposed |
| Restart from an invented checkpoint, then admit losing what would join it to the truth | Elected; invented values confirmed | Gets no votes |
| Offer the empty root from a throwaway incarnation, then admit a loss | The shard erased on the honest replicas | Not installed |
| The same by send challenge, after exposure | The same | A logged refusal |
| Open one stream twice | Skipped part of the audit (reasoned only) | Not joined, so the deadline runs |
| One parcel of 65,536 points | An honest answer took 52.8 s | 58 ms |
| Flood a witness with genuine old authenticators | A write took 1.72 s, not 30 ms | 30 ms |
| Challenge with a long-released receipt, after two disks were replaced | An honest server suspected for good | Cleared, by releases that residents lodge with outside witnesses |

A second reviewer then attacked those fixes (a9a359b), and confirmed eight variations by test. We had mended each
attack, and not its kind. `attacks_test.go`, `inventions_test.go` and `framing_test.go` in `internal/server` hold attacks from both rounds.

| The variation | The gap | Now |
|---|---|---|
| The false offer, at an old audited position | Only its position was checked, not its hash | The hash must be on the chain |
| A second stream of the same name, at old positions | Messages there were acted on, and had no deadline | Neither is so |
| Keep answering the challenge for an owed reply with some segment | No deadline either | One deadline for all that is uncleared |
| Spoil each report with one position too old, or too new (two attacks) | One verdict covered a whole sighting | A failed sighting takes in nothing new, and its receipts are handed over |
| Be unreachable first, to lengthen the deadline | The first probe waited for it | A few probes do not |
| Sign under a dead incarnation that a wiped witness never knew | The witness called the unknown fresh | Only the current incarnation is fresh |
| Challenge for the last hour before a lost disk | Only the server lodged releases, and it had forgotten the stream | Residents lodge their own |

Its second pass (829f6a1) found six more. Junk could use up the client's budget for handing receipts over, which now
goes only to replies that it acted on. A stream that was never founded could be elected as a last resort, or by a
witness that had never been shown its parent, and then serve: an unfounded stream is now never called fresh, and has a
deadline once it serves. A position counts as old after seconds, no longer after half a retention. An offer from before
a stream's opening is not installed. And a rogue witness's doubt no longer outlasts the honest one's late word.

A third round is in [agreement.md](agreement.md). None has found nothing. **This is where we would look for the next escape.** The root is that a
server names its own position and history; a design in which acknowledgements and requests bind hashes, and not
positions, might remove the class, at 32 bytes a message.

## A released position

This one cannot be proven: the true history is gone, and nothing that a server signs about time can be held against it.

- **Keep every reply's hash for ever.** 20 bytes a reply is 330 GB a day for each witness role at the intended peak
  (arithmetic), and shows only that the receipt differs, not that the server signed the other.
- **Have each request commit to a recent authenticator.** A client has none for a stream that it meets for the first time.
- **Detect it afterwards.** Kept, as the verdict `TooLate`, but by then the client has acted.
- **Ask the witnesses first** (chosen; `internal/session/age.go`). Only a position that one has not yet
  audited, or only just, of the current and founded incarnation, is fresh. It costs one round trip when a client first meets a
  stream, and two small frames to each witness eight times a retention. One witness's word that the position is fresh
  is enough, because otherwise a rogue follower could stop a shard with no evidence against it.

## A position far ahead

- **Wait less for each answer once the audit is behind** (507c4ca). The rogue simply answers quickly.
- **A deadline for the authenticator itself** (chosen; `internal/witness/deadline.go`), longer by however long the
  witness was away, so that an honest server is not suspected for its witness's absence. After it the witness asks for
  the log backwards from the authenticator. A server with no such log is left with an open
  challenge; one that prepared it is suspected by its residents only.

## What the fixes cost

A follower now installs a snapshot only after auditing the offer. One that returns with an empty disk must therefore
replay the leader's retained log before it takes part again, which lengthens the time on two copies.
