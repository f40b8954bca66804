# L127: an early eviction gives up the last honest copy

> **Superseded** by [third-design.md](../third-design.md): this is about an earlier core, last at 700a3bcd. Its mark then: Open, but the tools now refuse such an eviction unless the loss is accepted. It is what remains of [L96](bug-l96-waiver-leaves-out-the-last-honest-copy.md), and was found by the developer of that fix.

**How it shows.** As L96, but the firms also evict C, which they take for dead. When it returns the shard does not stop for its writes, and confirms reads that miss them.

**Cause.** An eviction is how the firms give up a copy for which a shard has stopped, since [a rogue can claim one](bug-h184-left-out-rogue-stops-a-shard.md). It counts even if they could not yet know of the copy. No waiver can seat an evicted server.

**The fix in the tools** (`unsureWithout` (`client/ready.go`)). A server's status lists the shards of which it is sure to have every confirmed write: it has caught up since it last lost its stamp, and awaits nobody whom a waiver left out.
`charter publish` and `charter sign --client-key` refuse to evict a present or former holder until two other holders say so. One of those is honest. Beside a proven liar one will do.
That covers an eviction before the waiver, with it and after it. `--accept-possible-loss` overrides it.

**Why the servers cannot mend the rest.** An amendment is valid by its signatures, so one that is signed and spread without the check still takes effect. The write is then on no server that can ever have a seat, and a shard that confirms again will miss it.

- If the holders go on awaiting an evicted server, the shard stops for good when that one returns. No amendment then ends the stop, so a rogue or a stolen key could stop it too. This was tried: the marked test then passes, and `TestStopForTheLastCopyEndsIfTheFirmsGiveItUp` fails.
- If an eviction counted only once it was later than the claim, the firms could still do no more than give the write up, by a second amendment. That is the choice which the check now puts to them while they can still keep it.
- To seat an evicted server's copy would take a new kind of amendment, and trust in a key that the firms have disowned. It was not built.

**Two runs that the honest servers cannot tell apart.** In both, C leads and commits a write with B, and hears nothing of it from A. B loses its disk. The firms replace C by D, and evict it. A shows a log without the write, and C says that it has more.

| | The rogue | The write | What is promised |
|---|---|---|---|
| First run | A. It committed the write too, confirmed it to the client alone, and now hides it | Confirmed | No read that misses it is ever confirmed |
| Second run | C. It never sent A the write, and otherwise acts as in the first run | Only acknowledged | A, B and D are honest and have joined, so they serve within 60 s. And an eviction ends a rogue's hold on confirmations |

B, D and all outside witnesses get the same frames in both, and C can show the same signatures. The rogue A acts as the honest A does. So they all do the same, and to stop for C breaks the second promise, while to go on from A's log breaks the first.
Only the client has seen a difference, and it may be gone.

The third choice is to go on from C's log. That keeps both promises in these two runs, but only while C is in reach. Let C stay silent in both, because it is cut off in the first and by choice in the second. The holders then have nothing but A's log, and must wait or lose the write.

So no rule in the servers keeps both promises. (The threat model's four claims assume no lost disk and no waiver. These are what its table of lost disks and its remedy for a rogue add.) This is an argument, and no model has checked it. It does not show that nothing could be narrowed:

- The holders could wait for an evicted server for `grace`, as for a dead one, and take its copy if it returns. A rogue could then hold up confirmations for a day after its eviction, and the copy needs the new kind of amendment above.
- They could stop only if C shows that both others had committed the write, which no lone rogue can forge. That would stop the run in the marked test, if C has kept those signatures, but not the first run here. It needs new frames, and the shard could still not get the write back.

Neither was built.

**Cost.** One more list in a `Status`. To evict a dead holder needs `--accept-possible-loss` while a second is down, or has not caught up since a reboot or a lost disk. So does the eviction that ends [a rogue's stop](bug-h184-left-out-rogue-stops-a-shard.md). A rogue holder can force that flag by saying that it is unsure.

**Tests.** `TestNoAmendmentDoesWithoutANeededCopy` has seven more cases, and `TestHoldersAreSureOfAllWritesOnlyIfNoOtherCopyCanHaveMore` shows what the holders say.
`TestEarlyEvictionOfTheLastHonestCopyLosesNoConfirmedWrite` spreads the eviction unchecked, and is expected to fail. `TestEvictedRogueThatClaimsTheLastCopyHoldsUpNothing` makes the second run's demand, of a rogue that claims more.

**Attacked.** A tester attacked that check on real processes. It held for a holder that a waiver had left out, and missed [a leaver](bug-l150-eviction-of-a-leaver.md).
