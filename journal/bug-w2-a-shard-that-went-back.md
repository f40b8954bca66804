# W2: a client accepted a shard that had gone back

> **Current.** A client remembers how far each shard has got, and refuses one that has less until a waiver or a proof says why.

**How it showed.** One replica was cut off. The other two went back to old disks, or one did and the other was wiped. The shard served again within seconds, and a gateway read "absent" for a key that it had just written.

**Cause.** The three disks are those of a run in which the later writes were never made, so no server can know. The clients could, but they remembered nothing.

**Fix.** For each shard a client keeps two milestones ([`highwater.go`](../internal/session/highwater.go)): the highest revision that it was told of, and the newest change that it has seen. Each names the two streams that signed it.

- A result as of a lower revision than one that came before the call began shows that the shard has gone back.
- Others' writes can lift the revision again first. But a disk can go back only across a restart, which opens a new stream. So when neither signer of a result signed the highest revision, the client
  first [asks for the log's hash](#asking-for-the-logs-hash), or else looks for that change in its key's history ([`lookback.go`](../internal/session/lookback.go)). Two firms sign that history's head, and hashes lead back from it, so no single server can make the change seem lost.
- From then on the client sends the shard nothing. A write that had left has an unknown outcome, and one that had not is refused. `status` counts the shard as `lost`, and prints the waiver.
- Only what came later excuses the loss: a newer waiver than the signers knew, or a proof against one of the two. No proof excuses the loss of what was confirmed.
- The milestones, and the refusal, are saved in the client's directory.

**Tests.** `TestBugClientAcceptsAShardThatWentBack`, `TestAShardThatWentBackIsRefusedUntilAWaiver`, `TestOthersWritesDoNotHideThatAShardWentBack`, `TestAProofExcusesOnlyWhatAForkCanUndo`,
`TestRestartsAreNotTakenForGoingBack` and `TestARestartedGatewayRefusesAShardThatWentBack`.

A client that refuses would hide a server's stale answer from the tests that look for one. So the client of the servers' other tests is `Credulous`, as are the simulator's steward and half of its other clients.
The simulator demands of the rest that they refuse no shard in the end. The firms sign a waiver for them only where two seats had failed.

**Cost.** One more file in a client's directory. After both signers of a shard have restarted, the first call waits for a read and for the key's versions. That takes a second at most, if two holders answer.
A fork stops the shard for a client that has met both branches, until the proof reaches it. If no proof comes, as when the rogue is evicted first, that takes a waiver.

**Two faults in the first form of this fix.**

- After two servers had restarted under 100 calls a second, the client never served the shard again. The look back was a call like any other. It waited behind those that the outage had piled up, which all waited for it,
  and it ran out of time before its turn came. It now goes first (`TestCallsThatPiledUpDoNotHoldUpTheLookback`).
- If no versions came within a second, the client went on. So a lost frame or a busy server hid the loss. It now asks again (`TestSlowVersionsDoNotHideThatAShardWentBack`, `TestALookbackEndsThoughItCannotReachTheChange`).

## Asking for the log's hash

**How it showed.** The look back rested on one key's history. So a client went on if it might not read the key, if the versions had expired or were over a thousand, or if it had learnt of the change only from a conflict or an absence.
And a crash forgot the last second's milestones.

**Fix.** Every acknowledgement names a committed point of the log, by its running hash. That covers every write before it, and names no key. The client keeps the highest, and asks the holders whether their log passes through it.
Two firms' word decides, either way. While one says no, the client waits for all three. Only if too few remember does it search the key's history, as before.

- A replica keeps a *print*, 8 bytes of the running hash, of every index for as long as `history` ([prints.go](../internal/storage/prints.go)). It makes them from [strides](descent.md), so one that installs a snapshot has them too.
- The point is in the follower's signature alone. So unless another holder has brought the result, the client [asks one to bear it out](bug-h52-forged-point-by-another-server.md), or a follower could have it refuse a sound shard.
- A proof against either signer excuses the point, even if the result is confirmed. The result's revision and its change still bind.
- A changed milestone is [synced with the receipt](bug-l16-confirm-forgets.md#after-a-crash), before the result is handed out.

**Tests.** `TestOthersWritesDoNotHideALossFromAClientThatMayNotRead`, `TestALossIsFoundWithNoHelpFromAKeysHistory`, `TestOneHoldersWordOnAPointDecidesNothing`, `TestAFollowerCannotHaveAClientRefuseASoundShard`,
`TestALossIsFoundThoughAFollowerBroughtTheLastResult`, `TestAReplicaKnowsThePointsThatItHasPassed` and `TestACrashForgetsNoHighWaterMark`.

**Cost.** Two more frames. On each replica one more hash and 8 bytes for each write, beside a version's 400. A client syncs some 300 bytes more for each shard that has moved on, and its `high-water` file has changed.

## A rogue that keeps its stream

**How it showed.** Two disks went back behind a confirmed write. The third replica was a rogue, which went back too and signed on in the same stream. The client took that stream's word, and read the old value.

**Fix.** If its last result is confirmed, the client asks the holders whenever even one signer is new to it. If that result is not confirmed, the client still has the receipt, which proves the fork.

**Tests.** `TestALossIsFoundThoughARogueKeepsItsStream` and `TestOneNewSignerHoldsUpNoCallForLong`.

**Cost.** A client that has left a shard alone for some seconds pays two more round trips when it first meets a follower's stream. It waits for a second if fewer than two holders answer.

## What it cannot tell

- A client that has seen nothing that was lost is served, as is a new one, or one with no directory that has restarted. Nothing in its reach differs from a true run.
- In four cases the point settles nothing. The client then has only the key's history, with the limits above. Each test is expected to fail.

| Case | Why it is left | Test |
|---|---|---|
| The prints have expired, after `history` | To refuse would have every client that was away for a month ask for a waiver. To keep prints for ever would add 126 GB a year to a server that takes 500 writes a second | `TestALossIsFoundByAClientThatWasAwayForLongerThanHistory` |
| Two holders have been refilled since, or are new to their seats | Only one remembers, and on its word a rogue could stop a sound shard. A refill would have to fetch and check 32 bytes for every write of a month | `TestALossIsFoundAfterTwoRefills` |
| A signer has been exposed | A fork may have undone the point, although the result is confirmed. To tell that from a loss, every witness would have to confirm the point too | `TestALossIsFoundAfterASignerIsExposed` |
| Its follower brought the last result, and no other holder was heard before the loss or the client's restart | The point is one firm's word. The leader would have to sign it in every reply | `TestALossIsFoundByAClientThatReachedOnlyOneFollower` |

- If a rogue has gone back too, and the other two holders do not answer within a second, the client goes on (`TestALossIsFoundByAClientThatReachesOnlyTheRogue`, which is expected to fail).
  To wait would stop every client that reaches only the leader, after any follower's restart.
