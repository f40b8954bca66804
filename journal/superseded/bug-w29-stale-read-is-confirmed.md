# W29: a stale read could be confirmed

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed. A move names how far its leaver had come, and clients hold results against that.

**How it showed.** Seed 6386 of the simulator, at f9012a0. An honest leader was cut off with a client and one process of a rogue. On the other side its seat moved, and writes were confirmed.
It went on answering reads, which the rogue acknowledged. When the partition healed the fork was proven, and those reads were confirmed, though they missed the confirmed writes.
So it went, with no proof at all, if the rogue led and the honest follower was replaced, or if a waiver replaced either.

**The cause.** A witness shows that a result was true at its index, and not that the index was recent. Without a move that is enough: a confirmed write is on both honest replicas,
and one of them signs every read. A leaver that has not heard of its move lacks such writes.

## The rule

It is for every result that changed nothing: a read, a failed swap, a delete of nothing, and the heads on which a history, a listing or an export rests. A write that changed its key has its own place in the log.

1. A certified move has a *cut*: a stream's number and a position. Each stayer demands one at or beyond the leaver's last signature that it had verified when it committed the mark, unless the other has [only reached an earlier stream](bug-w36-a-cut-from-a-lost-stream.md). It signs none for which it has not seen the leaver's signature (`internal/server/moving.go`).
2. A witness says under which roster it confirms. A client takes that only once it knows the roster.
3. The client keeps, for both signers of a result, a place in its log that comes after the request. If either has lost its seat since it opened that stream, and the place is beyond that move's cut, no confirmation counts (`internal/session/recent.go`). A waiver has no cut, so every place is beyond it.
4. Such a result is still confirmed if a later call of the client's finds its key unchanged, and is itself confirmed. The client makes that call if its callers do not (`internal/session/sequels.go`). Otherwise it is given up.
5. None of that is needed once the third replica has confirmed the result under a roster that has both signers.

**Why no stale result passes.** One signer is honest. While it has its seat, nothing is confirmed that it lacks. The first write that it can lack is confirmed after its successor has joined, by the grant of an honest stayer that knows of the move.
That stayer signed the cut earlier, and the leaver had reached the cut earlier still. So a request within the cut was made before any such write was confirmed.
One of the two witnesses is honest too. It either knows of the move, or has confirmed the result before the successor could join.

**Why no true result is given up in a move.** With no rogue, the other signer verified the leaver's message before it acted on it, and hears the leaver no more once it has committed the move. So the cut covers it.
A leader logs its reply later than that, so its place is that of the message which the follower answered. Only the leader's own parcel shows that, and for a relayed reply the reply's own position is used.

| Case | Why it holds |
|---|---|
| A stayer restarts | What it has verified is on its disk. It may sign again with a later cut. Members may then hold different cuts for one move, and each is sound, so the cut is no part of what makes two moves rivals |
| A stayer loses its disk | It joins again by the leaver's grant, which is later than all that the two signed. It [signs nothing](bug-l27-a-forgotten-move.md) while it may have forgotten the move |
| Several moves in a row | The cuts are in the charter, so no witness need remember one. A stream's number says in which stay it was opened, and so which move ended that |
| A leaver approves late | The approver signs the stayers' cut, and cannot choose another |
| A waiver keeps both signers | Nothing is confirmed without them |

## What was weighed

| Idea | Why not |
|---|---|
| Give up the reads that a guilty server has countersigned | The confirmations can come before the proof. And a rogue that restarts in place of forking leaves no proof |
| After a move, confirm a read of the old roster only if its key has not changed since | Every move under load would cost true receipts, with no rogue at all |
| The stayers keep the cut, and judge by it | It is lost with a disk, or with the next move. And a witness that looks a reply up does not know who signed it |
| The approver sets the cut | The leaver could be asked long after the arbiter |
| For rule 4, a witness says that the key is unchanged | That witness may itself have been replaced unawares |

## Cost

A move has a few more bytes, and may take one more round trip. A verdict has the roster's number once a shard has moved, and a receipt on the shelf has its signers.
A client that has not heard of a move confirms its reads a round later. These true results are now given up if another client has changed their key, or for heads any key of the shard:

- Those of a signer that a waiver has unseated, unless the third replica had confirmed them, or [could have](bug-h256-reads-of-a-waived-signer.md). They are mostly those that it gave while the third was away.
- A leaver's last replies, if they were relayed and no stayer verified them.
- Those that a rogue stayer leaves out of the cut, or beside which a rogue leaver has put a false acknowledgement.

## What is left

After a waiver the client must know the moves before that ([W35](bug-w35-a-waiver-without-the-move.md)), and an honest holder must stay. If neither does, those two and the rogue can confirm anything to a client that has not heard of the waiver either. The rule now covers a client's earlier runs too ([W76](bug-w76-stale-read-of-an-earlier-run.md)).

Other attacks were followed through the code, and not run. A rogue stayer's tiny cut, or a second certificate with another, confirms nothing more, as a lower cut covers less.
A follower cannot lower a leader's place, which takes an acknowledgement only for a round that came after the request. A shelved receipt keeps its signers and loses its sequel, so it needs a new one. A listing, an export and a history rest on heads, which the tests cover.

**Tests.** `TestReadFromALeaderThatWasReplacedIsNotConfirmedIfStale`, `TestNoResultOfAReplicaThatWasUnseatedIsConfirmedIfStale`, `TestReadThatAReplacedFollowerHasSignedIsNotConfirmedIfStale`,
`TestClientThatHasNotHeardOfAMoveTakesNoConfirmationFromAfterIt`, `TestStaleReadIsNotBorneOutByAKeyThatIsAbsentAgain`, `TestStayerSignsNoCutThatTheLeaverHasNotSigned`, and for true results
`TestLastReadsOfALeaverAreConfirmedThoughOnlyOneStayerSawThem` and `TestReceiptsOfADeadSignerAreNotTakenForLaterWrites`. The simulator now also demands that no confirmed result has a lower index than a write of its key that was confirmed before the call.
