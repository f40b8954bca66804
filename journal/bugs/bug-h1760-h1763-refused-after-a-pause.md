# H1760 to H1763: calls refused after a pause, though there was room

> **Current.** These four are mended. [A later rule](../overload-is-demand.md) needs none of these excuses.

- **H1760.** A client that was itself paused refused what had piled up. That comes only afterwards, so nothing had excused it. A gap between ticks now excuses every queue.
- **H1761.** One call that sat out such a pause in the entrance, for half of its time, made the entrance strict: 16,465 of 18,000 were refused. 05762c7a had no such rule.
- **H1762.** A short pause replaced the excuse of a long one. And an excused queue could be judged more strictly than any other.
- **H1763.** Payments that had waited for paused shards were refused at the gate, or at their other shards, which had seen no pause. To excuse the gate alone left 24 of 32 refusals.

## Is H1561 a regression?

We ran the session against scripted shards that share a fixed capacity, at a third to four fifths of it. That script has no direct reads, and is not in the repository. These are the cases in which any call failed.

| | Cases | 05762c7a | Before these mends | After |
|---|--:|--:|--:|--:|
| Shards pause for up to 3 s, together or in turn, with or without new epochs | 175 | 36 | 0 | 0 |
| The client pauses | 50 | 16 | 17 | 2 |
| Payments, with pauses or bursts | 72 | 1 | not run | 0 |
| Bursts, some of large values | 55 | 3 | 4 | 4 |
| Callers keep 0.3 to 3 s of work waiting | 15 | 6 | 6 | 6 |

In the two pauses that remain the union had nothing to spare for a second. Two of the bursts were 3 s of work. The others had large values and answers after 280 ms, as in H1265.
In one of those, 16 of 950 calls are refused that 05762c7a served.

On real processes we paused a firm for 3 s, with eight servers on five cores of a crowded machine. Only the clients' build differed, in turns. These calls failed:

| Offered a second | 05762c7a | After |
|---|--:|--:|
| 12,000 | 0; 0; 0 | 0; 0; 0 |
| 24,000 | 4,819; 4,272; 0 | 9,985; 1,208; 0 |

## What else was tried

These had 12 servers, 2,000 shards, and a gateway on one core of that machine.

| | 05762c7a | Before | After |
|---|--:|--:|--:|
| H1286: served a second of 14,000, beside 12 spinners | 815; 328 | 2,921; 4,317 | 5,049; 3,666 |
| Failed of 63,000, with the gateway paused for 3 s | 0; 2,716 | 583; 0 | 77; 0 |

So the mends show in the scripted runs, and are within the noise here.

In three runs, 15,000 to 40,000 callers with random time-outs sent puts or payments, while a firm, the client and a gateway were paused in turn.
No refused write was stored and no answered one was missing. All balances matched the payments' records, a watch saw as many keys as were stored and none twice, and the gateway served again afterwards.

**Tests.** `TestWhatAPauseOfTheClientHasPiledUpIsServed`, `TestAnEntranceTakesWhatAPauseOfTheWholeProcessHasPiledUp`, `TestAShortPauseTakesNothingFromALongOne`,
`TestAPauseRefusesNoCallThatWouldBeAdmittedWithoutIt` and `TestPaymentsThatWaitedForPausedShardsAreMade`.
