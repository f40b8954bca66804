# Watchers that are late

> **Current.** It follows [cheaper-claims.md](cheaper-claims.md).

## The problem

Under 40,000 writes a second on 2,000 shards, one run of three gave the median change after 3.1 s, and 99% within 3.8 s. So the watchers had fallen behind early, and then neither lost nor gained.
That run was its machine's first load. Any stall will do as the trigger, so we paused each watcher once, and printed every round of claims.

## Where the time went

These are single traces of four servers on five shared cores. The first has 333 shards, 6,000 writes a second and eight watchers, which gives a server its share of the full load. The second has 2,000 shards, 8,000 writes and one watcher.

| | Before | After |
|---|--:|--:|
| 333 shards, 2.8 s behind: batches until it has caught up | 21 | 4 |
| The time that those took, s | 2.9 | 0.3 |
| Of those batches, the ones that went one step of 150 ms | 16 | 1 |
| 2,000 shards, 4.8 s behind: changes in a batch | 7,500 | 13,000 to 17,000 |
| Changes a second meanwhile | About 25,000 | About 45,000 |
| The time until it is within 0.5 s, s | About 5 | 1.5 |

The host was calmer in the first trace after, so trust its counts more than its times. The roofline is the client's: about 18 µs a change, so one core carries 55,000 a second.

## Four causes

| Cause | Change | By itself |
|---|---|---|
| A watcher asked only as far as it knew every shard to be settled. Among many shards, one has always had no write for most of a second. So from 0.9 s behind it went one step a batch, and **never gained if a batch took 150 ms** | It asks up to a second beyond that, but not beyond the present. If a lock keeps it waiting, it goes back | In simulated time, with 250 ms between batches, they end 768 ms before they come without it, and under 250 with it |
| Far behind, it asked for 7,500 changes. Among 2,000 shards that is two for each claim, and a claim costs more than a change. It could not read 40,000 a second | It asks for twelve a shard, if the values fit | The last three rows above are mostly this |
| A server that ran out of its 8 ms cut whichever walk it was in. That cost the whole batch another round trip, often for one change | A walk takes 32 changes however late it is | Of about 55 batches near the present, 5 had a second round for under ten changes. Afterwards none of 27 did |
| Servers shared a walk for 100 ms. A watcher that was later than that cost them as much as the other seven together | They share for 0.5 to 1 s, and strides lie on one grid | Not measured apart |

Beside the peak's mix of dated gets, at 20,000 calls a second on those 333 shards, a pause of 3 s was made good in about 2 s before, and in 1 after. The median change took 473 and 285 ms before, and 218 and 213 after.
Those builds also differ in others' changes. With values of 30 kB both caught up within a second.

## On 32 cores

    bin/ledgerwatch-lab bench --servers 24 --shards 2000 --keys 20000 --watchers 8 --rate 40000 --mix 0,50,50,0 --duration 12s
    bin/ledgerwatch-lab bench --servers 24 --shards 2000 --keys 20000 --watchers 8 --rate 127000 --shifting --timeout 3s --duration 8s

Three turns, with a pause of 1.5 s in the first command. **The host withheld 35 to 50% in every run,** so all were overloaded and many calls failed. No answer was wrong.

| Load | Build | A change's median delay, s | Its p99, s | Servers' µs a call |
|---|---|---|---|---|
| Writes | de848ec4 | 16; 22; 24 | 23; 35; 31 | 1,334; 1,017; 975 |
| | With these changes | 15; 13; 11 | 21; 18; 12 | 1,325; 638; 649 |
| The peak's mix, with dated gets | de848ec4 | 5.4; 6.3; 5.8 | 6.9; 7.7; 6.6 | 348; 286; 195 |
| | With these changes | 3.0; 2.5; 1.6 | 4.8; 4.6; 2.4 | 320; 192; 149 |

So where the machine cannot carry the writes, watchers still fall behind, by about half as much.

The first command ran again later, with the pause in its fifth second. That build also has the day's other changes. No write failed in the five runs that ended.

| Build | Withheld | The eighth watcher's lag after its pause, and 6 s later, s | A change's median delay, s | Servers' µs a write |
|---|---|---|---|---|
| de848ec4 | 23%; 16%; 7% | 8.9 to 13; 5.2 to 8.4; 2.8 to 5.9 | Cut off; 9.7; 4.2 | None; 672; 556 |
| 76af99e0 | 18%; 9%; 9% | 3.1 to 5.7; 2.7 to 2.5; 2.5 to 1.0 | 4.6; 2.0; 1.2 | 463; 425; 416 |

The old build lost ground in every run. The new one gained slowly with 9% withheld, and lost with 18%. **So the margin at 40,000 a second is thin,** and no calm host was to be had.
A batch of 600 ms of changes took 400 to 700 ms.

## Wrong guesses, and what is left

- We guessed that reading stored rows held the servers to their share of a third. With eight watchers behind, claims took about a sixth of their processor time.
- We feared that dated gets, which end segments sooner, would send walks to the disk. Beside the peak's mix, the old build caught up just as it did beside writes.
- One watcher's batches still follow each other, so servers, link and client take turns. Overlapping two would nearly double its rate, and double its memory.
- A server may now hold 16 MiB of shared walks, and not 8.
