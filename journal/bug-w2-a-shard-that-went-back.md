# W2: a client accepted a shard that had gone back

> **Current.** A client remembers how far each shard has got, and refuses one that has less until a waiver or a proof says why.

**How it showed.** One replica was cut off. The other two went back to old disks, or one did and the other was wiped. The shard served again within seconds, and a gateway read "absent" for a key that it had just written.

**Cause.** The three disks are those of a run in which the later writes were never made, so no server can know. The clients could, but they remembered nothing.

**Fix.** For each shard a client keeps two milestones ([`highwater.go`](../internal/session/highwater.go)): the highest revision that it was told of, and the newest change that it has seen. Each names the two streams that signed it.

- A result as of a lower revision than one that came before the call began shows that the shard has gone back.
- Others' writes can lift the revision again first. But a disk can go back only across a restart, which opens a new stream. So when neither signer of a result signed the highest revision, the client
  first looks for that change in its key's history ([`lookback.go`](../internal/session/lookback.go)). Two firms sign that history's head, and hashes lead back from it, so no single server can make the change seem lost.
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

**What it cannot tell.**

- A client that has seen nothing that was lost is served, as is a new one. Nothing in its reach differs from a true run.
- A crash forgets up to the last second, and a client with no directory forgets all.
- If the revision has been lifted, the client relies on one key's history. It goes on if it may not read any key that it wrote (`TestOthersWritesDoNotHideALossFromAClientThatMayNotRead`, which is expected to fail), or if that key was written again and two holders say that the versions since have expired, or over a thousand do not lead back to it within a second.
  A change that it learnt of only from a conflict, or from finding a key absent, is not one that it looks for.
