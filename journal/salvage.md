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

A stand-in has not run its requests. A signed put in its ledger may have failed its condition, or be a retry that the shard ignored. Those that could be either go to a person.
Unconfirmed writes are repeated: servers store receipts late, so the last acknowledged writes are usually unconfirmed.

## What went wrong

The answers about holders were first told from a census's by a zero clock alone. A rogue's answer with no clock then held a restore up for ever (`TestAnEarlierTailIsNoBaseOnceTheEpochHasAReceipt`).

The cut was first bounded by the present epoch's base. A stand-in that had missed a survivor's `recover` then deleted a lost write below that base, with no file (`TestALateStandInFillsOnlyOverWhatWasKept`). Now only a restore in the charter narrows the file.

## What is left

- The file is written on the server's one goroutine, which stalls its other shards. No large shard was measured. The commands read a file into memory.
- `discard` stays for a diverged copy, and for frozen copies that leave too few firms for a `recover`.
- A request that a stand-in has not run may have been refused for a lock or a quota. `apply` cannot tell, and repeats it.
