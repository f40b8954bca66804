# What the replacement of a slow member waits for

> **Current.**

## The question that one machine has left

This was written before the machines were borrowed. [At the full shape](the-full-shape-with-dated-gets.md#ten-minutes-and-a-firms-death) a slow member took seconds to replace.
In the simulator, with 32 servers of which a few are slow at a time, three waits take that long: for a stand-in to fill, for a newcomer that is slow too, and for the leader to join a follower's complaint.
But there we choose how servers are slow. **Which of those waits do real slow machines cause, and does mending it shorten them?**

That takes the shape itself, since only its hosts and its full machines have shown the stalls: 120 machines of two cores, eight of one for the councillors, and 32 of two for Go clients, with no gateways.

The first run gave each councillor one core, where earlier runs had two. That core was full, and nearly every long wait was for the council. So the question stays open, with another:
**with two cores for each councillor, does the council still take seconds, and in which step?**

All runs had 190,000 calls a second, and no answer was wrong. Each member logged how long it spent in each step from a complaint to the next epoch's first receipt.

## The council

With one core each, the councillors' machines were full of polls and the tunnel. Changes took 1 to 4 s with no fault, and up to 10 s after a firm's death.
With two cores a block took 94 ms at the median, 250 ms at the ninth decile and 835 ms at worst, of 444. So that was the first run's own mistake, but **a councillor of 240 servers needs two cores** on such machines.

## The causes

1. **A fill fetches from the slow member.** Nearly all long stalls were in shards with a stand-in, as three eighths are while a firm is down. Those can replace nobody until a third server has the records.
   The sources take turns of eight fetches, and an answer may take a time-out and 3 s. Stand-ins waited 5 s on the slow member while the other stood by. So the earlier guess was nearly right.
2. **The fill begins only after a time-out,** which slow neighbours had raised to 1 to 3 s.
3. **A follower with a backlog goes on vouching,** and each receipt restarts the leader's wait. The other follower then blames the leader first, for a call that it has forwarded. Entries waited 6 s.
4. **A member can blame both others for slowness.** Only the ground of stalls guards against that, and not where one has half a ground. Then no pair can close the epoch, which lasted up to 20 s.

## The mends that were tried

[The patch](replacing-a-slow-member.patch) has one for each. A filler passes over the source that is most complained of, for at most 10 s in 30. A stand-in fills at once if it finds a full member slow.
A follower lags once it is later than the other by the leader's whole patience. And a member blames only one other for slowness at a time.

In the simulator, mend 1 takes a replacement from 6.0 s to 2.5, and mend 2 then to 2.0. Mend 3 takes its case from 10.5 s to 7.1, and mend 4 its own from 11.6 s to 9.7.

These ran for 120 s each, on the same machines. A firm was dead from second 25 to 80. Eight busy loops ran for 20 s on three of its neighbours' machines while it was dead, and on three others after its return.

| Mends, in the order of the runs | Fills of over 0.5 s, as members saw them | Their median, ninth decile and longest, s | Of 32 clients, those with a failed call while it was dead | After its return |
|---|--:|---|--:|--:|
| 1 and 3 | 687 | 1.4, 2.6, 15 | 5 | 32 |
| None | 611 | 1.4, 2.8, 6.9 | 27 | 26 |
| 1 and 3 | 528 | 1.2, 2.5, 22 | 1 | 32 |
| None | 607 | 1.6, 3.9, 6.3 | 28 | 25 |
| 1 to 3 | 287 | 0.9, 2.2, 9.7 | 13 | 17 |
| 1 to 3 | 350 | 1.1, 2.4, 4.7 | 18 | 16 |
| All four | 272 | 1.1, 2.3, 3.1 | 11 | 16 |

In the last four runs one client failed over 100,000 calls, throughout. We did not look for why. Two earlier runs were void, as their load began late and outlasted the servers.

**Mend 1 has a cost.** The other full member then supplies everybody, and one became slow itself. That made cause 4 more likely, and the return worse, until mends 2 and 4 were added.
Even with all four, a fill from a busy source takes 2 to 3 s, and that of a large shard would take far longer.

With mends 1 to 3, `equal-stalls-move-seats`, `slow-servers-flap` and `three-firms-return` passed. `payments-overload-collapses` passed with mends 1 and 3, and failed with 1 to 3, while a build shared its cores. It changed no epoch in either run.
With all four, none of them had a valid run.

## Why the patch is not applied

Mends 1 to 3 passed every scenario of the simulator. But with them, or with all four, `ledgerwatch-lab sim --seed 285` takes another course, and its shards do not serve after the storm. Two planted bugs meet that seed too.

That union has four firms. One councillor is left dead. Another was restarted at 17.6 s, while its clock and a colleague's were hours wrong, and never says again that it keeps the union's time. So no server has the time, and writes wait.
The patch touches nothing of that, and only uncovers **[an open bug of the union's time](bugs/bug-one-councillor-jumps-alone.md).** Mend that first, and then run all seeds and scenarios with the patch: neither run ended for mend 4.
