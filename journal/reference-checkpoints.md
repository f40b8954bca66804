# When the reference takes a checkpoint

> **Current.** It describes the third design.

**Problem.** A proof of a deviation replays from the last checkpoint, and must stay under 8 MiB whatever a rogue leader puts in the ledger. But an entry of reads needs no sync, and so cannot be a checkpoint.
63 of those in a row can hold 8,064 reads: 8.4 MB of keys, and a path in the trie for each.

- **Reads do not count.** An entry's hash covers only each read's digest, and a replay passes over reads in all entries but the last. So an earlier read costs 33 bytes, and a proof does not disclose its key.
- **A fixed cost for each key** was the second design's way. A write now touches up to eight items, and a path that was ground to be deep can take 12 kB. A cost that is safe would leave no room for one full entry.
- **So a lookup says what its path weighs.** That depends only on the root and the key. Shared nodes count each time, which needs no set in memory. A segment ends at 2.5 MiB, and at 5.5 MiB the rest of an entry's writes are told to come again.
  The largest proof in `TestAProofOfAnyEntryStaysSmall` has 0.99 MB. On 20,000 records a segment has 580 inserts.

`BenchmarkRun`, in µs for a request, with four gets to each put and a trie in memory. Four runs of each, alternated, on three cores of a shared EPYC:

| A segment ends at | 1 request in an entry | 16 |
|---|--:|--:|
| **2.5 MiB** | 7.5 to 8.0 | 5.2 to 5.4 |
| 320 KiB | 7.3 to 7.9 | 5.2 to 6.3 |
| every entry that needs a sync | 9.3 to 10.7 | 6.9 to 7.5 |

Longer segments were expected to save much more time than that. The profile is flat: a quarter is SHA-256, and a quarter is descending the trie. The reason to keep them long is that each checkpoint writes its nodes to disk, which this benchmark leaves out.
