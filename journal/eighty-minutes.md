# Running for longer than the retention

> **Partly superseded** by [third-design.md](third-design.md): the approach was carried over, but the figures and the details of the protocol are of an earlier design.

Nothing had run for an hour, so with the default terms no history had ever been released or collected. We ran eight servers at 800 operations a second each, twice: at 03a5866, and at 3ec0c4d, which has
versions, the adaptive pace and the changes to the log. Each server had an AMD EPYC virtual machine of two cores, with hosts and network shared with other work.
performance.md has the commands.

| Minute | 03a5866: MiB resident | GiB of log files | p99, ms | 3ec0c4d: MiB resident | GiB of log files | p99, ms |
|---|---|---|---|---|---|---|
| 10 | 334 to 346 | 1.4 to 1.5 | 39 | 343 to 365 | 1.3 to 1.4 | 35 |
| 30 | 399 to 438 | 4.0 to 4.4 | 47 | 393 to 462 | 3.8 to 4.0 | 37 |
| 60 | 419 to 479 | 8.3 to 8.9 | 78 | 486 to 519 | 7.7 to 8.2 | 43 |
| 70 | 423 to 501 | 9.1 to 9.9 | 57 | 477 to 516 | 9.0 to 9.6 | 41 |
| 80 | 487 to 503 | 8.8 to 10.4 | 49 | 477 to 523 | 9.8 to 10.2 | 37 |
| 85 | | | | 449 to 508 | 9.9 to 10.6 | 59 |

Ranges are over the servers. The p99 is the median second's since ten minutes before, or in the last row five. No operation failed and no answer was wrong.

- **Memory levels off** at about 500 MiB without a limit. It rises for most of an hour, as the caches fill. The live heap was 191 MB at minute 20 of the first run and 181 at minute 40.
- **The log levels off** at about 10 GiB, from minute 66 in the first run and 75 in the second. That leaves only ten or fifteen minutes of the level to go by. The directory goes on growing by what is inserted.
- **The p99 has no trend, but it is not steady.** In the second run it was 31 to 43 ms in most minutes, including the first seven of collecting, and 45 to 94 in minutes 54 to 60 and from 82 on. One stall in minute 54 lasted 2 s.
  The first of those spells came before anything was released, and we take both for the shared hosts. We have not shown that.

## Which files to collect

History is released in eighths of the retention, and shards take turns. So an old file of the log empties over some minutes, and the collector took it as soon as it was half empty: it copied
entries that were about to die. We saw that in the code before the run got so far. It now takes the emptiest files first, and only while the garbage in such files exceeds an eighth of what is live (f00dcd9).
That is why the second run's log levels off later, and no lower, although it grows by 150 MiB a minute where the first grew by 170.

| | 03a5866 | 3ec0c4d |
|---|---|---|
| MiB a minute that a server wrote, before collecting began | about 210 | 302 to 421, with smaller batches and zeros |
| While collecting | about 300 | 300 to 446 |
| The same as the device counted | | 343 to 482 before, 323 to 505 after |

So collecting no longer adds to the writes, since recycled files save zeros while survivors are copied. But we had expected the writes to fall by a third, and they fell by a twelfth. Files are freed several
at a time, up to three minutes apart, and only four are kept. Keeping more is the next thing to try.

## Then a lost disk

Wiped after 80 minutes at 03a5866, a server **never became whole**: after seven minutes it had 12 shards of 24, 1.2 GiB of memory, and was suspected. [refilling.md](superseded/refilling.md) has the cause and the mend, which came after the second run had begun,
so we did not wipe that one. At dcdffb9 with 17d73d8 we stored as many keys beforehand, 3.4 million, and wiped two servers in turn under the same load. They were whole after **62 and 55 s**. That union had only minutes of log behind it, not an hour's.

The load's own process held 2.9 GB at the end of the second run. It keeps every write and a histogram for each second, which by arithmetic is 0.5 GB. It also let garbage grow to four times that, and since 0ecfee6 only to 512 MiB. The run was not repeated.
