# W18: an import succeeded, and a fork undid part of it

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: An import's bookmark moves only once the writes before it are confirmed.

**How it showed.** A leader forked, and an import's writes went to the branch that was given up. The import reported success. If its bookmark was in another shard, a second run said "imported already", and wrote nothing.

**Cause.** A fork can undo any write that is not confirmed, and an import asked for no confirmation. To ask for each write's would allow only some thirty a second.

**Fix.** `GET /v1/settled` waits until every result that the gateway has given is confirmed or given up. It names the gateway's run, and counts those given up. An import asks before it begins and after each batch,
and goes on only if the answers are equal. Otherwise it fails, and the next run starts from the last batch that was confirmed.

The first fix voided the bookmark after any proof of guilt. That left the success of an import that ended before the proof came, and a fork that is never proven.

**Test.** `TestImportDoesNotSucceedWithWritesThatAForkUndoes`, with a real fork.

**Cost.** One more path at the gateway. An import waits two or three seconds for each batch of 16,384 records and histories, and waits while any replica is down. It must be run again if its gateway restarts, or gives up any caller's receipt.

**Attacked since.** A fork could undo the first bookmark: [W48](bug-w48-first-bookmark-undone.md).
