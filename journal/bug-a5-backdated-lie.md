# A5: a lie in released history left nothing on the record

> **Current.** The client that asked knows that the result is new, and suspects the server.

**How it showed.** A rogue signed a false value for a fresh read at a released position, or in a made-up stream with a lower number. Nobody acted on it, and the rogue stayed trusted.

**Cause.** The witnesses have nothing left to compare such a signature with, and two releases answer any challenge for it. To a third party it looks like a true reply from an hour ago.

**What was weighed.**

| Idea | Why not |
|---|---|
| A request names a recent hash of the server's, so a reply at an earlier position is a proof | A client that has just started knows no such hash, and the rogue would give it an old one. It would also add 32 bytes to every request in every feed. A 64-bit nonce is too short to carry it |
| A challenge that releases do not answer, for everybody | Any client could then put an admission of loss on an honest server's record |
| The client goes by the age of its call | That was built. A client whose machine was suspended, or that had not heard of a shorter `retention`, then suspected an honest server for good |
| Witnesses keep every digest | 32 bytes an entry, for ever |

**Fix** ([backdated.go](../internal/session/backdated.go)). The client alone knows what it had seen before it made its request. Each call notes how far each holder's log was known to reach, by accepted results and by two firms' releases.
A witness that is handed a receipt from released history answers with its release. If a result that lacks its second signature lies before that landmark, and two firms' releases cover it,
the client makes a challenge marked `backdated`. It takes no answer to that but a proof or an admission of loss, also after a restart. Nobody else takes its word.

Two more faults were found in that, and mended:

- The witnesses pass on any clean segment that the liar shows. The client counted those as *their* false answers, and came to ignore their own segments. They now count against the liar.
- A client forgets what a witness says is gone, and the witness keeps only 64 signatures that one firm has brought. So a liar could fill those places first. A witness now says that a position off the line is gone only once it holds a signature there, or an admission of loss.

**Tests.** `TestBugLiarIsTrustedWithNothingOnItsRecord`, `TestClientGoesOnSuspectingALiarThatShowsOnlyReleases`, `TestNewClientSuspectsALiarAtItsSecondBackdatedResult`, the three of `TestOldResultIsNotTakenForABackdatedOne`,
`TestAnswerToABackdatedChallengeCostsThoseWhoPassItOnNothing`, `TestLieIsNotCrowdedOutByWhatItsClientHasBrought`.

**Cost.** An audit challenge has one more flag, and a call some 120 bytes more. A receipt that is off the line is given up one round later, unless its loss is admitted.

**What is left.** None of these lies has any effect, and none leaves a trace: the first backdated result to a client that has seen nothing later (`TestBugNewClientsFirstBackdatedResultLeavesNoTrace`);
a backdated message or refusal, as an honest one may simply be late; and a signature in a stream that nobody follows, if its server shows a correct run from an invented checkpoint (both in `TestBugLieOffTheFollowedLogLeavesNoTrace`).
