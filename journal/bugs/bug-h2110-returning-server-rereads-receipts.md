# H2110: a restarted server with many seats does not get them back

> **Current.** Three causes are mended here, and [more since](../settling.md#one-core). On a full core a thousand shards still take over 30 s.

**Found by** an independent, model-run test of overload.

**How it shows.** Four servers with 1,500 shards shared one core. Forty seconds after one restarted, at most 180 of its 1,125 shards had gone home.

**Causes, and their mends.** We counted that server's copies by their state, every 5 s. The last two causes need no starved core: with round trips of 1.2 s or more, even one simulated shard was not home after a minute.

- `Copy.Held` decoded a receipt from the disk for each copy with a gap, at every status and step. That was 54% of the server's profile. They now use the receipt's index.
- After any fetch had failed, a copy asked for the newest receipt each second until one succeeded. Each receipt left one more gap, and if it took a second to come, the ledger never had its turn. Of 900 copies, 540 were in that state. Now a miss earns one receipt.
- A copy counted as caught up for 3 s, and it takes four round trips to renew that. So it lost its place among those that go home, and waited with the others again. That now lasts two time-outs, if those are longer.

**Cost.** On full machines a server that goes home may have 6 s of ledger left to run, and not 3.

**What is left.** Sixteen fetches at once, and a supplier's four, bring about five shards a second home when each round of a server takes 150 ms. The council's blocks meanwhile take 30% of the core.
A quicker pace costs calls, so it was not kept. Each row is one run with 1,000 shards, of which 250 never left, on a core that was 90% full before the restart.

| Pace | At home after 47 s | Later | Puts answered from 20 to 45 s |
|---|--:|---|--:|
| **As it is** | 419 | 826 after 123 s | 66% |
| 128 fetches and 64 supplies at once | 564 | All after 82 s | 24% |
| That, and three times as many turns, before the last mend | 758 | | 11% |

Earlier tries of the same kind showed no gain at all, as the second cause hid it.

**Tests.** `TestAServerGetsItsSeatBackThroughLongQueues`. `TestAStarvedServerGetsItsSeatsBack` is expected to fail. It runs only with `LEDGERWATCH_STARVED=1` on one core, and so not in CI, as the outcome depends on that core's speed.
`TestManyQuietShardsGoHomeSoonThroughLongQueues` shows that more than sixteen shards now catch up at once.
