# No invented state frames a server

> **Current.** It closes [A1542](bugs/bug-a1542-states-that-no-ledger-gives.md).

## The problem

Two colluders can get a receipt for any state root, and an honest server then fills from it. The verifier reads the trie and each record's chain of versions.
The server answers from indexes and a cache, which matched those only in states that some ledger gives. Over a dozen such states were mended one by one, and searches kept finding more.

## The options

| Option | Result |
|---|---|
| A copy that has filled makes no claims | Built earlier. After two replaced disks a shard has no listings or watches |
| Refuse a state that does not hang together | Not built. It restates every rule, and a gap in it frames just the same |
| Drop both indexes at each fill, and rebuild them before any answer | Not built. Even a fill of one key would stop listings for a pass over the whole shard |
| Keep the match by induction, and rebuild only as deep as a reader asks | Chosen |

## The argument

It names no bad state, and no rule of the reference.

1. **Checkpoints.** The machine restarts from the bytes that it has stored (`reference/machine.go`). So a vouch equals a replay from any checkpoint.
2. **Entries.** All edits of records pass one place, and must equal the changes that the indexes get (`reference/edits.go`). Each change must also lie above its key's record and all that was settled. Otherwise claims are declined up to there.
3. **Fills.** One revision, `fetchedClock`, lies above all that a copy has fetched. At or below it, a row counts only with the mark of the present *tracing*: a pass over the trie that follows each record's chain of hashes (`internal/store/tracing.go`). Each fill and each fetched version ends that tracing. Rows there end in the version's hash, so none displaces another. At a missing link the copy declines.
4. **Direct reads** take their evictions and earlier records from the list of step 2 (`internal/store/current.go`).

One thing outlasts a fill: unmarked rows by key still say which keys a listing must look up in the trie. A record arrives only with such a row, and that row never expires (`internal/store/index.go`). So a listing needs no tracing, unless it goes over 64 versions back.

This replaced the vetting of rows, and the checks for a displaced row, for a version above the clock and for a fill that was given up. Those last three had made a copy refuse its whole past. It now serves it.
Rows of older disks, and those written before the switch to rules 5, have no hash. One that was displaced is a missing link. The rest are found by their place, and marked like any other.

## What it costs

The first old watch after a fill or a restart waits for a pass over the shard's trie, and so does each that goes further back. Other members answer meanwhile. That was not timed on a large shard.
A first trial of the checks at each checkpoint and entry made `BenchmarkRun` 5 to 30% slower, on noisy cores.
Each fetched version takes 32 more bytes, and a traced one has its two rows written again. A version that the copy has run saves one read.

## Each part is needed

Each was taken out in turn, with the tests of `internal/store` at their default sizes.

| Without | One test that fails |
|---|---|
| The restart at checkpoints | `TestNoStateThatIsAimedAtOneDefenceFramesAServer` |
| The check of changes against edits | `TestARecordThatIsQueuedAsAMemoFramesNobody` |
| Marks, or declining at a missing link, or waiting for the tracing | `TestOldVersionsThatDoNotHangTogetherFrameNobody` |
| A new tracing after a fill, or after a fetched version | `TestNoIndexOutlastsTheNextFill` |
| The hash in a row | `TestNoStateThatIsAimedAtOneDefenceFramesAServer` |
| Marks on versions that are run later | The same |
| Keeping a record's row | `TestARecordThatIsSaidToBeReplacedFramesNobody` |
| Evictions from the edits | `TestALockThatOutlivesItsTransactionFramesNobody` |
| Earlier records from the edits | `TestALockThatAWriteIgnoresFramesNobody` |

With all of them in, no search convicted the server or failed its store:

| Search | Tries |
|---|--:|
| `TestNoStateFramesOrFailsTheServerThatFillsFromIt` | 1,500 |
| `TestNoTangleOfVersionsFramesTheServerThatFillsFromIt` | 1,000 |
| `TestNoFalseStateFramesAServerAmidAmendments` and `TestNoFalseStateFramesAServerThatIsNearlyUpToDate`, with `-upheavals 1000` | 2,000 |
| `TestNoStateThatIsAimedAtOneDefenceFramesAServer`, with `-aimed 100` | 500 |

Another 18,500 tries passed earlier, and are not counted: those under rules 5 may have stopped at the false root, which then lay before the end of the ledger. The tests now check for that.

The argument is not machine-checked. A new short cut for a claim or an answer must fit one of its steps.
