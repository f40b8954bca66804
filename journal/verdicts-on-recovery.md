# Verdicts on what was known or suspected of recovery and disks

> **Current.**

Independent, model-run reviews of ead48d02 listed every known way to lose data, and leads that nobody had followed. This page says what became of each. "No fix" has its argument beside it. "Open" means that it could be mended, and was not.

## Known losses

| What happens | Verdict |
|---|---|
| One disk is rolled back unseen, a second member is faulty, and the third is out of reach | No fix. To the two that answer, this is a restart beside a dead member, in which the shard must go on |
| Two rogues share a shard | No fix. Two members must be able to go on without the third |
| A `recover` names a faulty survivor | No fix. Nobody else has the writes, or can show that there were more |
| An archive on a busy device lags by minutes | [Mended](bugs/bug-slow-syncs-make-the-archive-lag.md) for any device that can carry its bytes. On one that cannot, either calls or the archive must wait. That goes for the calls that fail once it stops yielding, too |
| A write over three seconds old is lost in `archive-union-wide` | **Open.** It showed again: see below |
| A planned stop leaves the archive short | [Mended](bugs/bug-planned-stop-leaves-the-archive-short.md) |
| Three disks are lost with no archive | No fix. Nothing has the writes, and only a firm knows a place that does not fail with its disk |
| A restore tears payments | No fix for the lost part. To undo the kept part would lose an acknowledged write that others have built on. `torn` names them |
| A restore lacks the last two seconds of a replaced member's disk | No fix. Nothing shows that those entries were final. They are salvaged |
| Old members run on, cut off with a client, during a restore | No fix. They look destroyed. Their lease ends it, and their writes are salvaged |
| A late disk's adds and transactions need a person | No fix. Later writes have been judged without them, so a repeat can break a floor or pay twice |
| A backup leaves out salvage files | [Mended](bugs/bug-backup-drops-the-salvage-file.md) |
| A second restore revives writes | [No fix](bugs/bug-second-restore-revives-given-up-writes.md) |
| A successor revives what a rogue's published restore gave up | No fix. No surviving file differs from a run in which it was never published |
| A rogue's salvage file has a refused write repeated | No fix. A receipt covers the request and its summary, but the rogue is the only holder, and can leave out what came later |
| A restored shard calls a lost transaction aborted, if the drafter's and all new members' clocks are slow | Refuted by reading, from rules 5 on. An era opens at the union's time, which no wall clock holds back (`precedesEra`) |
| `status` advises a lossy `recover`, and a better one a moment later | Not reproduced, in three tries by a tester. The commands and the new members both ask again before an era begins |
| A restart amid a restore forgets a tail's vouches | **Open,** and not tried again. The entries stay on the disk, and are salvaged if the base lacks them |
| A backup without its markers passes for a disk | [Mended](bugs/bug-backup-without-its-markers.md) |
| Two series of imports with different prefixes or unions overwrite each other | **Open,** and not tried again. Revisions of two unions have no order |
| An empty variable empties a record | No fix. The request is the same as that of a caller who means it |
| An overload ends renewed leases | [Mended](bugs/bug-overload-ends-renewed-leases.md) |
| A crash loses lines of the access log | [Mended](bugs/bug-crash-loses-access-log-lines.md) |
| A flipped bit loses a kept receipt | [Mended](bugs/bug-flipped-bit-hides-in-many-receipts.md) |
| A server that restarts every few minutes is never checked for rot | [Mended](bugs/bug-restarts-put-off-the-scrubber.md) |
| Only a unit test guards the layout that 63a61d31 reads | **Open,** as a gap in the tests. No loss is known |

## Wrong answers and stalls

| What happens | Verdict |
|---|---|
| A client misses that a shard has gone back | No fix. It takes the loss of all three disks with no `recover`. Only the entries in between could show it, and they expire |
| A rogue leader of a backdated restore answers at a lost revision | No fix shown, and none tried. Only clocks say how far the lost revisions went |
| A cut-off client reads stale values from old members of which two were also started elsewhere | No fix. Two members are then faulty |
| A key's `version` counts from 1 again, or leaps | No fix for the count, which is lost. No guard passes on it, now [also with the time ahead](bugs/bug-lost-version-passes-when-time-is-ahead.md) |
| `torn` trusts a whole succession | [Mended](bugs/bug-torn-forgets-after-an-outage.md) |
| `torn` is unsure of deletes that found nothing | No fix. Such a delete and a lost one leave the same records, and "unsure" is true |
| One firm's archive alone can be shortened, or its last three seconds missing | No fix. It is byte for byte an honest archive that was copied earlier. Damage to one [is now told](bugs/bug-archive-history-misses-damaged-keys.md) |
| A backup warns of sleeping shards | [Mended](bugs/bug-h3790-a-backup-warns-of-sleeping-shards.md) |
| A client with no rights fills the disks | It still did, and is [mended](bugs/bug-a-client-with-no-rights-fills-the-disks.md) |
| `salvage` holds a file in memory, and `archive export` a shard | **Open,** and not measured |
| After a rebuild from a checkpoint, members show as filling until the gone servers are evicted | No fix. Until then those servers may return with the older versions. The shard serves |
| A slow rogue holds a restore up until it is named as gone | No fix. An honest server on a bad link looks the same |
| After a restore, a hold refuses a series of imports (H3604) | **Open.** To let the middle files through could undo the newer import if the operator stops there. It is a refusal, which a new export ends |

## Leads

| Lead | Verdict |
|---|---|
| `archive export` fails at its default revision; a rebuild exits with 0 at a gap | [Mended](bugs/bug-rebuild-since-drops-the-last-day.md). A rebuild that lacks a whole shard names it |
| A lossless `recover` makes earlier revisions unreadable | **Open.** It is a refusal, and `archive export` has those revisions |
| A restore from a checkpoint drops earlier history, and `missing` is then unsure | No fix. No source has those versions |
| `salvage apply` repeats a lease's grant | [Mended](bugs/bug-salvage-revives-a-lease.md) |
| The repeat of a torn payment gets its first outcome | Kept. Any other answer would have it paid twice on the shards that kept it |
| `status` mentions `discard` for a moment after a lossless recovery | **Open.** `discard` deletes no sound copy |
| Two days of an archive do not rebuild a shard | [Mended](bugs/bug-two-days-do-not-rebuild.md) |
| Given-up writes that only an archive has cannot be salvaged | **Open.** They stay in the archive, and `archive history` lists them as given up |
| `salvage show` lists refused payments | [Mended](bugs/bug-salvage-lists-refused-payments.md) |
| Salvage undoes a delete that found nothing | [Mended](what-salvage-may-repeat.md) |
| Salvage undoes a `clear` or a `revert` | [Mended](bugs/bug-salvage-undoes-a-clear.md) |
| A successor from a disk whose server was started once more reuses revisions | [Mended](bugs/bug-restarted-kept-disk-reuses-revisions.md), but for the disks of earlier releases |
| An index leaves out an unreadable file | [Mended](bugs/bug-an-error-taken-for-an-absence.md) |
| An idle shard is slow to become exportable if its leader keeps no archive | **Open.** It is a refusal for up to a minute |
| A salvage file's warning goes with its server's eviction | [Mended](bugs/bug-evicted-disk-is-never-salvaged.md), and the guide evicts last |
| A backup catches a payment before its outcome | True, and [mended](bugs/bug-backup-lacks-a-payments-outcome.md) |
| The scrubber never returns to old files | [Mended](bugs/bug-damage-goes-unseen.md) |
| 63a61d31's verifier calls a new export damaged; a first `recover` is slow under rules 3 | No fix. Those programs are released, and this one serves no calls under those rules |
| `export --since` after a restore advises parts | Mended: it advises a full export |
| A refill slows down under a `retention` of 5 s | Not tried |
| An amendment makes `export --resume` refuse | **Open.** It is a refusal, and the export begins again |
| A change of `history` frees a quota early | [Mended](bugs/bug-time-leap-frees-a-quota.md) under rules 6 |
| Other places compare a revision with a wall clock | Three more were found, and mended: [a guard](bugs/bug-lost-version-passes-when-time-is-ahead.md), [an export](bugs/bug-archive-export-at-a-lost-revision-when-ahead.md) and in part [a successor](bugs/bug-successor-from-a-kept-disk-reuses-revisions.md) |
| A full disk cannot start | [Mended](bugs/bug-full-disk-cannot-start.md) |
| Members with under 1 GiB free take no seats back after a restart | Refuted. They keep the seats of their last epoch: `TestMembersWithLittleRoomServeAgainAfterARestart` passes with no change |

## The archives' scenarios

Five of the six are back in CI's draw, unchanged. Each was played alone on three cores that also ran builds and other tests, and held at the seeds 11 and 12.

`TestSequencesOfSalvageFilesUndoNothing` mixes slow syncs, two firms' late disks in any order, clients' writes and an eviction. `TestSequencesOfDisastersWithSlowSyncs` found [a seat that never rests](bugs/bug-slow-servers-take-turns.md).

`archive-union-wide` stays out of CI's draw. On three cores that were shared with builds, its 12 servers and 2,000 shards were overloaded: a get took 9 s, and half of the archives lagged by 10 to 18 s. A write of about 10 s was lost, the commands dated the loss truly, and the successor did not serve in full within a minute. Promise 205 makes no exception for full cores, so this is open.

Servers of 15 GB and more were not tried.
