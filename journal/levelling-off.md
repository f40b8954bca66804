# Whether memory and disks level off

> **Current.** Disks, gateways and councillors do. A server's memory was still rising.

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

**A lead.** Four servers of d60e9cef, with `retention` 30 s and `history` 60 s, took 1,000 calls and 100 payments a second. With no `--memory-mib`, each went from about 215 MiB at minute 4 to 326 at minute 14.
One's live Go heap grew by only about 15 MiB meanwhile. The rest is not explained.
