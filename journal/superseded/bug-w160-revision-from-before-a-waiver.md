# W160: after a waiver, a conditional write replaced a value that its caller had never read

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed for the client that showed the revision. [W170 to W172](bug-w170-revisions-that-repeat.md) are what is left. Found by a tester of the clients, on real processes.

**How it showed.** A caller read a balance at revision 22. Two disks were lost, and the firms signed a waiver. Another firm wrote the key until it was at revision 22 again, and had that confirmed.
The first caller's write with `If-Match: "22"` replaced it, and was confirmed too.

**Cause.** A revision is an index of the Raft log, which goes on from the end of the copy that is left. A condition names nothing else.

**Fix.** When a waiver excuses the highest point that a client was shown, all of the shard's revisions up to there are *reusable* (`internal/session/reuse.go`). That span is saved with the high-water marks.
The client sends no condition on one, and ends the call with `ErrReadAgain`, until a caller has read the key and found it at that revision. Only an answer with the value counts ([W173](bug-w173-reads-that-show-no-value.md)).
A write that is sent before the client knows of a waiver which the shard has applied is expired by its number, and is not sent again.

**Tests.** `TestRevisionFromBeforeAWaiverMustBeReadAgain`, by both doors and across a restart, and the randomized `TestNoSwapReplacesAnUnseenValueAcrossWaivers`.

**Cost.** Until a waiver, a proof or a result that is given up, none but a few bytes for each shard in `high-water`, whose version is now 4. After that:

- A condition in the span needs a read through the same client first, even if nothing was lost. The span never shrinks, and a restart forgets the reads.
- The client remembers at least the last 131,072 such reads, and at most twice as many. One that is forgotten must be made again.
- A conditional write that is under way at that moment ends as unknown, and an import may have to be run again.
- A client that may write a key but not read it cannot use a condition in the span.

**Attacked** by a tester of the clients, on real processes. After a waiver or a restore, 25 keys came back to the revision that a caller held, and each got another kind of call before the stale write, or none.
Thirteen of those got round the first fix: see [W173 and W174](bug-w173-reads-that-show-no-value.md). None does now, also if the gateway is killed before the waiver or after it.
Six callers then read and swapped through two gateways, while servers crashed, paused, lost a disk or gave up seats, and a gateway restarted. In four runs, two of them after a restore, 37,503 swaps applied.
None was lost, applied twice, or applied though refused, and the guard was not seen to refuse one that followed its own read. With no restore it refused no old `ETag` either, nor after an eviction, nor after a gateway was down for longer than retention.
Not tried: the Go client by itself, and more reads than the client remembers.
