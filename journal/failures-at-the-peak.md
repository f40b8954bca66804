# Failures at the peak: the runs behind the table

> **Current.**

[The table](../docs/performance.md#failures) gives later figures, and [going-home.md](going-home.md) the mends. No run had a wrong answer.

## On 32 cores, in turns with cc6e866f

The newer builds also have other work on the data path, so no difference here is due to one change.

**A firm dies, and starts 8 s later.** The host was crowded, and unevenly so. The second column is how long the machine's processors waited for it, of about 1,700 s. No pair is alike, so these runs do not measure a gain.

| Build | Waited, s | Its shards answer after, s | Calls that failed | All home after, s |
|---|--:|--:|---|--:|
| cc6e866f | 273 | 0.45 | 740,000, all after shards began to go home | 17 |
| New | 949 | 5.5 | 2,049,000, beginning before the fault | 33 |
| cc6e866f | 557 | 5.1 | 979,000, likewise, and few while shards went home | 16 |
| New | 37 | 0.60 | 0 | 19 |
| cc6e866f | 894 | 5.8 | 3,027,000, beginning before the fault | 27 |
| New | 81 | 0.54 | 0 | 19 |

**570,000 calls a second,** twice for 10 s, on a quiet host. No epoch changed, and nobody complained. The union now carries more than 190,000, so this is under three times its capacity.

| | cc6e866f | New |
|---|---|---|
| Thousands served a second | 206 to 285 | 272 to 356 |
| Refusals' p99 in the first 10 s, and in the next | 1.5 to 1.7 s; 0.6 to 0.7 s | 1.4 to 1.5 s; 0.5 to 0.8 s |
| Calls that failed otherwise, all in the first 10 s, of 5.7 million | 73,000 to 186,000 | 15,000 to 98,000 |
| The p99 is under 70 ms again after | 0 to 6 s | 0 to 5 s |

## Sixteen servers on two cores

    taskset -c 0,1 ledgerwatch-lab up --dir DIR --servers 16
    taskset -c 2,3 ledgerwatch-lab bench --dir DIR --shifting --keys 10000 --timeout 5s --duration 60s --rate 54000 --then 6000

Capacity is taken as 17,800 a second, the most that was served in a run just before. A second load of 200 a second lost no call, and waited for up to 3.4 s.
Afterwards 1,972 calls were refused until the seventh second, and 5,012 more from the 32nd. Other work had begun on the same cores, so this does not show how soon all is normal.

## A rogue for an hour

This was cc6e866f on one core: five firms, 20 shards, `--retention 10m`, and 100 calls a second on even keys. Every 30 s, `ledgerwatch-lab fault rogue s1` gave the next of these, round and round:
drag, slander, honest, stop-alone, challenge-flood, feign-leaving, false-proposals, honest, renege, zombie, censor, false-decisions, feign-stop, withhold-consent, honest, whisper-stop and heavy-offers.

No call failed. In 24 of the 3,600 seconds some call took over 1 s, and in 44 over 0.5 s. Fourteen of the 24 were in the first half minute. The council reached only its fifth term, so the rogue can seldom have had seats. Its councillor was honest.

| Minute | 0 | 12 | 24 | 37 | 49 | 60 |
|---|--:|--:|--:|--:|--:|--:|
| The largest server's memory, MiB | 62 | 148 | 214 | 224 | 231 | 228 |
| The largest councillor's | 50 | 64 | 65 | 67 | 67 | 66 |
| A councillor's disk, MB | 0.4 | 1.9 | 3.6 | 4.3 | 6.1 | 8.1 |

**That disk had not levelled off.** It was in its second file of 4 MiB, and keeps up to four spare ones. `TestADiskWithNoBulkRowsLevelsOff` shows that such files are reused.
