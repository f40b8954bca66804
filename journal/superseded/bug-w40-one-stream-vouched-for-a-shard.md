# W40: a rogue's stream alone vouched for a shard that had gone back

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. Only two streams vouch, or the same leader's at a later position.

**How it showed.** A write was acknowledged by a rogue and an honest replica, while the third was cut off. The honest one's disk went back. The client that had made the write then read the old value, and no proof existed. There were two ways:

- The rogue had been the follower, and said that its disk had gone back too. It brought the next result itself, with its acknowledgement signed anew in its old stream.
- The rogue had led, and had signed the write far ahead in its stream. It went on from an earlier position, and stayed below the write's.

**Cause.** A client [asked the holders nothing](bug-w2-a-shard-that-went-back.md) about its highest point if a result shared either stream with it, since a stream that goes back shows a fork.
But nobody compares an acknowledgement, and a stream shows no fork until it reaches the same position again.

**Fix** (`internal/session/lookback.go`). The holders are asked unless both signers' streams are known to have the point, or the point's leader has signed later in the same stream than what the call began after.
A client that has restarted knows no position, so it goes by the first rule alone.

**Tests.** `TestAFollowersOldStreamHidesNoLoss` and `TestALeadersEarlierPositionHidesNoLoss`.

**Cost.** A client's first result after a change of leader may wait for one more round trip, and calls that are answered meanwhile are tried again. No format has changed.

**Attacked since.** Calls that outlast a loss got past it in two ways: [W73](bug-w73-an-older-call-replaced-a-point.md) and [W74](bug-w74-late-result-of-a-lost-branch.md).
