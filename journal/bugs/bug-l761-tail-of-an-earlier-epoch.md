# L761: a `recover` dropped writes that a sound disk held from an earlier epoch

> **Current.** Fixed.

**How it showed.** Two closers lose their disks before the third member has fetched the base. Its tail counted only if it was of the epoch just before, and only its own.
So the last second of writes was lost if it had been seated twice. Thinking that through gave a second case, which a test confirmed: the writes are with a former stand-in, which has no records and so showed no tail.

**The rule.** One member of the last epoch that has served is sound, and has every acknowledged write. A member stores a receipt of an epoch before it vouches for a write there.
So a tail is now of the epoch of the disk's own receipt, which also shows who sat in it. It counts if a present member is stranded, and no disk shows a receipt of a later epoch.
While two members lack the records, a server that has some takes others' receipts, ledgers and seconded tails. The model's scenario `stranded-twice` finds no attack.

| Option | Verdict |
|---|---|
| A member remembers that it has sat in each epoch since its last vouch | Mends only the first case. |
| The third seat signs the base too, so that nobody is ever stranded | The cleanest, but it adds a fetch and a sync to every failover, and a server must hold the ledgers of bases that are never certified. |
| No advice while a disk has entries beyond the base | A rogue could say so for ever. |
| Anchor the tail at the receipt | Taken. It deletes the search of the log for a vouch of any epoch. |

**A wrong guess.** That a receipt of the epoch is always on the disk. One that covers no write was kept only in memory. An epoch's first is now written.

**Tests.** `TestASurvivorThatLacksTheBaseForTwoEpochsKeepsEveryWrite` and `TestAStrandedMemberGathersTheWritesThatOnlyAStandInHas`.
