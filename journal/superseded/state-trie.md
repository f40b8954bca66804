# The state trie, its storage, and snapshots

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Partly superseded by [verify-then-act.md](verify-then-act.md): an offer is now replayed before any record is fetched, so a rogue has no way to offer the snapshot under "Limits". The trie, its storage and the fetch stand.

## The problem

A witness must compare a root with its own, and a verifier must replay from a root with a few exhibits. Any root of
the last hour may be asked for. Three replays (the replica's and its two witnesses') read the same shard on one
server, a few roots apart. And a replica that falls behind needs a snapshot from a sender that does not stand still.

## The trie

16-ary over hashed keys; a subtree of at most 16 records is one leaf. `trie/node.go` defines the format.

Each child reference carries the number of records below it, under the hash. Without counts, a deletion would have to
open all siblings to learn whether its branch has become a leaf. With them it opens siblings only when it has. They
also make the shape a local check: a branch counts more than 16, and a child holds what its parent says.

There is no path compression. Keys ground to share a prefix make a chain of one-child branches, and the longest chain
possible, which nobody can afford to grind, opens in under 4 KiB (`TestGroundKeysOpenSmall`). That was not worth a
third kind of node in the verifier.

The recorder is the verifier's own `State` with a store behind its misses. So exhibits are sufficient and minimal by
construction, and there is no second walk to keep in step with the first.

## Storing it

Nodes are stored by *place*, a counter, and not by hash. By hash, every write would be a random insert, and old roots
would need reference counts. By place, writes append, and each root lists the places that it made stale. The price is
that equal subtrees may be stored twice, and that a root hash can have two copies (put, then delete). The latest
copy wins.

A value is stored under the Raft index of its write when it enters the log, and never moves. Each root lists the
revisions that it made garbage.

Measured at commit 6136573 on a 32-core AMD EPYC virtual machine, 128 GiB, one virtual disk, with other work running;
`go test ./internal/storage -run - -bench 'State|Snapshot' -benchtime 2s`:

| | 2,000 keys | 1,000,000 keys |
|---|---|---|
| Get, 256 MiB cache | 0.22 µs | 3.4 µs |
| Get, 1 MiB cache | 0.38 µs | 40 µs |
| one root of 128 writes: three Advances, Keep, Release, Sweep, Commit | 0.89 ms | 4.1 ms |
| bytes of nodes, lists and deletions logged per write | 575 | 1,990 |

At a million keys the trie logs twice as many bytes as a 1 KiB value does, because 128 random writes share few
branches. [trie-shape.md](../trie-shape.md) measures other shapes, and roots further apart.

## Snapshots

The receiver pulls. The first idea was to store the sender's nodes as they come, and to link to its own subtrees where
hashes agree. We dropped it on paper: a half-fetched trie has holes, so turning to a newer root needs a record of which
subtrees are whole, and the install needs a search for staged nodes that ended up unused.

Instead the receiver starts a *staged* trie as its own latest root, compares it with the sender's from the top, and
applies the differences as ordinary changes. The staged trie is always whole and well formed, whatever the sender
does. A newer root is just another comparison, and the end is two equal hashes.

- Staged nodes take one reserved range of places, and staged values lie above the last slot that the log has used or
  else wait aside. So abandoning a fetch is three range deletions.
- As the staged trie is whole after every batch, one row with its root lets a fetch go on after a restart. It is abandoned
  if the replica reaches a root by its log, or if no offer comes in ten minutes.
- If the replica keeps a root meanwhile, the staged trie copies the nodes that this made stale, and goes on.
- A value that the sender has swept is skipped, and reported only at the end. Stopping at the first would let a few
  hot keys block all progress. The last attempt still has to finish before the sender's next sweep reaches its root,
  so a server must sweep some way behind.

200,000 values of 1 KiB reach an empty disk in 69 round trips and 6.2 s, with sender and receiver on one goroutine
(same command).

## Starting again

A server that gives up a seat, or rebuilds a replica, resets the shard to the empty root at index 0. Its values go at once.
Its old roots must stay, for the full form of the segments that read them, while the same indexes come round again. So
roots and their garbage go by an *ordinal*, the index plus an offset that a reset raises. The last old root has no list of
stale nodes, since all are; once released it is taken down from the top, a thousand branches at a time.

## Limits

- A rogue's snapshot may give a new key the revision of an old key that it also keeps. Seeing that would take an index
  by revision. Installing it overwrites that one value, in that shard only, and a later honest snapshot does not bring
  it back; the value's digest shows the damage. Nothing is harmed before the install.

## Checks

`TestStateAgainstModel` interleaves writes, witnesses, releases, sweeps, fetches and crashes on both disks, and ends by
demanding that the disk holds the live keys and no others. It passed 6,000 runs with `-rapid.steps 80`. As it found
nothing, we broke the code by hand in eight places (no copying of stale nodes, no cleanup after a crash, no pruning of
unkept roots, and so on); the package's tests caught all eight.
