# What is committed only grows

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd.

## The problem

Five arguments about acknowledgements and terms had each tried to show that a snapshot cannot undo a confirmed write ([snapshots-after-forks.md](snapshots-after-forks.md)). All were wrong: L11, L12, L14 and L15 are the last four ways round them.
So a replica now checks the thing itself.

## The rules

1. **A replica installs a snapshot only once it has followed the log's running hash back from the offer to its own commit** (`internal/server/descent.go`). It gives up a committed entry only in a new stream, for a leader that it
   has voted for or while it is below its floor. And that needs an excuse: both hold a proof against the third seat, or the replica has yet to commit the enactment of a waiver, and [something more explains the difference](bug-l18-waiver-elects-a-fork.md).
2. Once there is an excuse, a leader that cannot supply the hashes counts as differing. So a waiver is always a way out, though it may have to replace one of the two.
3. **A join grant names an *anchor*: its issuer's commit, by hash.** Until the newcomer has committed that, it takes no append or snapshot that misses it, and signs no move. It cuts off an uncommitted tail that has gone past it another way. A proof voids that seat's anchor. A waiver voids all, and those that are granted under it bind until their issuer gives its log up.
4. **A reply that may be older than a peer's present stream is confirmed only once that stream is seen to have committed it** (`internal/witness/agreement.go`).
5. A grant also names its issuer's root. An empty replica fetches the hashes back to the lower of the two, since it may come to lead. For an issuer that is empty itself, it goes only as far as the leader has them.

The hashes come in *strides*: the running hash at one root, and the digests of the 128 entries up to the next. Each is checked as it comes, so either peer may supply it. They are stored as they come, so a walk takes no memory and outlasts
a restart. A replica drops a stride once its replays of both peers have passed it.

## Why a confirmed write stays

Both honest replicas have committed it. Until one gives way, each one's committed log only grows. Say that X gives way to Y. Y then leads and holds the proof, so it hears the rogue no more, and from there on the shard is plain Raft from Y's log.

Say instead that X loses its disk. If Y had confirmed the write before it granted X's new stream, its anchor covers the write. If it confirms later, rule 4 has it wait until the new stream has committed the write.
Either way X reaches its floor only through that write, and below its floor it cannot lead, and unseats nobody.

**Not covered.** A second lost disk before X has reached its floor: the shard then waits for a waiver.

## What we did not do

| Option | Why not |
|---|---|
| Follow the chain of versions | Versions are ten times as large, they expire, and they leave out conflicts and marks, which can be confirmed too |
| Always wait for both peers' commits before confirming | A rogue that only withholds its feed from one witness would hold up every receipt. A reply that was logged after its server had heard of a stream cannot have been confirmed by an earlier one |
| Trust a rogue's own snapshots, now that honest replicas check theirs | To install is a local event. So a witness still doubts the replies before one |

## What it costs

- One more hash of 64 bytes for each entry in each replay, and each replica hashes its own entries once more.
- A row of 4 KiB for every 128 entries, kept for about half a minute. While a peer is away or empty that is 32 bytes a write, until its seat moves.
- A snapshot takes one more round trip for every 32,768 entries that it skips, beside the fetching of its records.
- After a replica restarts, `Confirm` waits until the others have seen it catch up.
- The running hash, join grants and checkpoints have changed, and there are two new frames.
