# A store in which nothing on the disk is undone

> **Current.**

## The problem

In the third design a member runs an entry before it has a receipt, so any entry may have to be undone. A stand-in keeps entries and values that it cannot run.
A copy may have gaps, and may jump to a later checkpoint while its old records must stay whole. The second design's storage filed a value under its Raft index, which
was also its revision, and needed staging, volumes, spares, fallbacks and salvage to survive a change of branch. A revision is now a time in nanoseconds.

## What we chose

| Question | Choice | Rejected |
|---|---|---|
| Undoing | Nodes and versions stay in memory until their checkpoint is final. Undoing and restarting both replay from a checkpoint | An undo log: a second path through every kind of row, which runs only in faults |
| Where a value lies | In a slot that the copy gives out when the entry is appended. The index by revision leads to it | Under its revision, which a stand-in does not know. Under (entry, position), which two branches share. Under its digest, which needs counts of references. All three are also sparse, so the disk's index would have a row for each value or entry, and not for each 256 |
| Filling | Edit a draft of the old trie until it has the target's root | Build a new trie beside the old. That needs its own code to reuse old subtrees, to resume, and to turn to a newer root |
| Old versions | Follow the shard's chain back, and insist on all that has not expired by the shard's own clock | Take the supplier's word for what has expired, by which a rogue could shorten a history |
| Freeing | Lists of garbage, written with the change that makes them | Reading old entries at truncation: a cold read for each entry, on the server's one goroutine |

The rejected options were argued, not built.

## Figures

`go test -run - -bench . -benchtime 6s` in the package, and again with `-records 2000000`. One run each, on four cores of a busy AMD EPYC virtual machine, with 32 MiB of caches,
values of 1 KiB and entries of 16 requests. Time is that of all calls of the store, the reference's included and the sync's not. Each entry is settled with a receipt of 2,600 bytes.
*Cold* means that the files were dropped from the kernel's cache each second.

| | 200,000 records | The same, cold | 2,000,000 records |
|---|--:|--:|--:|
| Peak mix: µs and bytes written for a call | 26; 920 | 121; 940 | 65; 1,020 |
| Only writes: the same | 38; 3,240 | 111; 3,240 | 72; 3,670 |
| The longest call of those, ms | 10 | 14 | 11 |
| A fill: µs for a record, on both sides together | 43 | 95 | 73 |
| The longest call of a fill, ms | 32 | 88 | 58 |
| Live heap, MiB | 39 to 53 | 35 to 47 | 44 to 54 |

The first column had wants of 512 records, and the others of 256. With 512, on two cores, the longest call at two million records took 119 ms. Smaller wants
would shorten it further, but a fill has one want in flight: by arithmetic, two million records already take eight minutes at a round trip of 60 ms.
Over half of a large fill's time is look-ups in Pebble, three for each record. Reading ahead, and supplying on other goroutines, [came later](reading-ahead.md).

An idle shard's tick takes 8 µs and 605 bytes, checkpoints and truncation included. So 750 idle shards take 0.6% of a core and 450 KB a second.
A receipt that covers no new write or checkpoint stays in memory, which by arithmetic saves 2,340 bytes a tick. The time was 13 µs while the search for
garbage allocated a closure's variables even when nothing was due.

## What we got wrong

- We took the floor of the newest stretch as final, and stored nothing more. Closing the gap lowers the floor, and a later gap then set final entries aside. The model found that.
- A fill that is given up, because the ledger has come after all, leaves true versions that no record names yet. A second fill could jump over them, and they would never
  be freed. Now no fill begins until running has passed the one that was given up.
- We planted twelve bugs. At its usual hundred runs the suite missed five, and four of those now have a test of their own. The fifth keeps the garbage lists of a fill
  that was given up. By our reasoning that does harm only if the draft dropped a node that the target has too, as when a branch shrinks to a leaf and grows again.

## Limits

A version keeps its value's salt after the value has expired. No hash covers the salt alone, so a rogue supplier can give a wrong one with an old version.
That makes no false value pass, but this copy then cannot help to show the true one.
