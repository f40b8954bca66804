# H32: the log of a stopped shard grew without bound

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Fixed where two replicas are up on their own disks. Where none but the server itself is, honest clients now soon stop adding to the log, but it is still not truncated.

**How it showed.** A shard waited, for a server that was down. Its other replicas logged every call that they refused, and their own requests to join, and dropped none of it. In the end that fills the disk, which stops the server's other shards too.

**Cause.** The fix of [H4](bug-h4-server-back-after-grace.md). The server that is away can resume only from a checkpoint that a holder has certified, and a holder that had not joined certified none. So all since the last one was kept.

**Fix.** A holder that has not joined is distrusted because it may have been set down on a side branch. That is not so of one that had joined before its restart, and has replayed every entry since.
It follows the very branch that it would follow had it never restarted. Such a witness now certifies and releases (`internal/witness/certify.go`), but only once the third replica has been out of reach for `grace`.

So nothing changes while honest servers reach each other within `grace`, which the promises about forks suppose. Beyond that, a witness that has joined does the same already. The witness may be on an old disk without knowing it.
So it keeps its verified log, by which such a fork is proven: at first it did not, which was [L57](bug-l57-fork-certified-while-waiting.md). The model has always let such a witness certify (`signedBeforeRestart`), and at any time.

**Clients stop calling.** Each client used to send a stopped shard up to 20 calls a second, for as long as it had callers. It now keeps them back (`internal/session/stopped.go`), and asks for statuses, which nobody logs.
It does so only while it has itself had no receipt for half a minute, and every holder that it hears says that the shard has waited as long, for a server or a waiver. It goes on asking those that it does not hear.
So a rogue's word counts only with a client that reaches nobody else, and the rogue could refuse that one by a correct run anyway.

**Still open.** A client that starts afresh has a few calls logged, and a rogue's can have any number. If both other replicas are down, or the one that is up has lost its disk, no holder can vouch for a checkpoint. Three ways were weighed, and none was built.

- *Resume from the outside witnesses' releases.* A rogue can have a side branch released a day ahead. After a power cut both honest replicas would skip to it, and a write could be undone with no proof.
- *Refuse calls without logging them.* A call that gets no signed refusal is challenged, and must then be logged.
- *Let a witness skip to a checkpoint whose state equals one that it has verified.* That is safe, but needs a hole in the log, and the state does change: by grants, amendments and a leader's tail.

In a scripted union the log grows by about 5 kB a minute, with a client that goes on calling. `status` names the shard after half a minute, with its remedy.

**Tests.** `TestLogOfAStoppedShardStaysFlat` and `TestWitnessThatWaitsSignsOnlyAfterGraceAndOnItsOwnDisk`. `TestClientAddsNothingToTheLogOfALoneReplica` and `TestOneHoldersWordKeepsNoCallBack`.
`TestLogOfALoneReplicaStaysFlat`, whose client goes on calling, is marked as expected to fail.
The simulator's seed 1478 was blamed on this bug, but was [a mistake in its check](replaced-tests.md#the-check-of-truncation-counted-an-old-log).

**Cost.** A stopped shard still keeps about two days' log, and a witness that waits keeps all its verified log. A witness that restarts waits for `grace` anew.
A client with calls for such a shard asks each holder for its status five times a second, and so notices up to 200 ms later that the shard serves again.

**Attacked since.** On real processes a Go client reached only a holder that was cut off, and kept its calls back. It was served 2 s after that holder's successor came in reach.
That rests on [H145](bug-h145-a-witness-that-puts-a-client-off.md), since a client that keeps its calls back asks only the holders on its own account.
