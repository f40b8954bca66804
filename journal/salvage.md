# Salvage: a late disk's writes go into a file

> **Current.**

## The problem

A disk can always arrive a moment after a restore is decided. L3323 was one case: a stand-in starts as the council certifies the era, which then serves without its writes.
A review found two more. A second late restore ignored a better disk (6 seeds of 6), and the advised second `recover` dropped a stand-in's last acknowledged write (14 of 66).
The copy froze, but no command could read it, and the operator was told to delete it.

## The options

| Option | Result |
|---|---|
| Hold the era back, and join the stand-in's ledger to it | Built and rejected. It passed L3323's test, but blocked later restores in two ways and lost a write at a restart. |
| Write a file, and delete the copy at once | Not built. A frozen copy is also what a second `recover`, or a successor that rewinds, begins with. It may be the only copy of the records that *were* kept. |
| Write a file, and delete the copy once others hold the shard | Chosen. A copy is still frozen for some seconds, or while the shard has no full member. |

A server asks the others whether they hold the shard. On two firms' word the file has what lies beyond the base. On one firm's it has the whole copy, since that may be a rogue's.
It also has the whole copy if no restore explains why the copy does not fit. That ends H462, at the price of a file that lists too much.

## What `apply` repeats

"Unchanged since the base" is decided from the key's present record, as a stand-in never had the record at the base. Its index must be at most the base's, and its revision from before the recovery.
Tombstones never expire and the write is conditional, so a second run changes nothing.

A stand-in has not run its requests. One is repeated only if it was no retry, and its client cannot have been told of a refusal. So it goes to a person if its condition may have failed, if it has an idempotency key,
or if any charter that the lost ledger may have gone by has a quota or forbids it (`TestApplyRepeatsNoRequestThatWasRefused`). A lock refuses nothing: the leader orders the write again, and a client that gives up reports the outcome as unknown.
Unconfirmed writes are repeated: servers store receipts late, so the last acknowledged writes are usually unconfirmed.

## What went wrong

The answers about holders were first told from a census's by a zero clock alone. A rogue's answer with no clock then held a restore up for ever (`TestAnEarlierTailIsNoBaseOnceTheEpochHasAReceipt`).

The cut was first bounded by the present epoch's base. A stand-in that had missed a survivor's `recover` then deleted a lost write below that base, with no file (`TestALateStandInFillsOnlyOverWhatWasKept`). Now only a restore in the charter narrows the file.

After `--accept-revived`, a late disk of the restore's era was cut at the successor's base, although that lay in another branch. Its writes below that index were deleted with no file (`TestWhatRevivedWritesDisplaceIsSalvaged`). A copy that lacks a rival base is now salvaged whole.

A late disk could meet a receipt of the new era whose checkpoint it had passed, and so diverge and stay frozen (5 seeds of 20). Only a copy that diverges within its own era now waits for its operator.

## What is left

- The file is written on the server's one goroutine, which stalls its other shards. No large shard was measured. The commands read a file into memory.
- `discard` stays for a diverged copy, and for frozen copies that leave too few firms for a `recover`.
- If a file cannot be written, a frozen copy stays and tries again each minute. A server that must set entries aside stops instead, until there is room (`TestAFaultWhileAFileIsWrittenLosesNoWrite`).
