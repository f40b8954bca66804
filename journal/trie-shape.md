# The trie's shape, and how often to take roots

> **Partly superseded** by [third-design.md](third-design.md): the shape stands, and [checkpoints](reference-checkpoints.md) come by another rule.

## The problem

Every root rewrites the path to each key that changed. At a million keys that logged twice as many bytes as the 1 KiB
value did ([state-trie.md](superseded/state-trie.md)). Narrower nodes would make a path lighter but longer. Roots further apart would
share more of it, but a checkpoint holds the writes since the last root, and each replay applies them again.

## The shape

af8cf83 makes fanout and leaf size two constants of `trie/node.go`, and sets both to 4. The other rows are that commit with
other constants.

    go test ./internal/storage -run - -bench Shape -benchtime 100x

That overwrites random keys, 128 to a root, with all nodes cached. Time is for computing, storing and deleting nodes, without
the sync. Exhibits are those of 768 random keys, the most that a segment may touch. One run each, six at a time, on a 32-core
AMD EPYC virtual machine that was very busy with other work: the bytes are exact, and the times good to perhaps a third.

Each cell is for shards of 2,000 / 8,000 / 500,000 / 2,000,000 keys. The last is the intended size.

| Fanout, leaf | Bytes logged a write | µs a write | Nodes a lookup | Exhibits, KiB |
|---|---|---|---|---|
| **16, 16** | 541 / 702 / 1,764 / 1,944 | 8 / 13 / 26 / 43 | 3 / 4 / 5 / 6 | 138 / 249 / 948 / 998 |
| 16, 4 | 395 / 691 / 1,534 / 1,932 | 13 / 15 / 49 / 51 | 4 / 4 / 6 / 6 | 116 / 241 / 748 / 985 |
| 16, 64 | 544 / 1,826 / 1,768 / 3,379 | 8 / 11 / 31 / 34 | 3 / 3 / 5 / 5 | 138 / 528 / 952 / 2,150 |
| 4, 4 | 404 / 577 / 1,083 / 1,294 | 12 / 19 / 54 / 84 | 6 / 7 / 10 / 11 | 124 / 230 / 541 / 644 |
| 4, 16 | 561 / 806 / 1,340 / 1,545 | 9 / 14 / 40 / 52 | 5 / 6 / 9 / 10 | 141 / 344 / 757 / 863 |
| 2, 4 | 478 / 675 / 1,242 / 1,486 | 16 / 26 / 84 / 111 | 11 / 13 / 19 / 21 | 140 / 263 / 591 / 698 |

A fanout of 4 with leaves of 4 is the real rival. It saves a third of the bytes and of the proof. It costs twice the time,
and twice the nodes on every lookup, which all three replicas make for every read, and which on a large shard are reads of
the device, one after the other. Processor time is what limits us, while a server at the intended load logs under 3 MB/s and a proof
may have 8 MiB. We kept 16 and 16.

We had expected a binary trie to log least, since its proofs are the textbook's smallest. It does not: we store and open whole
nodes, so two levels of it hold as many hashes as one level of 4, and pay for two rows.

## The distance between roots

For the chosen shape, from the same runs:

| Writes to a root | Bytes logged a write | µs a write |
|---|---|---|
| 32 | 853 / 977 / 2,090 / 2,277 | 20 / 22 / 45 / 62 |
| **128** | 541 / 702 / 1,764 / 1,944 | 8 / 13 / 26 / 43 |
| 512 | 267 / 446 / 1,460 / 1,627 | 4 / 9 / 23 / 37 |

Each factor of four saves about 300 bytes, whatever the size: half a level of branches. That is the trie alone. 7189ad9 sets
`replica.RootEvery` to 512 in the whole system:

    bin/ledgerwatch-lab bench --servers 8 --shards 64 --keys 100000 --rate 14000 --duration 20s

Two runs each, in turn, on the same busy machine:

| Writes to a root | Disk bytes an operation | Server µs an operation | Resident MiB |
|---|---|---|---|
| 32 | 1,779 and 1,876 | 297 and 358 | 191 and 202 |
| **128** | 1,560 and 1,586 | 270 and 367 | 211 and 222 |
| 512 | 1,468 and 1,501 | 305 and 376 | 252 and 253 |

We had expected 512 to win. It saves 6% of the disk's bytes and no time that we could see through the noise, and takes more
memory. A checkpoint then holds up to 511 writes, which every replay of every stream applies again, and they use up to two thirds
of the 768 keys that a segment may touch before it has begun. We kept 128.
