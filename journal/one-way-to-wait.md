# One way to wait for a lock

> **Partly superseded** by [contended-shards-in-turn.md](contended-shards-in-turn.md): contended shards are now taken in turn, and a holder has time to finish. That mended the collapse of which the last two sections speak.

## The problem

Under rules 4 a transaction had four kinds of attempt: impatient, patient and in turn, at once, and stubborn. The shard's state kept reservations to rank them.
Each mend added a kind, and four bugs stayed open: H1502, H3342, H3480 and H3545. An account at its floor also answered 9% of its payments with 503 or 504, where 409 was due.

## The rule

A transaction waits at all its shards at once, oldest first. A leader has a holder give way, through its decider: at once if the waiter is older, and otherwise after ten rounds, or 300 ms.
`reference/awaited.go` has the rules, and `internal/member/lobby.go` and `holders.go` the policy.

|In [the model](../model/transactions/README.md), one seed|Before reservations|This rule|
|---|--:|--:|
|Locking 48 busy accounts, median|519 ms|42 ms|
|With rounds of 50 ms|never|159 ms|
|Payments a second beside looping wide readers|282|1,376|
|Beside a rogue's two-second locks|19|1,466|

The real code in simulated time, beside 24 payments that are always under way (`TestFortyEightBusyAccountsSettleInOneTransaction`):

|48 accounts in one transaction|Round trip of 2 ms|Of 50 ms|
|---|--:|--:|
|Adds only|17 ms|170 to 175 ms|
|Each also read, so that it needs the keys alone|26 to 29 ms|286 to 308 ms|

The model let anyone have a decider abort, and let the leader turn any request back. The product does neither:

- A request that meets a lock marks it in the key's item, until its own deadline. Nobody joins a marked lock. So no request is turned back on a leader's word.
- A holder gives way only if its leader says so and its lock is marked. The shard's vote then says so, and is the decider's ground.
- Marks bind as they were when the entry began. Otherwise, at a floor, the first debit that is unsure would turn back all behind it, and each round would settle one or two.
  `TestAnAccountAtItsFloorIsShortAndNeverRefused` makes about 130 payments a second there, 40 ms apart, half of them short and none refused.

## What failed

Twenty callers put pairs of twelve keys beside one wide transaction, 40 ms apart, for ten seconds. The rows are cumulative, and sum two seeds. Rules 4 made about 490, and the deciding shard with four kinds of attempt about 420.

|Variant|Made|Gave way|Outcome|
|---|--:|--:|---|
|The model's rule|252|561|Six wide rivals did not end within 6 s|
|The retry leaves at once, and its place is kept for a few rounds|281|262|A refusal|
|A firm that has spent its allowance goes after all others|299|186|With a wide writer, all of one firm's callers were refused|
|A lapsed waiter keeps its place too, and a free key is kept for one that waits for another|353|86|Refusals, once an allowance was spent|
|**A spent allowance only ends the belief in a firm's ages**|393|42|None refused|

- **Giving way cascades.** While the aborted attempt is away, a younger one takes its key, and must give way to the retry. The model's table has no rival writers, and so did not show that.
- **Ranks must not change between attempts.** At first ties went by the attempt's nonce, and the head start of a wide transaction by the latency of the moment. Six wide rivals then aborted each other for ever.
- **Honest contention spends allowances.** A holder that waits elsewhere looks just like one that idles. So time is netted between firms, and the penalty is mild.
  The plan was that a firm's locks delay others for only a tenth of a shard's time. That is not met: a rogue cannot keep others out, but each turn of its locks costs them a grace.
- **A leader's word could not keep a free key,** since it could then censor unseen. It orders the older waiter again in the same entry instead, which shows why the younger waits.

## A livelock

The check from outside then showed payments of 5 to 8 s, a third of them refused, long after a fault had ended. `TestACrowdOfRivalsIsAllServed` has that mix: 100 callers, of whom an eighth need one key alone.

|Variant, in 8 simulated seconds, two seeds|Made|Refused|Median|
|---|--:|--:|--:|
|Four kinds of attempt|1,148, 1,081|10, 7|0.2 s|
|As above|531, 686|50, 31|0.8 s|
|A retry first waits only where it was blocked, with a short grace (one seed; not kept)|728|27|0.2 s|
|No allowance at all|710, 835|0|0.9 s|
|**Ages that the shard has seen are still believed, the grace at most doubles, and a holder that overstays keeps no place**|697, 705|0|0.9 s|

The first guess was a convoy, and it was wrong: the busiest key changed hands every 70 ms, which is the least, until an allowance was spent. One shard then ranked the oldest transaction last.
That one held the busiest key elsewhere, with a grace longer than its life, and each retry took the key back.

## A wide transaction in a crowd

On starved cores, all five `gateway-…` scenarios and five `mixed-…` broke row 63: payments took 8 s, and a transaction on every account was refused.
It needs the last older rival on any of its keys to end, so it waits as long as the slowest of all. With quick rounds `gateway-mixes` held, as it did before this rule.

Simulated: 170 callers on four shards for 14 s, 20 ms apart, with four hot accounts near their floor. One transaction on 48 keys begins at 10 s. Two seeds, or one.

|Variant|Made|Refused|The wide one|
|---|--:|--:|---|
|As above|660, 561|0, 18|8.1 s, 9.5 s|
|A client's latency leaves out waits for locks|706, 705|24, 8|refused, 8.7 s|
|The same, and it polls its decider each 40 ms|815, 634|38, 10|refused, 9.2 s|
|No allowance|664, 802|3, 5|9.2 s, 8.9 s|
|Places are kept for three rounds|740, 873|0, 4|7.5 s, refused|
|Adds go first within each half second|561, 591|21, 0|refused, 4.3 s|
|A narrow waiter wants only the keys that it is kept out of|614|0|6.4 s|
|The wide one's client claims 4 s of age|778, 545|0, 26|0.2 s, 8.5 s|
|**Leaders count a wide one as 6 s older once it has waited half a second**|688|0|1.0 s|

The last was tried from 17 actions, and holds from 32. A firm that has spent its allowance still counts as 6 s old at most, so a rogue gains only what retrying under one age gave it.
`TestAWideTransactionPassesACrowd` takes 3.5 to 4.4 s without it. No variant made the crowd itself much quicker.

## What is left

- Once a crowd's waits pass 6 s, most of its payments are refused until the load falls. Nothing sheds them early. **This is worse than before the rule.**
  `mixed-races` on three cores held at 198e74b0, in one run, with medians of at most 0.6 s. It failed there only when starved. Now it broke row 63 in all three runs, one of them on ample cores.
  With waits for locks left out of a client's latency it broke in one run of three, so that did not land. It held, in one run each and with medians of up to 3.3 s, when allowances were also off, or charged only for the present attempt.
  That would weaken the defence against rogues, and was not tested against them. In the simulator, 130 callers 50 ms apart with shared keys made only about 130 in 20 s, and believing ages for 12 s made it worse.
- Contended writers of several shards make a fifth to a third fewer than before, since they hold some keys while they wait for others. Plain payments wait in the same queues, so their median is higher in such a crowd.
- A rogue that keeps retrying many transactions under the same ages is believed for six seconds. No test plays one.
- `blackbox -only 'mixed-firm-dies|mixed-races'` broke row 63 on three shared cores before the livelock was mended, as the first did before this rule.
  Afterwards each held in one run, the first on six cores. On three, the second still had up to a tenth of its payments refused.
- An attempt lives for 1.5 s at most, so a transaction whose two rounds take longer is refused, even with no rival.
- A new leader does not know the holders that the last one prepared. They end by their deadlines.

## Further trials on the collapse

In `mixed-races`, the median goes 1.3, 2.8, 4.4, 6.3 and 8 s in the racers' first five seconds. So waits of over six seconds are its result, and not its start.
By reading, a part of the cause is that near a floor the queue releases opposite adds in one entry. Younger ones overtake an older add that is unsure, and must then give way.
Separating them only put the collapse off by a second or two. Three to five unions shared ten cores in these runs.

| Variant | Runs in which promise 63 held |
|---|---|
| Unchanged | 0 of 1 |
| A: a client's latency leaves out waits for locks | 1 of 1, but it still collapsed |
| A, and no holder counts as overstaying | 1 of 2 |
| A, and those that overstay keep their place | 1 of 2 |
| A, and a grace only once the allowance is spent | 0 of 1 |
| A, and retries queue only where they were blocked | 0 of 3 |
| Opposite adds apart, with or without A | 1 of 4 |

Not tried: keeping opposite adds apart with queued retries, and refusing early. The design at 198e74b0 does not collapse in this scenario.
