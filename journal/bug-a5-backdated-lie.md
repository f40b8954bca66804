# A5: a lie in released history left nothing on the record

> **Current.** The client that asked knows that the result is new, and suspects the server.

**How it showed.** A rogue signed a false value for a fresh read at a released position, or in a made-up stream with a lower number. Nobody acted on it, and the rogue stayed trusted.

**Cause.** The witnesses have nothing left to compare such a signature with, and two releases answer any challenge for it. To a third party it looks like a true reply from an hour ago.

**What was weighed.**

| Idea | Why not |
|---|---|
| A request names a recent hash of the server's, so a reply at an earlier position is a proof | A client that has just started knows no such hash, and the rogue would give it an old one. It would also add 32 bytes to every request in every feed. A 64-bit nonce is too short to carry it |
| A challenge that releases do not answer, for everybody | Any client could then put an admission of loss on an honest server's record |
| Witnesses keep every digest | 32 bytes an entry, for ever |

**Fix** ([backdated.go](../internal/session/backdated.go)). The client alone knows how old its request is. A witness that is handed a receipt from released history answers with its release. If two firms' releases cover a result
that lacks its second signature, within a quarter of `retention` from the call, the client makes a challenge marked `backdated`. It takes no answer to that but a proof or an admission of loss, also after a restart. Nobody else takes its word.

**Tests.** `TestBugLiarIsTrustedWithNothingOnItsRecord`, `TestClientGoesOnSuspectingALiarThatShowsOnlyReleases`, `TestOldResultIsNotTakenForABackdatedOne`.

**Cost.** An audit challenge has one more flag. One suspicion now rests on a clock: an honest server would stay suspected by one client if a result of its lacked the second signature,
and that client's clock ran at under a quarter of the speed of both witnesses'.

**What is left.** A backdated message or refusal has no effect, and leaves no trace, as an honest one may simply be late. Nor does a result, if a witness is out of the client's reach for that quarter of `retention`.
