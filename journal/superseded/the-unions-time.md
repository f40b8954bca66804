# Every shard goes by the union's time

> **Superseded** by [servers-by-intervals.md](../servers-by-intervals.md): servers no longer keep the time.

## What rests on clocks

| Answer | Rests on |
|---|---|
| One key, a transaction's outcome, a snapshot, a listing, a read or watch at a given revision, Go's STM | No clock. Each waits until its shards are settled |
| A later write on another shard has a higher revision, on which Node's `stm`, a watch from a put, and the order of adds rely | Shards' times being alike |
| Versions, values and memos last their terms | No leap that is taken for elapsed time |
| Payments and listings go on | Shards' times being alike, and moving |

## What failed

A shard went by its members' [earliest clock](../bugs/bug-k4-stm-beside-a-slow-clock.md), then by [their middle one](the-middle-clock.md), then by the middle one of [all that were heard](bug-w2940-servers-disagree-on-the-time.md),
and then by that of a majority, [carried on](../bugs/bug-l3000-a-restart-lets-a-shard-leap.md) if that was lost, [unless a member lacked it](bug-h3040-a-time-that-not-all-members-have.md). Tests [broke each](bug-w3043-h3045-several-wrong-clocks.md).
Our wrong guess was that the choice among clocks mattered. All had the same three faults: the time fell when its inputs did, a restart forgot it, and without a majority each shard had a rule of its own.

## The invariant

**The time runs by timers. Wall clocks can only raise it, and only a majority of all firms'. A call is answered only once all servers can be taken to have passed its revision. A leap expires no data.**

Each firm's first four servers are *timekeepers*, and share its one weight. One that is not heard counts as early.

1. A server's pings *announce* a time, which runs by its timer, and is kept on its disk. It rises to what most timekeepers' clocks have passed, or to what more firms announce than can be rogues: three of eight, two of four.
2. A leader gives entries the *agreed* time: the latest that so many announce. All who hear those will have it a ping later. So what one server alone has seen moves nothing, and is given up in ten to twenty seconds.
3. For 700 ms after the agreed time has stepped, a leader holds each receipt until the old time has reached its revision, or those 700 ms are over.
4. Under rules 4 a step of over a minute ages no version or value, and a memo only by that minute. That is in the reference, so it holds whatever all clocks show.
5. Under earlier rules a leap ages them all. So writes [wait while one can be seen coming](../bugs/bug-l3002-half-of-the-clocks-slow.md).
6. Writes wait unless their leader is [sure that none has had a later time](bug-w3300-first-back-after-an-outage.md). While three firms are unheard, the time neither leaps nor falls.

A shard goes by its earliest member only if one is of 13fd760d, or if its leader hears too few firms for rule 2. An older leader is told the announced time as its follower's clock.

This made needless the members' middle clock, the carried time, a follower's check against outsiders' clocks ([H805](../bugs/bug-h805-followers-that-cannot-close.md)), a closer's highest clock ([H606](../bugs/bug-h606-clock-gone-back-at-a-restart.md)), and replacing a server for its wall clock.

`TestWrongClocksGiveNoWrongAnswer` sets any clocks to anything, among restarts, pauses, cuts, dead servers and amendments, with 4, 5 and 8 firms. In our first try the agreed time never fell, and a server led as soon as it had started.
That reordered puts in 13 of 100 seeds, after most servers had restarted with slow clocks. Now it follows those who are heard, rule 3 covers a fall too, and a server first listens for up to 700 ms. None of 200 seeds then did.
The simulator also found that a held receipt, given out in one shard's step, could touch another shard, which was then never stepped again. A server now steps it in the next round.

## Other ways, weighed on paper

| Option | Why not |
|---|---|
| Answer a write once every shard has passed it | Each write needs all 2,000 shards, and one that is stopped stops all |
| Answer it once every server that is heard has | A rogue delays every write by feigning lag |
| Ask a majority for the highest revision before each write, and tell them after | It needs no timer. But it takes two more rounds, and three working members would no longer serve alone |
| Hand out only settled revisions in headers | A put's header must be its revision, or conditions fail |
| Never leap | After an outage, revisions would for ever be older than the auditors' clocks, by which a ledger may be dropped |
| Ask two thirds of the clocks for a leap | Two dead firms of eight and one slow clock would then leave the time in doubt |

## Cost

- A ping has up to nine more bytes, and a sync one more row. In a large union each server pings up to 32 more twice a second, and a timekeeper pings all. That was not measured.
- Calls wait up to 700 ms after a step, and on a leader that has just started.
- Under rules 4, versions and values outlast their shard's outage by its length.
- A time that most clocks have taken ahead stays ahead, and falls back by only seconds a day. Disks keep ledgers and garbage that much longer, since a server frees nothing before its own clock agrees.
- A transaction that is under way during a leap can end as "unknown".

## Limits

- Two shards that exchange nothing see the same in either order of two writes. So their order needs some bound. Ours is that timers run at about the true rate, and that timekeepers' pings reach a leader no later than a caller could (W2940). A rogue leader can still backdate by two seconds.
- Most timekeepers' clocks ahead look exactly like an outage. Before rules 4 that expires versions and memos.
