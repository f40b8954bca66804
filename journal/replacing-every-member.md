# Replacing every server and every councillor, under load

> **Current.** Measured at 04bf970e.

**The question.** Fills, moves and changes of the council were each mended apart. Does a union come through all three together with nothing lost?

## Method

A script, which is not in this repository, founded four firms with a server and a councillor each, two gateways and eight shards, with the default terms.
All were real processes, on three cores of a machine that was busy with other tests. It stored 64 accounts, 32 keys with 100 versions each, and 32 MiB of other values.

It then gave each server and councillor a new key, address and directory, in eight amendments or in one. The one was refused until `--accept-pause` was given.
Once every seat was at home and four councillors voted, it killed the old processes and deleted their directories.
For the narrow links, all connections to each server or councillor shared a proxy of 25 Mbit/s each way, with no added delay.

| All the while | Demand |
|---|---|
| Four payers, with 20 ms between payments | The last balances are those of the confirmed payments |
| A watch of the accounts, at the other gateway | Each line keeps their sum, and each change comes once |
| Histories, with values | Each has all 100 |
| Exports of the accounts and of those keys | Each verifies, keeps the sum, and lacks no version |

The other values were exported before and after, and compared.

## Results

Every demand held. No payment, history or export failed, no watch ended, and no server was left suspected.

| Replaced | Links | Took | Payments | The slowest | A second, before and after | Histories | Exports |
|---|---|---|---|---|---|---|---|
| One at a time | Loopback | 26 s | 4,279 | 1.2 s | 89, 97 | 368 | 40 |
| All at once | Loopback | 10 s | 2,670 | 1.5 s | 94, 90 | 227 | 26 |
| One at a time | 25 Mbit/s | 67 s | 6,640 | 0.8 s | 84, 79 | 441 | 54 |
| All at once | 25 Mbit/s | 24 s | 3,505 | 1.6 s | 86, 83 | 224 | 32 |

Each row is one run, and each rate is of ten seconds. An earlier set, before [payments were held](bugs/bug-h2062-payments-need-the-new-council.md), also met every demand. Its slowest payment took 3.2 s.
Its two runs of one at a time fell from 121 to 63 and from 116 to 90 a second. Builds and other tests shared its cores at times, and the fall did not repeat.

**Not tried.** A fault during the change, a load near the union's peak, more firms, or gigabytes.
