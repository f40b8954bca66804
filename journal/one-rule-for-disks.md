# One rule for which disk an era would overrun

> **Current.** Any rules, protocol 7.

**The problem.** The commands ranked disks by checked receipts, from every server. The servers that a `recover` names went by indexes in the reports of the shard's candidates.
Each mend added a case to the second ranking, and left a hole: [L2740](bugs/bug-l2740-a-lone-member-overrun.md), [L2960](bugs/bug-l2960-a-stand-in-overrun.md), [L3020](bugs/bug-l3020-a-shorter-branch-overrun.md), [L3021](bugs/bug-l3021-an-earlier-eras-backup-overrun.md) and [L3022](bugs/bug-l3022-a-drained-servers-disk-overrun.md).

**The invariant.** A named server signs or proposes an era only while the commands would publish its `recover`, were they given no `--gone` for a server that answers.

## The design

1. `ranking.Survey.Objections` lists the servers that have, or may have, what a base lacks: one that has yet to show its disk, a survivor, a better base, and a ledger that is not yet gathered.
2. The commands refuse on any objection.
3. Each named server takes a *census*: it sends every server the commands' own `StatusAsk`, about twice a second in a small union, and asks the same function.
   It signs only after a round that began when its wait was over.
4. A server that was objected for, and falls silent, is awaited for a lease and at least a minute, as before.
5. The census goes on after signing. While it objects, the proposal is held back, and the first server fetches again.

So a restore cannot wait for ever among honest servers: whatever holds it up either passes, or makes `charter disks` advise another.

| Option | Verdict |
|---|---|
| Add the era to reports, and strangers to the places | A second ranking still. Reports have no room for a receipt, and 13fd760d sends none of it |
| A new kind of want, for each shard | 13fd760d cannot answer, so the old cases would stay. A server that is starting answers no want |
| The whole status | It shows 640 receipts at most, and is large. Kept only for programs of 13fd760d |
| A status of up to 32 named shards | Taken |
| Pass over a server that the same amendment evicts, or that an earlier `recover` named first | An honest one that returns looks the same, and would be overrun |

## What it costs

- A restore begins up to 3.5 s later, if some server is down.
- Any rogue server can hold a restore up, where it had to be a candidate. `status` names it, and a proof or an eviction ends that (`TestNoRogueHoldsARestoreUpOnceItIsEvicted`).
  No time-out can, as [L61](bugs/bug-l61-a-receipt-without-records.md) argues. A server that is stuck in starting holds it up too, until it is stopped.
- If a signed proposal reaches the council after the first server has fetched more, that copy freezes. A second `recover` then begins from it, and loses nothing.

**What remains.** A disk that starts after the last round has asked it is too late. That round [follows the council's decision](bugs/bug-l3323-a-proposal-that-cannot-be-recalled.md). Its copy freezes, and `status` says so. A first server that runs 13fd760d takes no census.

**Tests.** `TestSequencesOfDisastersOverrunNoDiskThatTurnsUp` drains servers, and starts backups and disks of any age before or after a restore is signed. Over ten of its first 66 seeds lost a write before, and none of 606 does now.
`TestABetterDiskOvertakesARestoreThatIsSigned` fails without point 5. On real processes, 2,000 shards were restored twice in a row, and a drained server that ran 13fd760d held a restore up.
