# Driving a server of the third design

> **Current.**

## The problem

Half a second of silence, or one broken connection, now replaces a member. So load must not be able to cause either.
And a call now passes four hops in a row, each of which may wait for a batch.

## Silence and broken connections

- **Pings have a connection of their own.** A queue of their own is not enough: a server holds a sender back by not reading its connection, and the pings would wait behind that.
- **Two processes with one key each keep a connection.** Before, the newer displaced the older. Both would have seen breaks, and complained of an innocent third server. The random serial number of each process's certificate tells them apart. A third process still displaces the oldest.
- **A refused dial is tried again within 80 ms,** not 500. A failed handshake still backs off to 500 ms, because it costs the other side work too.

Offered 120,000 calls a second for 8 s, the union below answered 18,600 a second with none wrong. Its largest server took 373 MiB,
and no call failed in the run that followed.

## Batching

Eight servers, eight councillors and the load shared four cores of a machine that was busy with other work:
`ledgerwatch-lab bench --rate 2000 --then 8000,20000 --keys 20000 --duration 5s`. Reads took the ordered path.
Each cell has the median time of a write in ms, from three runs that alternated.

| Option | 2,000 a second | 8,000 | 20,000 | Servers' µs for a call at 20,000 |
|---|---|---|---|---|
| An interval of up to 12 ms, by the machine's load (chosen) | 12, 28, 31 | 27, 36, 43 | 38, 39, 50 | 107 to 117 |
| No interval | 4, 6, 8 | 50, 56, 70 | 98, 107, 145 | 149 to 155 |
| Up to 5 ms | 10, 11, 17 | 22, 26, 43 | 39, 52, 105 | 142 to 147 |
| Up to 12 ms, and another goroutine writes the frames | 14, 20, 29 | 38, 39, 43 | 45, 46, 51 | 112 to 120 |

We kept 12 ms because it costs least when the machine is full. It is the worst at 2,000 a second, which is not mended.
We guessed that an interval which grows with the square of the crowding would mend that. It gave 15, 16 and 23 ms there, against 14, 18 and 19
in the runs between. At 300 a second a write took about 3 ms.

The second design's debts for large batches, and its rules for giving time to the audit, are gone. Deficit round robin already makes
a firm pay for a large batch, and replay is now on the path of each call.
