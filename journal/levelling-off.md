# Whether memory and disks level off

> **Current.** Disks, gateways and councillors do. A server's memory was still rising slowly, in part as its caches fill.

Eight servers of 6e9c634d, with 32 shards, default terms and `--cache-mib 32`, ran for 100 minutes on two shared cores.
Each second they took 100 puts of 2 KiB on 2,000 keys, 20 payments and 50 gets, beside a watch. At minute 91 `retention` was cut to two minutes. These are means, in MiB.

| Minute | A server's disk | Its memory | A gateway's memory | A councillor's memory and disk |
|--:|--:|--:|--:|--:|
| 30 | 488 | 98 | 138 | 24 and 9 |
| 60 | 1,042 | 111 | 146 | 24 and 9 |
| 68 | 1,162 | 117 | 148 | 24 and 9 |
| 90 | 1,248 | 136 | 150 | 24 and 9 |
| 100 | 796 | 142 | 150 | 24 and 9 |

None of the 956,910 calls failed, the watch got every change, and every record and the sum were right.
After the first hour a disk grew by 4 MiB a minute, against 18 before. Versions are meant to be kept for a month.

## A server's memory

Four servers of 965a946a, with `retention` 30 s, `history` 60 s, `--cache-mib 32` and `--memory-mib 420`, took 1,000 calls and 100 payments a second on two shared cores. Each payment leaves a new record.
The table has the range of three servers' resident memory, in MiB. The fourth was profiled each minute.

| Build | Minute 4 | Minute 15 | Minute 24 | Minute 40 |
|---|--:|--:|--:|--:|
| Without C, as released | 158 to 171 | 166 to 174 | 189 to 196 | 187 to 200 |
| With C, as `go build` makes it | 171 to 185 | 198 to 231 | 236 to 245 | not run |

Without C, the mean of ten profiles grew by about 15 MiB in 25 minutes. Most of that was nodes and values of the trie, the cache's table and Pebble's blocks, which the caches bound.
No other structure stood out. That fits caches which fill as records gather, but no run was long enough to see it end.
The build with C rises three times as fast. We suspect C's allocator, which the limit does not see, and did not trace it.
