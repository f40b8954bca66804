# K13: censor leaves no evidence

> **Current.** No fix is possible. It is a limit in the threat model.

**Found by** the project's own record, and kept open by a model-run review of its limits at 13fd760d.

**How it shows.** A leader that ignores a client is replaced, but leaves no evidence.

**Cause.** Take two runs. In one a rogue leader drops a client's calls or replies, and answers every challenge. In the other an honest leader's connections lose those same frames, or it sheds the calls under load.
Every other member sees the same bytes in both. The honest one must never be convicted, and must clear itself by answering, so the same holds for the rogue.

**The mend that was proposed** has a challenge carry the write, and the acknowledgement promise an index by which it is ordered. But the followers replace such a leader within seconds, before a challenge is overdue.
An honest leader that has been stopped can promise nothing, so "that epoch has ended" must be an answer, and the rogue gives it too. The lab's `censor` would also keep the promise, as it orders each call, and withholds only the receipt.
All that the challenge could gain is that the call is served, which replacing the leader already brings about. It was not built.

**Test.** `TestALeaderThatIgnoresClientsLooksLikeOneWhoseRepliesAreLost` plays both runs, with the rogue `withhold`. Every frame that anybody gets is the same, to the byte and the instant.
That holds for any protocol, since the rogue is the honest program behind a filter.
