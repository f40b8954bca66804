# Leases, and the wait before a new era

> **Current.** Rules 4, protocol 7.

**The problem.** A `recover` with a base needs no old member, since all three may be gone. But the firms cannot tell gone from cut off, and a signed file can be published late.
So it emptied a shard that served ([L197](bugs/bug-l197-an-abandoned-recover.md)), and members that were cut off went on answering beside the new era ([W33](bugs/bug-w33-a-mistaken-recover.md)). Both had been [argued to have no fix](old-attacks.md), because each needs a timer.

## The design

1. **A server vouches and answers only under a lease.** It asks each councillor, with the time by its own timer. The answer repeats that time, and names the version of the charter that the councillor has synced.
   It counts once the server has that version. The lease runs from the fifth newest such time, of eight, for the term `lease`.
2. **A member that has a `recover` with a base for its epoch stops,** whether or not that has lapsed or been replaced. It then closes the epoch as after a restart. If that is certified, the `recover` is void.
3. **The named servers wait** for the lease and a sixteenth, from when six councillors have shown them the amendment.
4. **Two of them sign** the era's first epoch. One is honest, and has waited.
5. **Its evictions only drain,** or the members could not close.

The wait ends early if the old members are known to be helpless:

| They have signed | Wait |
|---|---|
| Two that they have lost their disks, and the third is not heard to have the records | None |
| The same, and the third says that it has | 3 s. If it has more than the base, [until it is evicted or long silent](bugs/bug-l2740-a-lone-member-overrun.md) |
| Two that they have stopped, and none has last said that it has its disk and the records | 3 s |

A member whose key is lost signs nothing. Its new key speaks for it, if that was started on the old one's disk or backup. Without this, a restore with lost keys waited ten minutes beside three sound backups.

## The argument

Let there be *n* councillors, a quorum *q*, and at most *n* − *q* rogues. When a named server starts its timer, *q* have shown the amendment. The honest ones among them show it for ever, since it is synced.
So at most *n* − *q* others and *n* − *q* rogues can still give an answer that counts for a server without the amendment. A lease takes 2(*n* − *q*) + 1: five of eight, five of seven, three of four.
Any lease of such a server therefore began before the timer did, and ends before the wait. A server that has the amendment has stopped. Every receipt and direct read needs all three members, so one honest member is enough.
If two have signed that they have stopped, one of them is honest, and no lease matters.

**No fewer will do, at any size** (H2700). With one fewer, those that lack the amendment and the rogues renew a stale lease for ever.
The named servers could wait for more than *q*, and spare a lease one councillor for each. But then the rogues alone, or two lost firms of seven, could block every restore.
So a lease takes the quorum itself of 4, 7 or 10 councillors, one fewer of 5, 8 or 11, and two fewer of 6, 9 or 12. In a large union that is two thirds, and not half.
`TestALeaseTakesAsFewCouncillorsAsIsSafe` counts this for 4 to 32 firms.

**Which length?** A member that is cut off goes by the term that it knows. So the wait is for the longest term of any version that it may be left with. Two things rule out the older ones:
two old members have shown a later version in their pings, or a quorum of councillors says that it has had one for longer than any earlier lease.
The first try had only the pings. But the named servers have usually just started, and would have waited for the longest lease that the union ever had.

**Why L197 is mended.** Two honest members with their disks close in about a second, and have the whole lease to come back. One rogue can neither end the wait nor sign alone.
A lone member cannot close. But the named servers sign nothing while it says that it has more, and `status` advises the survivor.

[The model](../model/lease.go) has five rules for this, each with its attack.

## What it costs

- With four councillors of eight out of reach, every shard stops after the lease, ten minutes by default. Before, shards with three working members went on for ever. With three down nothing changes.
- A server that was paused for over 2 s, or has lost all its peers, waits for five councillors at once ([L48](bugs/bug-l48-a-resumed-machine.md)).
- If two old members never answer, a `recover` with a base takes 10 min 38 s longer. The wait starts again if a named server restarts. Its hour is lengthened by one wait.
- A rogue that is only drained can overtake a `recover` with true entries, a few at a time, until the firms evict it.
- The gone servers take a second amendment to evict.
- Two frames of about 20 bytes between each server and councillor, every 19 s. The council decides nothing for it, and stores nothing.

## What remains

- Members that stay cut off for the whole wait look like destroyed ones. Their writes since the base are lost, and their copies freeze.
- A server that is started on an empty disk or a backup, while its earlier process runs on, says that it has stopped. Two such end the wait wrongly. The threat model counts each as faulty.
- A retired councillor that never learns of its retirement counts as one of the rogues here.
- Before rules 4 there is no lease, and evictions act at once: programs of 13fd760d must reach the same charter and the same blocks. Upgraded members still stop and close, and an upgraded first server waits 3 s.
  A member that was cut off before the switch has no lease to lose.

## Options

All but the last were rejected by argument, and not built.

| Option | Verdict |
|---|---|
| Six councillors renew | It stops the shards that serve with three firms down, and the count above shows that five do |
| The council's blocks time the wait | A block's time is of wall clocks, and stands still in an outage |
| Councillors refuse to vote until they have waited | A block's outcome must follow from the block alone. It also puts a timer into the consensus |
| The new members wait after the era is certified | By then the base is fixed, so it mends W33 and not L197 |
| Any two reports of having stopped end the wait | Members stop in order to close. The era would race them |
| The base is a floor, and a third of the firms can withdraw | Two more mechanisms. A first server that goes on fetching until it signs gives most of the first, and closing gives the second |
| A consent that names the era | A new statement, where a second signature on the successor says the same |
| One lease for the process, and a second signature | Taken |

**A wrong guess.** The lease was expected to mend L48. It only bounds it, since an ordinary closing cannot wait for the third member's lease.
