# A5: a lie in released history left nothing on the record

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client suspects the server for any such result: see [the rule as it is now](#a-result-with-one-signature). It is open that a false message or refusal leaves no trace.

**How it showed.** A rogue signed a false value for a fresh read at a released position, or in a made-up stream with a lower number. Nobody acted on it, and the rogue stayed trusted.

**Cause.** The witnesses have nothing left to compare such a signature with, and two releases answer any challenge for it. To a third party it looks like a true reply from an hour ago.

**What was weighed.**

| Idea | Why not |
|---|---|
| A request names a recent hash of the server's, so a reply at an earlier position is a proof | A client that has just started knows no such hash, and the rogue would give it an old one. It would also add 32 bytes to every request in every feed. A 64-bit nonce is too short to carry it |
| A challenge that releases do not answer, for everybody | Any client could then put an admission of loss on an honest server's record |
| The client goes by the age of its call | That was built. A client whose machine was suspended, or that had not heard of a shorter `retention`, then suspected an honest server for good |
| Witnesses keep every digest | 32 bytes an entry, for ever |

**Fix** (`internal/session/backdated.go`). The client alone knows what it had seen before it made its request. Each call notes how far each holder's log was known to reach, by accepted results and by two firms' releases.
A witness that is handed a receipt from released history answers with its release. If a result that lacks its second signature lies before that landmark, and two firms' releases cover it,
the client makes a challenge marked `backdated`. It takes no answer to that but a proof or an admission of loss, also after a restart. Nobody else takes its word.

Two more faults were found in that, and mended:

- The witnesses pass on any clean segment that the liar shows. The client counted those as *their* false answers, and came to ignore their own segments. They now count against the liar.
- A client forgets what a witness says is gone, and the witness keeps only 64 signatures that one firm has brought. So a liar could fill those places first. A witness now says that a position off the line is gone only once it holds a signature there, or an admission of loss.

**Tests.** `TestBugLiarIsTrustedWithNothingOnItsRecord`, `TestClientGoesOnSuspectingALiarThatShowsOnlyReleases`, `TestNewClientSuspectsALiarAtItsSecondBackdatedResult`, the three of `TestOldResultIsNotTakenForABackdatedOne`,
`TestAnswerToABackdatedChallengeCostsThoseWhoPassItOnNothing`, `TestLieIsNotCrowdedOutByWhatItsClientHasBrought`.

**Cost.** An audit challenge has one more flag, and a call some 120 bytes more. A receipt that is off the line is given up one round later, unless its loss is admitted.

## A run from an invented checkpoint

A rogue signed in a stream that nobody follows, and met the challenge with a correct run from a checkpoint that it had invented. That counted as an answer.
Now the witness traces it back (`internal/witness/trace.go`), a segment at a time, to its verified log or to a blank opening. Two segments that do not join are a fork. Otherwise the rogue must admit a loss, or stay suspected.
An honest server that once started on an old disk shows the segments, or their releases. It admits only what it has really lost.

The tests are `TestLieInARunFromAnInventedCheckpointGoesOnTheRecord` and `TestTrueRunThatNobodyFollowedIsTracedBackAndLeavesNoTrace`. It costs such a server the segments of that one stream, at most four a second.

## What cannot be fixed

A *message* or a refusal at a released position leaves no trace (`TestBugLieOffTheFollowedLogLeavesNoTrace`). Nor does a run that claims to branch off there. Neither has any effect. Take two histories:

1. An honest server logs and signs a message at position 30. The network holds the frame until that position is released, and everybody has dropped it. Then it arrives (`TestTrueMessageThatComesAfterItsReleaseLeavesNoTrace`).
2. A rogue logs something else at position 30, and waits for the same release. It then signs and sends that very message.

The receiver gets the same bytes. To tell the two apart, somebody must know which entry was at position 30, for every position that there ever was, and logs must be truncated. The signer cannot be asked: the honest one has dropped it too.
No format helps. Whatever a message must name to date it, such as a nonce or a hash of the receiver's, the rogue had that at position 30 as well. Nor do keys that expire, since a rogue keeps the old ones.
The order on a connection would help only within one process. The rogue would sign in the stream of an earlier one, whose connection may outlast it. So whatever marks the rogue's record marks the honest server's, by the network's act, which P4 forbids.

## A new client's first result

A client that had seen nothing of a shard could not tell a backdated result: its request may have been answered truly an hour ago, while its machine was suspended. Only what it has heard before the request left can show otherwise.
So it now asks each holder first (`internal/session/survey.go`) how far it has verified the other two, and the earlier of two witnesses' answers is a landmark. It asks again after half of `retention`, without waiting.
The test is `TestBugNewClientsFirstBackdatedResultLeavesNoTrace`.

**Cost.** One more round trip before a client's first call to a shard, and before its first after `retention`, with six small frames each way. If a holder does not answer, the call waits 100 ms.

### If a witness is slow

The client then goes ahead, or one server could stop its calls. So the first lie left no trace if one witness was down, or slower than that.

**Fix.** A head is the server's own signature. If the client held it before its request left, then no true result in that stream lies before it, whoever brought it. So one witness is enough there.
It is not enough against a *lower* stream: an honest server that has lost its disk may go on below a stream that only a rogue has seen. The client keeps such a result, and takes it for backdated once the slow witness shows that it follows the same stream.
Calls also wait for up to a second until two holders have answered, so that a distant client has one head of each.

**Tests.** `TestFirstBackdatedResultLeavesATraceThoughAWitnessIsSlow`, `TestFirstResultInALowerStreamLeavesATraceOnceASlowWitnessAnswers` and `TestFirstBackdatedResultLeavesATraceAtADistantClient`.

**Cost.** A client that hears only one holder waits for a second before its first call to a shard.

## A result with one signature

Three cases were left: a client that had heard neither witness, and a lie in a lower stream if the slow witness never answered, or the liar restarted first. So was [A58](bug-a58-result-held-until-its-release.md).
Nor did any such lie leave a trace while one witness was out of reach, since the client waited for two releases.

**Cause.** The client asked only whether the result could be an old one. But an honest server sends no result without its follower's acknowledgement, and nobody can take that off on the way:
a result comes on its signer's own connection, or else as a relayed receipt, which is refused unless both signatures are good.

**Fix** (`internal/session/backdated.go`). It replaces the wait for releases above. A result counts against its server unless a member of another firm has signed an acknowledgement of it, under whatever roster.
After `patience` the client challenges the server for it. A proof or an admission of loss ends the matter. After any other answer the server is suspected, in one of two ways:

- If a landmark or any one witness's head dates the result, by a `backdated` challenge. If that lies in a higher stream, the challenge is for the higher signature. An honest server that has gone on below it has lost it, and says so.
- Otherwise for as long as the client runs. The second signer may be a new server, so the client keeps asking for amendments, and trusts the server again if one makes the signature good.

**Tests.** `TestFirstBackdatedResultLeavesATraceThoughNoWitnessIsHeard`, `TestFirstResultInALowerStreamLeavesATraceThoughAWitnessNeverAnswers`, `TestFirstResultInALowerStreamLeavesATraceThoughItsLiarRestarts`,
`TestBackdatedResultLeavesATraceThoughAWitnessIsOutOfReach` and `TestUndatedResultLeavesATraceWhateverItsSecondSignature`. For honest servers, `TestHeadOfALostStreamGetsNobodySuspected` and `TestSuspicionForASecondSignatureEndsOnceItsSignerIsKnown`.

**Cost.** One more challenge, and `patience` before it. A client keeps one such result for each server, and the signatures of its landmarks. No format changes.

**Limit.** A suspicion that nothing dates has no file, and ends when its client restarts. Two firms together can still backdate a result ([A38](bug-a38-displaced-process-taken-for-a-liar.md)).
A client that is kept from an amendment for longer than `patience`, and hears the server's answer all the same, suspects an honest server until the amendment comes.

**Found by** the review that listed the known bugs.

**Attacked since.** On real processes, with `patience` of 1 s, three servers were replaced by new ones while clients kept starting from the founding charter. In 11,682 writes nobody was suspected.
By reading, no follower or relay can have a true result arrive without a good acknowledgement: one that comes in a challenge is not acted on. The backdating itself was attacked by tests only.
