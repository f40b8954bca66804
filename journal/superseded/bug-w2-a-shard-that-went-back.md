# W2: a client accepted a shard that had gone back

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: A client accepts a result only once its log is known to pass through what the client was shown before, or a waiver or a proof says why not.

**How it showed.** Found by the review of fc58454. One replica was cut off. The other two went back to old disks, or one did and the other was wiped. The shard served again within seconds, and a gateway read "absent" for a key that it had just written.

**Cause.** The three disks are those of a run in which the later writes were never made, so no server can know. The clients could, but they remembered nothing.

## The fix

1. **Every result names its log**, by an index and a *print*: 16 bytes of the running hash there (`replica/prints.go`). That covers every write before it, and names no key. Both signatures cover it.
2. **A client keeps two such points for each shard** (`internal/session/highwater.go`): the highest, and the highest that is confirmed. A later waiver excuses both. A proof against a signer excuses only the first.
   They are saved in its directory, and the first is [synced with the receipt](bug-l16-confirm-forgets.md#after-a-crash).
3. A result with a lower index than the client knew when the call began shows that the shard has gone back.
4. Others' writes can lift the index again. But a disk goes back only across a restart, which opens a new stream. So if a signer's stream is not known to have the confirmed point, or the highest ([unless that one's leader has gone on](bug-w40-one-stream-vouched-for-a-shard.md)),
   **the result waits, and the holders are asked** (`internal/session/lookback.go`). Two firms' word decides, either way. Silence decides nothing, and neither does "I do not know".
5. **Honest holders always come to know.** Prints are kept for good. Each row of 128 names the row before by its hash, and the replicated state names the last. So a refilled or new replica
   fetches them (`internal/server/prints.go`) from either peer, and a rogue can alter none. No healthy seat moves until it has them.
6. A client that hears too few holders has each ask the other two, which sign their answers (`internal/server/points.go`). So whoever can bring it results can bring it those.

A client sends a shard that has gone back nothing more. A write that had left has an unknown outcome, and one that had not is refused. `status` counts the shard as `lost`, and prints the waiver.

One rogue stops no call by this. The two honest holders agree, and the result that waits is then accepted, whatever stream would sign a retry.
A witness that confirms a reply by its key's history also compares its print, and confirms nothing without that, or a rogue could have a point of a lost branch confirmed.

## What the earlier fixes missed

The first searched a key's history for the newest change that the client had seen. The second asked about the point in the follower's acknowledgement, and fell back on that search. Both went on when nothing could be shown.

| The client missed the loss if | Now | Test |
|---|---|---|
| It had been away for longer than `history`, so the prints had expired | 5 | `TestALossIsFoundByAClientThatWasAwayForLongerThanHistory` |
| Two holders had been refilled, and never knew the point | 5 | `TestALossIsFoundAfterTwoRefills`, `TestARogueCannotKeepARefilledReplicaFromKnowingAPoint` |
| A signer had been exposed. The point was not a part of what is confirmed | 1, 2 | `TestALossIsFoundAfterASignerIsExposed`, `TestAnUnconfirmedResultHidesNoLossOfAConfirmedOne` |
| Only the follower had brought the result, so the point was one firm's word | 1 | `TestALossIsFoundByAClientThatReachedOnlyOneFollower` |
| It reached only a rogue that had gone back too, and kept its stream | 4, 6 | `TestALossIsFoundByAClientThatReachesOnlyTheRogue`, `TestARogueThatAloneIsReachedCannotSpeakForTheOthers` |

**More tests.** `TestBugClientAcceptsAShardThatWentBack`, `TestAShardThatWentBackIsRefusedUntilAWaiver`, `TestOthersWritesDoNotHideThatAShardWentBack`, `TestAProofExcusesOnlyWhatAForkCanUndo`, `TestHoldersThatDoNotKnowHideNoLoss` and
`TestARestartedGatewayRefusesAShardThatWentBack`. That no sound shard is refused: `TestRestartsAreNotTakenForGoingBack`, `TestOneHoldersWordOnAPointDecidesNothing`, `TestAClientThatReachesOneHolderIsServedAfterRestarts` and `TestEverNewStreamsStopNoCall`.

A client that refuses would hide a server's stale answer from the tests that look for one. So the client of the servers' other tests is `Credulous`, as are the simulator's steward and half of its other clients.
The simulator demands of the rest that they refuse no shard in the end. The firms sign a waiver for them only where two seats had failed.

**Attacked since.** That found [W40](bug-w40-one-stream-vouched-for-a-shard.md), [W41](bug-w41-a-result-put-before-a-waiver.md), [H83](bug-h83-one-row-spoils-an-answer.md), [H84](bug-h84-asks-that-are-passed-on.md) and [H116](bug-h116-silence-cost-a-true-receipt.md).
A replica that has left a fork's lost branch did not vouch for it (`TestNoPrintOfALostBranchIsKept`).

## Cost

- **Each replica keeps 16 bytes for every entry, for ever**, and a refill fetches them. At 500 writes a second that is 250 GB a year on a server, about half of what a month of their versions takes.
  A list of terms would be far smaller, but a rogue can go back within one.
- A result is 17 bytes longer, and a checkpoint 32. The reply, the table and the `high-water` file have changed, and there are five frames for this.
- The first result from a stream that a client has not met waits for one more round trip. It waits for 300 ms more if the client reaches only one holder, and for the prints if two holders are new.
- If all three replicas lose old prints, as when each is replaced before the last has fetched them, a client whose point is among those waits for good. Its calls say so. A waiver ends that, and so does deleting its `high-water` file.
- A fork stops the shard for a client that has met both branches, until the proof reaches it. If no proof comes, as when the rogue is evicted first, that takes a waiver.

## What it cannot tell

A client that has seen nothing that was lost is served, as is a new one, or one with no directory that has restarted. Nothing in its reach differs from a true run ([P16](bug-p16-two-old-disks.md)).
