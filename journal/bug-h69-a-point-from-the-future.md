# H69: a follower can still have a client refuse a sound shard

> **Current.** Open. It is what is left of [H52](bug-h52-forged-point-by-another-server.md).

**How it shows.** A follower brings a true result, and signs its acknowledgement anew with the point that the log will have after the next write. It knows that point if its own firm makes the write.
The client's next read is answered before the write, and the answer is slow. The write is then made, and an honest holder says that its log passes through the point.
When the answer arrives, the client takes the shard to have [gone back](bug-w2-a-shard-that-went-back.md). Everyone stays trusted, so that client refuses the shard until a waiver. No data is lost, and no answer is wrong.

**Cause.** A holder's word shows that the point is committed now, and not that it was when the claim came. But [the claim](../internal/session/claims.go) is written into the milestone that calls under way already refer to.
So they are held against a point that the shard reached after they began.

**How it might be mended.** Hold a call only against what was known when it began: copy the point's index into the call, or have a claim that is borne out make a new milestone. One line that does the latter passes this test and H52's, and has had no other trial.

**What to do.** If only one gateway calls a shard lost, and no server has lost a disk, suspect this before signing the waiver that its `status` names. A waiver trusts every disk that it keeps.

**Test.** `TestAPointFromTheFutureHasNoSoundShardRefused`, which is expected to fail.
