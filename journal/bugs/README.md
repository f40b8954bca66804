# Bugs

Each entry tells how a bug of today's design showed itself, what caused it, and how it was mended. The manual lists [those that are open](../../docs/known-issues.md).
The letter in a bug's name gives its kind, as in the headings below. Bugs of code that has gone are in [superseded/](../superseded/README.md).

## Lost data (L)

- [bug-salvage-undoes-a-clear.md](bug-salvage-undoes-a-clear.md): salvage brought lost keys back under a prefix that `clear` or `revert` had emptied.
- [bug-salvage-undoes-a-lost-vain-delete.md](bug-salvage-undoes-a-lost-vain-delete.md): a lost delete that had found nothing did not keep an older put out.
- [bug-parity-seals-in-the-damage.md](bug-parity-seals-in-the-damage.md): a bit that flipped while a gateway ran still lost its receipts.
- [bug-restored-shard-believes-a-lost-commit.md](bug-restored-shard-believes-a-lost-commit.md): after two restores, one shard committed a payment that another had aborted.
- [bug-restarts-put-off-the-scrubber.md](bug-restarts-put-off-the-scrubber.md): the first check for rot came five minutes after every start.
- [bug-backup-lacks-a-payments-outcome.md](bug-backup-lacks-a-payments-outcome.md): a backup passed for whole while a shard still awaited the outcome of an acknowledged payment.
- [bug-revert-deletes-hidden-keys-after-a-move.md](bug-revert-deletes-hidden-keys-after-a-move.md): a revert to the JSON lines of another union deleted keys that those could not show.
- [bug-restart-abandons-the-archive.md](bug-restart-abandons-the-archive.md): after a restart, a shard that ran no entry was never archived, and its copy was dropped.
- [bug-doubtful-mark-blocks-a-salvage.md](bug-doubtful-mark-blocks-a-salvage.md): the mark of a doubtful write kept a later file from repeating it; without the mark, an older file could undo a delete.
- [bug-second-salvage-undoes-a-transaction.md](bug-second-salvage-undoes-a-transaction.md): a key that salvage left to a person got no mark, so an older file brought it back.
- [bug-backup-without-its-markers.md](bug-backup-without-its-markers.md): a backup without `backup.json` and `0-backup` passed for a disk, and was not checked.
- [bug-late-renewal-ends-at-another-gateway.md](bug-late-renewal-ends-at-another-gateway.md): in an overload, a gateway ended leases whose renewals waited at the firm's other gateway.
- [bug-unlisted-lease-gets-no-notice.md](bug-unlisted-lease-gets-no-notice.md): a gateway told nobody of a late renewal until it had listed that lease.
- [bug-notices-outlast-the-leases.md](bug-notices-outlast-the-leases.md): the notices of late renewals stayed in listings after every lease had ended.
- [bug-flipped-bit-hides-in-many-receipts.md](bug-flipped-bit-hides-in-many-receipts.md): damage beyond the newest 256 MiB of kept receipts went unseen, and lost a receipt.
- [bug-second-restore-revives-given-up-writes.md](bug-second-restore-revives-given-up-writes.md): a backup from before an earlier restore, and far beyond its base, revives given-up writes (open).
- [bug-salvage-undoes-a-delete-that-found-nothing.md](bug-salvage-undoes-a-delete-that-found-nothing.md): a lost put was repeated although a client had deleted its key since the restore.
- [bug-drain-abandons-the-archive.md](bug-drain-abandons-the-archive.md): a server that left a shard while its archive was out never archived the last writes, and said that it was current.
- [bug-forbidden-import-writes-half.md](bug-forbidden-import-writes-half.md): an import into a book wrote the payments without the accounts, and an `--out` replaced a private key.
- [bug-backup-drops-the-salvage-file.md](bug-backup-drops-the-salvage-file.md): a backup left out the only copy of salvaged writes, and was labelled with an older format.
- [bug-archive-without-its-mount.md](bug-archive-without-its-mount.md): a server whose archive's device was not mounted wrote to the root disk, with no warning.
- [bug-two-days-do-not-rebuild.md](bug-two-days-do-not-rebuild.md): daily checkpoints built on earlier ones, so two days were not enough.
- [bug-rebuild-since-drops-the-last-day.md](bug-rebuild-since-drops-the-last-day.md): a late `--since`, days in a second folder, or one wrong clock cost a rebuild its writes or histories.
- [bug-renewals-use-up-the-quota.md](bug-renewals-use-up-the-quota.md): each renewal was a version, so idle locks used up a firm's quota and were lost.
- [bug-lease-at-the-quota-outlasts-the-switch.md](bug-lease-at-the-quota-outlasts-the-switch.md): a lease at the quota could neither be renewed nor end after the switch to rules 6.
- [bug-frozen-holder-keeps-its-leases.md](bug-frozen-holder-keeps-its-leases.md): leases did not end while their holder read no answers.
- [bug-evicted-disk-is-never-salvaged.md](bug-evicted-disk-is-never-salvaged.md): a late disk of an evicted server gave no salvage file, and no word.
- [bug-second-salvage-undoes-a-delete.md](bug-second-salvage-undoes-a-delete.md): an older salvage file brought back a record whose delete a newer file had confirmed.
- [bug-revert-deletes-hidden-keys.md](bug-revert-deletes-hidden-keys.md): a revert to JSON lines deleted the records that the access rules had hidden from their reader.
- [bug-stopped-shard-ends-a-lease-elsewhere.md](bug-stopped-shard-ends-a-lease-elsewhere.md): a put with a lease locked that lease's term until another shard had decided.
- [bug-renewals-stay-on-a-cut-off-gateway.md](bug-renewals-stay-on-a-cut-off-gateway.md): a cut-off gateway held the renewals that another could have made.
- [bug-overload-ends-renewed-leases.md](bug-overload-ends-renewed-leases.md): renewals were shed like any write, while their leases ran down.
- [bug-damage-goes-unseen.md](bug-damage-goes-unseen.md): the scrubber chased new files for ever, and a server whose directory was deleted went on signing.
- [bug-planned-stop-leaves-the-archive-short.md](bug-planned-stop-leaves-the-archive-short.md): a server whose archive lagged exited with 0, and left a gap.
- [bug-slow-syncs-make-the-archive-lag.md](bug-slow-syncs-make-the-archive-lag.md): with syncs of 12 ms every archive fell behind unannounced, and a restore lost 28 s.
- [bug-an-error-taken-for-an-absence.md](bug-an-error-taken-for-an-absence.md): an unreadable folder hid an archive from a rebuild, and an unreadable file of a client's was replaced.
- [bug-l3600-a-bound-on-a-leapt-version.md](bug-l3600-a-bound-on-a-leapt-version.md): a guard with a large bound overwrote a put after two restores.
- [bug-l2410-adopt-to-a-new-key-hides-tails.md](bug-l2410-adopt-to-a-new-key-hides-tails.md): after `adopt` gave disks to new keys, a succession lost writes.
- [bug-l2412-backup-while-catching-up.md](bug-l2412-backup-while-catching-up.md): the backup of a server that was behind lacked earlier writes, unreported.
- [bug-l2411-described-leader-is-trimmed.md](bug-l2411-described-leader-is-trimmed.md): `adopt` dropped writes from a leader's disk that was described, but left out.
- [bug-l2210-cut-log-taken-for-torn.md](bug-l2210-cut-log-taken-for-torn.md): a log that had lost many synced writes was taken for one torn batch.
- [bug-l2254-a-refused-discard.md](bug-l2254-a-refused-discard.md): a refused `discard` left a backup unusable.
- [bug-l61-a-receipt-without-records.md](bug-l61-a-receipt-without-records.md): a rogue that shows a receipt without its records is passed over, if the firms sign that.
- [bug-l1521-given-up-writes-return.md](bug-l1521-given-up-writes-return.md): restoring a backup from before a lossy `recover` brings given-up writes back.
- [bug-l1522-rests-of-old-copies.md](bug-l1522-rests-of-old-copies.md): what was left of old and unchecked copies.
- [bug-l48-a-resumed-machine.md](bug-l48-a-resumed-machine.md): a machine resumed from a snapshot, cut off with a rogue, gives stale reads.
- [bug-l2243-discard-takes-a-sound-copy.md](bug-l2243-discard-takes-a-sound-copy.md): after an unused `recover` and a succession, `discard` deleted sound copies.
- [bug-l2241-adopt-ignores-eras.md](bug-l2241-adopt-ignores-eras.md): `adopt` gave up a later era for a successor on a longer, abandoned branch.
- [bug-l2037-the-newest-backup-freezes.md](bug-l2037-the-newest-backup-freezes.md): the newest backup froze, and a second restore lost more than it had to.
- [bug-l197-an-abandoned-recover.md](bug-l197-an-abandoned-recover.md): anyone could publish a signed, abandoned `recover`, and empty a serving shard; also L643, L1244.
- [bug-l2025-one-stale-disk.md](bug-l2025-one-stale-disk.md): `charter succeed` called a shard whole that lost writes.
- [bug-l2413-a-gateway-published-an-early-eviction.md](bug-l2413-a-gateway-published-an-early-eviction.md): a gateway published an eviction that `charter publish` refused.
- [bug-l2024-a-backup-and-its-lost-key.md](bug-l2024-a-backup-and-its-lost-key.md): a backup was useless without a key that the guide calls optional.
- [bug-l2021-adopt-dropped-the-tail.md](bug-l2021-adopt-dropped-the-tail.md): `adopt` set acknowledged writes aside where it promised to refuse.
- [bug-l2008-slow-clock-after-an-outage.md](bug-l2008-slow-clock-after-an-outage.md): memos were stamped by a slow clock, and lapsed when it was replaced.
- [bug-l2004-forgotten-overrules-committed.md](bug-l2004-forgotten-overrules-committed.md): a restored shard said that it had forgotten a payment, which aborted one half.
- [bug-l2020-a-successor-that-never-served.md](bug-l2020-a-successor-that-never-served.md): a second succession lost acknowledged writes, with every disk intact.
- [bug-l2023-signed-before-it-was-checked.md](bug-l2023-signed-before-it-was-checked.md): `propose` and `approve` signed a `recover` that emptied a serving shard.
- [bug-l2022-a-survivor-overruled.md](bug-l2022-a-survivor-overruled.md): the commands published a lossy `recover` over a running survivor.
- [bug-l600-rogue-outbids-the-third-member.md](bug-l600-rogue-outbids-the-third-member.md): a rogue's longer ledger shut out the third member's, after a restart.
- [bug-l10-receipts-and-the-clock.md](bug-l10-receipts-and-the-clock.md): kept receipts expire by the time for which their archive has been open, and never by the wall clock.
- [bug-l220-archive-after-a-power-cut.md](bug-l220-archive-after-a-power-cut.md): its folder and its manifest were not synced in order.
- [bug-l221-requests-that-were-misread.md](bug-l221-requests-that-were-misread.md): compressed, multipart and missing bodies, ignored conditions, and empty parameters.
- [bug-l210-empty-by-accident.md](bug-l210-empty-by-accident.md): no command takes an empty value, flag, setting or variable for a wish.
- [bug-l211-damaged-backup.md](bug-l211-damaged-backup.md): a copy lists its files, and is checked when it is first shown.
- [bug-l212-unsynced-folders.md](bug-l212-unsynced-folders.md): commands sync the folder of each file that they save.
- [bug-l560-evicted-survivor.md](bug-l560-evicted-survivor.md): an evicted server could not be the survivor of a `recover`, so its last copy was of no use.
- [bug-l561-own-entries-set-aside.md](bug-l561-own-entries-set-aside.md): a server asked others for entries that only it had, set aside.
- [bug-l562-advice-without-the-last-copy.md](bug-l562-advice-without-the-last-copy.md): `status` advised an empty base while the last copy was merely down.
- [bug-l641-base-behind-the-disks.md](bug-l641-base-behind-the-disks.md): a named base or a successor dropped the last second of writes, though surviving disks held them.
- [bug-l642-old-records-below-a-gap.md](bug-l642-old-records-below-a-gap.md): the last records of a shard were not offered as a base if their server had stood in since.
- [bug-l643-slips-in-a-recovery.md](bug-l643-slips-in-a-recovery.md): a mistyped or overtaken `recover` was published, and a disk that was newer than its manifest was adopted.
- [bug-l644-advice-before-all-were-asked.md](bug-l644-advice-before-all-were-asked.md): `status` advised a base that lost writes while servers were still gathering the ledger.
- [bug-l1002-l1004-advice-that-loses-writes.md](bug-l1002-l1004-advice-that-loses-writes.md): advice came before a returning or cut-off server had given what it had, and a stand-in dropped a receipt that joins two ledgers.
- [bug-l1003-a-stand-in-of-two-turns.md](bug-l1003-a-stand-in-of-two-turns.md): a server that had stood in twice was never asked for the end of its first turn.
- [bug-l563-last-records-outside-the-home.md](bug-l563-last-records-outside-the-home.md): the last records were at a former stand-in, and the newest writes at the next.
- [bug-l622-import-undoes-a-program.md](bug-l622-import-undoes-a-program.md): an import of changes overwrote what programs had written through the same client.
- [bug-l623-curl-with-an-unset-variable.md](bug-l623-curl-with-an-unset-variable.md): `curl -d "$UNSET"`, or a pipe that had failed, emptied a record.
- [bug-l564-scattered-ledger.md](bug-l564-scattered-ledger.md): parts of the ledger at former stand-ins and drained servers were never asked for.
- [bug-l625-create-beside-write.md](bug-l625-create-beside-write.md): signers were shown "only create" for a firm that could overwrite.
- [bug-l626-copy-without-its-manifest.md](bug-l626-copy-without-its-manifest.md): a server started on a backup that had lost `backup.json`, whatever else it had lost.
- [bug-l1240-a-longer-history.md](bug-l1240-a-longer-history.md): after a term was made longer, no fill ended, and old versions went with the servers that had them.
- [bug-l1243-a-stand-ins-backup.md](bug-l1243-a-stand-ins-backup.md): a successor dropped the writes in a stand-in's backup, and froze the only copy of its base.
- [bug-l1244-a-backdated-block.md](bug-l1244-a-backdated-block.md): one councillor could choose a block's time, and so use a `recover` that had long lapsed.
- [bug-l2040-history-lost-in-a-move.md](bug-l2040-history-lost-in-a-move.md): servers that were filling believed each other that versions had expired.
- [bug-l2041-a-late-commit-cuts-history.md](bug-l2041-a-late-commit-cuts-history.md): a fill stopped at an old revision that stood in front of newer ones.
- [bug-l2320-hours-late-under-earlier-rules.md](bug-l2320-hours-late-under-earlier-rules.md): what was left of L2041 before rules 4.
- [bug-l2240-the-last-full-member-evicted.md](bug-l2240-the-last-full-member-evicted.md): the check for K2 refuses that, at gateways too.
- [bug-l2391-evictions-signed-unchecked.md](bug-l2391-evictions-signed-unchecked.md): `propose` and `approve` signed an eviction that `publish` refuses.
- [bug-l2242-a-backup-in-a-used-directory.md](bug-l2242-a-backup-in-a-used-directory.md): files that a manifest did not list were ignored.
- [bug-l2244-a-stand-in-that-returns-late.md](bug-l2244-a-stand-in-that-returns-late.md): a ledger with no records was compared only with the newest base.
- [bug-l2445-a-recover-that-is-dated-early.md](bug-l2445-a-recover-that-is-dated-early.md): whether a vote may be lost went by the drafter's clock.
- [bug-l2500-repeats-across-the-switch.md](bug-l2500-repeats-across-the-switch.md): a repeat missed the memo of a copy that went by other rules, rights or programs.
- [bug-l3000-a-restart-lets-a-shard-leap.md](bug-l3000-a-restart-lets-a-shard-leap.md): one restart handed a shard to three fast clocks.
- [bug-l3002-half-of-the-clocks-slow.md](bug-l3002-half-of-the-clocks-slow.md): before rules 4, two slow firms of four or five let repeats pay twice.
- [bug-l3420-holding-a-series-back.md](bug-l3420-holding-a-series-back.md): older changes undid what an import of another prefix had found the same.
- [bug-l3427-a-guard-from-before-the-restore.md](bug-l3427-a-guard-from-before-the-restore.md): a client that had not heard of a restore let a guard on a lost version hold.
- [bug-l3540-a-takeover-undid-a-newer-import.md](bug-l3540-a-takeover-undid-a-newer-import.md): older changes took over what a newer trial had imported.
- [bug-l3543-an-era-with-no-entry.md](bug-l3543-an-era-with-no-entry.md): no version leapt if a restored era had no entry.
- [bug-l3601-a-restore-drops-a-hold.md](bug-l3601-a-restore-drops-a-hold.md): a restore dropped the hold on an older series.
- [bug-l3546-old-snapshots-pass-for-whole.md](bug-l3546-old-snapshots-pass-for-whole.md): open: a guard on a lost version holds in a successor from old snapshots.
- [bug-l3362-an-old-gateways-chain.md](bug-l3362-an-old-gateways-chain.md): an old gateway's Txn with a read at a revision applied twice under rules 4.
- [bug-l1520-restarts-push-out-a-seal.md](bug-l1520-restarts-push-out-a-seal.md): after 64 restarts, the councillors could not show a disk to be old.
- [bug-l1521-a-backup-from-before-a-recover.md](bug-l1521-a-backup-from-before-a-recover.md): the last copy of a shard was shown as frozen, and offered as no base.
- [bug-l1522-disks-of-an-abandoned-successor.md](bug-l1522-disks-of-an-abandoned-successor.md): a successor that was founded again could not take the disks that the first had adopted.
- [bug-l1524-l1525-two-gaps-in-the-checks-of-a-recover.md](bug-l1524-l1525-two-gaps-in-the-checks-of-a-recover.md): an abandoned tail hid a stand-in's writes, and a shard that only paused could be emptied.
- [bug-l1526-l1528-what-disks-held-and-did-not-show.md](bug-l1526-l1528-what-disks-held-and-did-not-show.md): a successor missed entries that were set aside and earlier tails, and an epoch's first entry hid a tail.
- [bug-l1529-a-tail-that-expires.md](bug-l1529-a-tail-that-expires.md): after an hour a former member could no longer show its last writes.
- [bug-l1720-w1721-a-tail-of-the-wrong-epoch.md](bug-l1720-w1721-a-tail-of-the-wrong-epoch.md): a successor began on an abandoned tail, or called an early one whole.
- [bug-l1800-a-given-up-fill-expires-live-values.md](bug-l1800-a-given-up-fill-expires-live-values.md): after a `recover`, a copy that had been filling deleted values that were live again.
- [bug-l2081-interrupted-put-writes-half.md](bug-l2081-interrupted-put-writes-half.md): Ctrl-C ended a pipe, and `put` took the half for the whole.
- [bug-l2340-put-stores-a-dash.md](bug-l2340-put-stores-a-dash.md): `put KEY - < file` stored a dash.
- [bug-l2082-late-import-batch.md](bug-l2082-late-import-batch.md): a stalled import woke, and set records back.
- [bug-l3120-two-series.md](bug-l3120-two-series.md): two series of imports with nested prefixes undid each other.
- [bug-l3121-another-file-finishes.md](bug-l3121-another-file-finishes.md): another file finished an interrupted import.
- [bug-l2083-import-series-stuck.md](bug-l2083-import-series-stuck.md): a repeated full import reopened old changes, and one conflict ended a series.
- [bug-l2084-nginx-empties-a-record.md](bug-l2084-nginx-empties-a-record.md): nginx gave an empty stream a length, which got it past the guard.
- [bug-l2086-full-receipts-disk-hangs.md](bug-l2086-full-receipts-disk-hangs.md): a gateway with a full disk neither exited nor answered.
- [bug-l3122-damaged-receipts.md](bug-l3122-damaged-receipts.md): a gateway started in silence on damaged files of receipts.
- [bug-l2087-receipts-lost-to-one-bit.md](bug-l2087-receipts-lost-to-one-bit.md): Pebble took damage for a crash, and dropped receipts.
- [bug-l2010-paused-gateway-pays-again.md](bug-l2010-paused-gateway-pays-again.md): requests waited in a paused gateway's kernel until their idempotency keys had lapsed.
- [bug-l2342-expect-with-no-if.md](bug-l2342-expect-with-no-if.md): the Go client ignored a revision that was meant as a condition.
- [bug-l2740-a-lone-member-overrun.md](bug-l2740-a-lone-member-overrun.md): a `recover` emptied shards whose surviving member was back.
- [bug-l2822-a-stand-in-under-a-new-key.md](bug-l2822-a-stand-in-under-a-new-key.md): a restore lost the last writes on a stand-in's disk whose key was lost.
- [bug-l2823-the-first-servers-own-disk.md](bug-l2823-the-first-servers-own-disk.md): a late disk dropped the last trace of lost writes, if its server had begun the era.
- [bug-l2824-a-replaced-members-tail.md](bug-l2824-a-replaced-members-tail.md): a replaced member dropped the writes that a restore had given up, with no word.
- [bug-l2825-an-adopted-tail.md](bug-l2825-an-adopted-tail.md): `adopt` took a disk whose tail an earlier `recover` had given up.
- [bug-l2826-a-shorter-branch.md](bug-l2826-a-shorter-branch.md): given-up writes returned from a shorter branch, and nobody was told.
- [bug-l2830-rival-branches-by-length.md](bug-l2830-rival-branches-by-length.md): `adopt` compared rival branches by their length.
- [bug-l2831-a-stand-in-fills-over-lost-writes.md](bug-l2831-a-stand-in-fills-over-lost-writes.md): a late stand-in filled over the last ledger of lost writes.
- [bug-l2960-a-stand-in-overrun.md](bug-l2960-a-stand-in-overrun.md): a `recover` emptied shards beside a surviving stand-in.
- [bug-l3020-a-shorter-branch-overrun.md](bug-l3020-a-shorter-branch-overrun.md): a restore from a longer, older branch overran a surviving member, whose copy was then replaced.
- [bug-l3140-a-predecessors-backups-left-out.md](bug-l3140-a-predecessors-backups-left-out.md): a second succession refused the backups from before the first.
- [bug-l3143-versions-below-a-hole.md](bug-l3143-versions-below-a-hole.md): after a restore, refills dropped the histories that an older backup had brought.
- [bug-l3144-a-retired-servers-backup.md](bug-l3144-a-retired-servers-backup.md): a retired server's backup was useless without its key.
- [bug-l3522-a-key-that-is-created-again.md](bug-l3522-a-key-that-is-created-again.md): a guard held on a lost version, if the backup had the key's creation as prepared.
- [bug-l3521-a-rewind-to-an-unserved-era.md](bug-l3521-a-rewind-to-an-unserved-era.md): a successor went back to the base of a restore that had never served.
- [bug-l3520-a-frozen-survivors-tail.md](bug-l3520-a-frozen-survivors-tail.md): a successor dropped the tail of a disk that an unserved era had frozen.
- [bug-l3444-a-disk-with-a-later-amendment.md](bug-l3444-a-disk-with-a-later-amendment.md): `adopt` said to leave out the newest disk, if it knew one more amendment.
- [bug-l3441-a-retired-servers-own-disk.md](bug-l3441-a-retired-servers-own-disk.md): a retired server's own disk was useless without its key.
- [bug-l3320-an-evicted-servers-backup.md](bug-l3320-an-evicted-servers-backup.md): an empty shard was advised beside an evicted server's backup.
- [bug-l3321-a-tail-set-aside.md](bug-l3321-a-tail-set-aside.md): a surviving stand-in cost a replaced member its last writes.
- [bug-l3322-succeed-refused-an-evicted-backup.md](bug-l3322-succeed-refused-an-evicted-backup.md): `charter succeed` refused an evicted server's backup.
- [bug-l3161-a-late-recover-hid-a-restore.md](bug-l3161-a-late-recover-hid-a-restore.md): an unused `recover` let a late disk drop the last trace of a write.
- [bug-l3323-a-proposal-that-cannot-be-recalled.md](bug-l3323-a-proposal-that-cannot-be-recalled.md): an era began beside a better disk, if the council had its proposal already.
- [bug-l3021-an-earlier-eras-backup-overrun.md](bug-l3021-an-earlier-eras-backup-overrun.md): a backup from before another `recover` held no restore up.
- [bug-l3022-a-drained-servers-disk-overrun.md](bug-l3022-a-drained-servers-disk-overrun.md): a drained server's disk held no restore up.
- [bug-l2961-a-restart-forgets-a-survivor.md](bug-l2961-a-restart-forgets-a-survivor.md): after a restart, a `recover` no longer waited for its survivor.
- [bug-l2963-members-that-are-back-unheard.md](bug-l2963-members-that-are-back-unheard.md): the second signing of a `recover` passed over members that were back.
- [bug-l761-tail-of-an-earlier-epoch.md](bug-l761-tail-of-an-earlier-epoch.md): a `recover` dropped writes that a sound disk held from an earlier epoch.
- [bug-l563-ledger-shown-to-outsiders.md](bug-l563-ledger-shown-to-outsiders.md): a member that was cut off showed its ledger to any possible stand-in. Fixed under rules 4, but for a successor union.

## Wrong answers (W)

- [bug-restarted-kept-disk-reuses-revisions.md](bug-restarted-kept-disk-reuses-revisions.md): one start of a surviving server hid how far the time was ahead. Open for the disks of earlier releases.
- [bug-successor-from-a-kept-disk-reuses-revisions.md](bug-successor-from-a-kept-disk-reuses-revisions.md): a kept disk was dated too late, which hid how far the time was ahead.
- [bug-archive-export-at-a-lost-revision-when-ahead.md](bug-archive-export-at-a-lost-revision-when-ahead.md): a bound by the wall clock let an export through at a lost revision.
- [bug-lost-version-passes-when-time-is-ahead.md](bug-lost-version-passes-when-time-is-ahead.md): a revision was compared with a restore's date, and a guard on a lost version passed.
- [bug-archive-history-misses-damaged-keys.md](bug-archive-history-misses-damaged-keys.md): damage to a list of keys, or a removed file, hid a version in silence.
- [bug-verify-blames-a-rotated-key.md](bug-verify-blames-a-rotated-key.md): an honest archive was called short for what its server's next key had vouched for.
- [bug-revert-denies-its-own-write.md](bug-revert-denies-its-own-write.md): a key that a program updated after its revert was reported as left alone.
- [bug-unknown-salts-spread-by-honest-refills.md](bug-unknown-salts-spread-by-honest-refills.md): a salt that one lie had made unknown was lost by later refills too.
- [bug-fill-keeps-false-salts.md](bug-fill-keeps-false-salts.md): a rogue supplier could plant false salts, and confirm them if it stayed.
- [bug-header-revision-misses-a-put.md](bug-header-revision-misses-a-put.md): a get's header can lie below an answered put of another shard.
- [bug-one-key-watch-hides-a-restore.md](bug-one-key-watch-hides-a-restore.md): a watch of one key was not told that a restore had set the key back.
- [bug-header-stands-still-without-councillors.md](bug-header-stands-still-without-councillors.md): a gateway that is cut off from the councillors gave gets ever older headers; open while no machine has the time.
- [bug-timeless-rogue-stalls-a-shard-for-ten-seconds.md](bug-timeless-rogue-stalls-a-shard-for-ten-seconds.md): three waits in a row outlasted a call, on a crowded machine (shorter now, but open on very slow disks).
- [bug-a-test-of-the-archive-hangs.md](bug-a-test-of-the-archive-hangs.md): the writer read a test's blocking clock under its lock.
- [bug-a-passing-time-out-holds-a-fetch.md](bug-a-passing-time-out-holds-a-fetch.md): a wait that was set in a moment of long queues kept a stand-in from its base for 20 s.
- [bug-ordered-get-fails-on-a-timeless-gateway.md](bug-ordered-get-fails-on-a-timeless-gateway.md): without the time, a get of an old value hung if a member stalled, and a header was low during a jump.
- [bug-put-below-an-answered-revision.md](bug-put-below-an-answered-revision.md): a rogue leader can date a put early, after an undated get has missed it.
- [bug-restore-ends-a-renewed-lease-early.md](bug-restore-ends-a-renewed-lease-early.md): a restore lost a renewal, and kept its lease.
- [bug-successor-reuses-lost-revisions.md](bug-successor-reuses-lost-revisions.md): a successor did not add the time that had passed since its backups.
- [bug-time-leap-frees-a-quota.md](bug-time-leap-frees-a-quota.md): a quota went by the shard's clock, and its values by age.
- [bug-salvage-lists-refused-payments.md](bug-salvage-lists-refused-payments.md): a salvage file's list did not tell a payment that was made from one that was only asked for.
- [bug-large-read-txn-invalid-in-a-failover.md](bug-large-read-txn-invalid-in-a-failover.md): a sound read was called invalid beside a stand-in.
- [bug-verify-blames-a-crashed-server.md](bug-verify-blames-a-crashed-server.md): a crash, a seat that came back and an abandoned successor each made an honest archive look cut or damaged.
- [bug-torn-forgets-after-an-outage.md](bug-torn-forgets-after-an-outage.md): `torn` missed tears after a long outage or in a successor from snapshots, and `missing` listed sound credits.
- [bug-archive-export-at-a-lost-revision.md](bug-archive-export-at-a-lost-revision.md): after a restore, an export at an old revision split payments with no word.
- [bug-batch-ignores-its-idempotency-key.md](bug-batch-ignores-its-idempotency-key.md): the repeat of a short payment was paid.
- [bug-policy-denies-a-paid-repeat.md](bug-policy-denies-a-paid-repeat.md): a gateway's policy denied before it looked for the record.
- [bug-untaken-branch-escapes-the-rules.md](bug-untaken-branch-escapes-the-rules.md): the books did not bind a branch that a compared value passed over.
- [bug-receipts-show-more-than-was-paid.md](bug-receipts-show-more-than-was-paid.md): records that share a credit can claim more than it. Open.
- [bug-two-framings-accepted.md](bug-two-framings-accepted.md): a request with two framings was stored with its chunks' marks.
- [bug-salvage-revives-a-lease.md](bug-salvage-revives-a-lease.md): `salvage apply` repeated a lease's grant, and stopped for good at an import's bookmark.
- [bug-revert-says-set-back.md](bug-revert-says-set-back.md): a repeated revert took its first outcomes for new ones.
- [bug-releases-store-an-issue-apart.md](bug-releases-store-an-issue-apart.md): two releases stored one issue's idempotency key in different places. Open at gateways of ead48d02.
- [bug-repeated-issue-takes-both-branches.md](bug-repeated-issue-takes-both-branches.md): the tries of one issue stored its idempotency key in different places.
- [bug-restored-shard-drops-consents.md](bug-restored-shard-drops-consents.md): after a restore, a transaction was rewritten without its consents.
- [bug-restore-makes-a-repeat-pay-twice.md](bug-restore-makes-a-repeat-pay-twice.md): only the record's shard could stop a repeat.
- [bug-one-idempotency-key-pays-twice.md](bug-one-idempotency-key-pays-twice.md): an idempotency key counted only for the lowest key.
- [bug-short-payment-is-paid-behind-nginx.md](bug-short-payment-is-paid-behind-nginx.md): a late copy of a batch paid what was called short.
- [bug-paid-batch-repeat-is-denied.md](bug-paid-batch-repeat-is-denied.md): a denial was passed on with no look at the record.
- [bug-payment-in-else-pays-twice.md](bug-payment-in-else-pays-twice.md): only a put in the first branch counted as a record.
- [bug-lost-record-repeat-is-denied.md](bug-lost-record-repeat-is-denied.md): a record that a restore had lost let a denial stand.
- [bug-named-batch-calls-a-paid-payment-short.md](bug-named-batch-calls-a-paid-payment-short.md): the repeat of a batch took a lost or deleted record for a short payment.
- [bug-named-batch-pays-after-a-grant.md](bug-named-batch-pays-after-a-grant.md): a change of rights moved the claims by which a batch's copies agree.
- [bug-named-batch-pays-after-the-switch.md](bug-named-batch-pays-after-the-switch.md): the switch to rules 6 moved those claims too.
- [bug-named-batch-pays-twice.md](bug-named-batch-pays-twice.md): only a record, which can be deleted, kept a batch's repeat from paying.
- [bug-named-batch-calls-its-own-payment-a-conflict.md](bug-named-batch-calls-its-own-payment-a-conflict.md): a batch's repeat took a replaced record for another payment's.
- [bug-raced-copies-of-a-batch-pay-twice.md](bug-raced-copies-of-a-batch-pay-twice.md): under rules 5, copies that split a batch differently did not stop each other.
- [bug-part-of-a-batch-pays-a-new-account-twice.md](bug-part-of-a-batch-pays-a-new-account-twice.md): claims at a batch's first record let another batch under its key pay again. They now have one place.
- [bug-policy-403-leaves-a-batch-unclaimed.md](bug-policy-403-leaves-a-batch-unclaimed.md): a policy denied a named batch before it looked for a copy, or stopped one.
- [bug-unmarked-lease-lasts-twice-its-ttl.md](bug-unmarked-lease-lasts-twice-its-ttl.md): a lease at the quota got a second term after its last renewal.
- [bug-switch-moves-a-batchs-claims.md](bug-switch-moves-a-batchs-claims.md): where an amendment had shut all keys, the switch to rules 6 made a batch's repeat pay again.
- [bug-held-copy-pays-a-conflict.md](bug-held-copy-pays-a-conflict.md): a copy that sees no delete paid what its repeat had called a conflict.
- [bug-resent-rest-of-a-batch-is-called-unpaid.md](bug-resent-rest-of-a-batch-is-called-unpaid.md): a part of a batch under the same idempotency key was called invalid, and then paid.
- [bug-rules-5-batch-pays-after-a-conflict.md](bug-rules-5-batch-pays-after-a-conflict.md): a held first copy paid once the record in its way was deleted.
- [bug-rules-5-blind-payer-repeat-pays-twice.md](bug-rules-5-blind-payer-repeat-pays-twice.md): a later copy paid though it could not look at the record.
- [bug-named-batch-never-pays-a-reused-record.md](bug-named-batch-never-pays-a-reused-record.md): a named batch asked for a key that was never written.
- [bug-paid-repeat-is-denied-once-its-record-is-consumed.md](bug-paid-repeat-is-denied-once-its-record-is-consumed.md): a forbidden transaction with a record lost its idempotency key.
- [bug-comparison-is-taken-for-a-label.md](bug-comparison-is-taken-for-a-label.md): a verdict named the wrong branch.
- [bug-late-copy-after-a-denial.md](bug-late-copy-after-a-denial.md): behind nginx, a copy of a denied write applied after a grant.
- [bug-fresh-consent-is-called-used.md](bug-fresh-consent-is-called-used.md): the client guessed that a denied payment had been made.
- [bug-leased-txn-trusts-a-lost-version.md](bug-leased-txn-trusts-a-lost-version.md): the gateway judged a guard on a version by itself.
- [bug-leased-repeat-is-denied.md](bug-leased-repeat-is-denied.md): the denial of one step of an etcd Txn was passed on with no look at the record.
- [bug-paid-consent-repeat-is-denied.md](bug-paid-consent-repeat-is-denied.md): a lapsed or spent consent hid that its payment was made.
- [bug-revoked-consent-still-counts.md](bug-revoked-consent-still-counts.md): a revoked client's consent passed if it lent no right.
- [bug-netting-of-a-failed-listing.md](bug-netting-of-a-failed-listing.md): the manual's netting took a failed listing for an empty day, and netted earlier days again.
- [bug-books-skips-a-book.md](bug-books-skips-a-book.md): `--books`, `--sum` and parts that are not whole exited with 3, though they lacked keys.
- [bug-batch-receipt-counts-a-credit-twice.md](bug-batch-receipt-counts-a-credit-twice.md): anyone could repeat a credit in a genuine receipt, and a snapshot could show a forged consent.
- [bug-get-misses-an-earlier-put.md](bug-get-misses-an-earlier-put.md): a get passed over a write that already had its revision.
- [bug-w4202-a-lagging-archive-looked-current.md](bug-w4202-a-lagging-archive-looked-current.md): an archive that lagged was dated as current.
- [bug-w33-a-mistaken-recover.md](bug-w33-a-mistaken-recover.md): after a mistaken `recover`, a client cut off with the old members read stale values.
- [bug-w2400-h2401-watches-after-a-pause.md](bug-w2400-h2401-watches-after-a-pause.md): Python got another watch's events, and new watches were cancelled or silently dead.
- [bug-w185-a-version-repeats.md](bug-w185-a-version-repeats.md): after a restore, a comparison of `version` could hold for another value.
- [bug-w2440-turned-down-for-the-other-branch.md](bug-w2440-turned-down-for-the-other-branch.md): a blind sum and large gets turned a transaction down in the branch that it did not take.
- [bug-w2441-false-short-after-the-switch.md](bug-w2441-false-short-after-the-switch.md): a vote now says whether its shortfall was guarded.
- [bug-w3181-a-restore-while-revisions-are-ahead.md](bug-w3181-a-restore-while-revisions-are-ahead.md): a `recover` lapses by clocks, and not by revisions.
- [bug-w3400-a-leader-holds-its-clock-back.md](bug-w3400-a-leader-holds-its-clock-back.md): a rogue leader put a payment before an earlier add
- [bug-w3564-a-second-restart-forgets.md](bug-w3564-a-second-restart-forgets.md): the disk must keep the used time
- [bug-w2621-two-fast-clocks.md](bug-w2621-two-fast-clocks.md): two fast clocks put a shard's writes after later ones.
- [bug-w3367-a-repeat-called-invalid.md](bug-w3367-a-repeat-called-invalid.md): after a restore, the repeat of a transaction that had applied heard "invalid".
- [bug-w3100-denied-read-of-the-past.md](bug-w3100-denied-read-of-the-past.md): a repeat whose read at a revision was denied heard "no effect".
- [bug-w3124-the-other-door.md](bug-w3124-the-other-door.md): a transaction of one write was no repeat at the other door.
- [bug-w3221-found-by-deals.md](bug-w3221-found-by-deals.md): a repeat had an effect too many, and a lagging server called a step malformed.
- [bug-w3421-another-records-memo.md](bug-w3421-another-records-memo.md): a repeat took another record's memo for an old gateway's.
- [bug-w3422-a-txn-put-a-reserved-key.md](bug-w3422-a-txn-put-a-reserved-key.md): an etcd Txn could put a key that listings hide.
- [bug-w3425-denied-in-another-form.md](bug-w3425-denied-in-another-form.md): without rights, a repeat in another form or through another client heard "no effect".
- [bug-w3582-quick-restarts-gain-time.md](bug-w3582-quick-restarts-gain-time.md): quick restarts took the union's time ahead.
- [bug-w2702-repeats-that-read-the-past.md](bug-w2702-repeats-that-read-the-past.md): repeats of an etcd Txn that reads at a revision were answered wrongly.
- [bug-w2520-fragments-interleave.md](bug-w2520-fragments-interleave.md): another watch's response came between fragments, and was dropped.
- [bug-w2209-one-memo.md](bug-w2209-one-memo.md): under rules 4, a transaction that compares values has one memo.
- [bug-w2248-fetch-stops-short.md](bug-w2248-fetch-stops-short.md): a server with more amendments counted as agreeing.
- [bug-w2206-refusals-use-up-the-key.md](bug-w2206-refusals-use-up-the-key.md): a step before the refusal left a memo.
- [bug-w2202-adds-out-of-real-order.md](bug-w2202-adds-out-of-real-order.md): beside slow clocks, adds were not strictly serializable.
- [bug-w2220-denied-for-the-other-branch.md](bug-w2220-denied-for-the-other-branch.md): a repeat was denied for a put in the branch that it did not take.
- [bug-w2205-two-conditions-one-repeat.md](bug-w2205-two-conditions-one-repeat.md): the hash of a request lacked the kind of its condition.
- [bug-w2011-rights-before-the-memo.md](bug-w2011-rights-before-the-memo.md): shards judged rights before they looked for a memo.
- [bug-w2005-false-short.md](bug-w2005-false-short.md): nothing kept a credit from overtaking an add that was judged short.
- [bug-w2026-a-drafters-slow-clock.md](bug-w2026-a-drafters-slow-clock.md): a drafter's slow clock hid a recovery from readers.
- [bug-w2065-councillor-that-was-away.md](bug-w2065-councillor-that-was-away.md): whoever hears of a later charter asks for it.
- [bug-w2392-quorum-of-retired-councillors.md](bug-w2392-quorum-of-retired-councillors.md): `CatchUp` asked no server once councillors had answered that were all retired.
- [bug-w2012-memo-on-the-wrong-key.md](bug-w2012-memo-on-the-wrong-key.md): every try names the lowest key, and repeats still find the memos of older gateways.
- [bug-w2007-refused-leaves-a-memo.md](bug-w2007-refused-leaves-a-memo.md): a try that only reads is in doubt too, if it has an idempotency key.
- [bug-w1220-replayed-step-settles-a-key.md](bug-w1220-replayed-step-settles-a-key.md): a step that was sent again made a get stale. It takes rules 3.
- [bug-w1222-repeat-denied-for-its-own-key.md](bug-w1222-repeat-denied-for-its-own-key.md): the repeat of a payment was denied for the record that it had created.
- [bug-w903-salt-of-a-delete.md](bug-w903-salt-of-a-delete.md): a fill stored a salt that nothing had checked.
- [bug-w900-silence-ends-a-history.md](bug-w900-silence-ends-a-history.md): two slow members and a stand-in made versions look expired.
- [bug-w11-node-repeats-a-write.md](bug-w11-node-repeats-a-write.md): one function picks the gRPC code for every call that may have had its effect.
- [bug-w163-piped-files-called-invalid.md](bug-w163-piped-files-called-invalid.md): the verifier read a pipe twice.
- [bug-w165-guide-lets-node-deposit-twice.md](bug-w165-guide-lets-node-deposit-twice.md): a condition does not make a library's retries safe.
- [bug-w167-redirect-to-another-key.md](bug-w167-redirect-to-another-key.md): a path with a doubled slash was redirected to another key.
- [bug-w230-rule-that-protects-nothing.md](bug-w230-rule-that-protects-nothing.md): the prefix `f1/*` left `f1/trade` open, and a rules file of `null` opened everything.
- [bug-w200-settings-misread.md](bug-w200-settings-misread.md): quotes and comments became part of a path, and 0512 was octal.
- [bug-w201-genuine-receipt-called-invalid.md](bug-w201-genuine-receipt-called-invalid.md): a receipt is found in whatever text holds it, or gets no verdict.
- [bug-w620-old-outcome-at-a-new-revision.md](bug-w620-old-outcome-at-a-new-revision.md): a resent write that changed nothing was answered, and signed for, as of the wrong moment.
- [bug-w624-receipt-of-a-repeat.md](bug-w624-receipt-of-a-repeat.md): the verifier said that the true value did not match, and a gateway kept two receipts for one write.
- [bug-w2042-histories-cut-while-seats-move.md](bug-w2042-histories-cut-while-seats-move.md): three members that were filling were taken to show expiry.
- [bug-w2043-refills-end-the-window.md](bug-w2043-refills-end-the-window.md): a guard against late commits gave up the whole history window.
- [bug-w2250-a-switch-shuts-out-versions.md](bug-w2250-a-switch-shuts-out-versions.md): a drained server with no seat was not asked for its rules.
- [bug-w2201-a-history-and-a-revocation.md](bug-w2201-a-history-and-a-revocation.md): a denied ask looked like expiry.
- [bug-w2208-w2225-compacted-by-a-fast-clock.md](bug-w2208-w2225-compacted-by-a-fast-clock.md): a client judged the history window by its own clock.
- [bug-w2035-h2036-versions-that-nobody-has.md](bug-w2035-h2036-versions-that-nobody-has.md): a recovered shard filled for ever, and one missing version stopped `torn`.
- [bug-w2249-unsure-counted-as-torn.md](bug-w2249-unsure-counted-as-torn.md): `torn` counted whole transactions as torn.
- [bug-w2543-older-verifier-says-invalid.md](bug-w2543-older-verifier-says-invalid.md): the older verifier called the receipts of rules 4 invalid.
- [bug-w2089-listing-cut-by-an-amendment.md](bug-w2089-listing-cut-by-an-amendment.md): a listing lacked keys after an amendment, with status 0.
- [bug-w2085-null-if-drops-the-guard.md](bug-w2085-null-if-drops-the-guard.md): a null list was taken as an empty one.
- [bug-w2088-unavailable-but-applied.md](bug-w2088-unavailable-but-applied.md): gRPC gives a broken connection the code of a refusal.
- [bug-w2090-watch-after-a-put-skips.md](bug-w2090-watch-after-a-put-skips.md): a watch from a put's revision skipped later writes.
- [bug-w2091-receipt-trailer-too-big.md](bug-w2091-receipt-trailer-too-big.md): a long receipt made Python fail a Txn that had applied.
- [bug-w2980-a-revoked-clients-repeat.md](bug-w2980-a-revoked-clients-repeat.md): a repeat was denied, though its first copy had applied.
- [bug-w2222-python-watch-gets-anothers-events.md](bug-w2222-python-watch-gets-anothers-events.md): a Python watch was given another's events.
- [bug-w2029-missing-on-a-busy-key.md](bug-w2029-missing-on-a-busy-key.md): `missing` listed sound writes of a busy key.
- [bug-w2253-import-series-after-a-recover.md](bug-w2253-import-series-after-a-recover.md): a series of imports went on over changes that a restore had undone.
- [bug-w1543-account-that-no-listing-shows.md](bug-w1543-account-that-no-listing-shows.md): a key with the bytes that imports reserve could be put, and no listing or watch showed it.
- [bug-w1705-w1706-open-range-and-reserved-key.md](bug-w1705-w1706-open-range-and-reserved-key.md): a Go range with no end was empty, and a reserved key could still be put over HTTP.
- [bug-w3470-a-shortfall-by-a-cut-history.md](bug-w3470-a-shortfall-by-a-cut-history.md): a false "short" could be confirmed by a history that a restore had cut.
- [bug-w3160-a-false-warning-of-revival.md](bug-w3160-a-false-warning-of-revival.md): `charter disks` said that writes may return, though none had been given up.
- [bug-w2743-a-lost-keys-version.md](bug-w2743-a-lost-keys-version.md): a key that a restore has lost whole counts its versions from 1 again.
- [bug-w3123-escaped-receipt.md](bug-w3123-escaped-receipt.md): a genuine receipt in JSON with escaped signs was called invalid.
- [bug-w3500-a-cause-that-was-not-described.md](bug-w3500-a-cause-that-was-not-described.md): the API's description lacked the cause `frozen`.

## Accountability and security (A)

- [bug-balance-found-by-overflow.md](bug-balance-found-by-overflow.md): some 8,000 large credits show a balance that the gateway's policy hides (open under rules 5).
- [bug-clock-jump-leaves-honest-suspected.md](bug-clock-jump-leaves-honest-suspected.md): ledgers and garbage went by wall clocks, which left honest servers suspected, or kept garbage for a day.
- [bug-crash-loses-access-log-lines.md](bug-crash-loses-access-log-lines.md): a crash lost the lines of acknowledged writes.
- [bug-stale-listing-goes-unproven.md](bug-stale-listing-goes-unproven.md): a claim of another incarnation no longer counts, and under rules 6 it is proven.
- [bug-false-salt-denies-a-write.md](bug-false-salt-denies-a-write.md): a history took its salts on one server's word.
- [bug-receipt-shows-a-hidden-balance.md](bug-receipt-shows-a-hidden-balance.md): receipts, conflicts and counts told a caller what its policy hides.
- [bug-lease-denial-names-hidden-keys.md](bug-lease-denial-names-hidden-keys.md): a denial quoted the keys of a lease.
- [bug-a4100-first-root-of-an-epoch.md](bug-a4100-first-root-of-an-epoch.md): two colluders' first false state root in a new epoch convicted nobody.
- [bug-a2763-a-proven-claimer-keeps-its-seat.md](bug-a2763-a-proven-claimer-keeps-its-seat.md): an older program cannot read the proof of a false claim. Ended with service beside one.
- [bug-a2078-fork-in-a-partition.md](bug-a2078-fork-in-a-partition.md): the lab's rogue lost one side of its fork in a partition, so nobody had seen a fork.
- [bug-a2431-audit-drops-its-challenge.md](bug-a2431-audit-drops-its-challenge.md): an audit that has a challenge asks for no history.
- [bug-a2542-lie-before-a-refill.md](bug-a2542-lie-before-a-refill.md): a kept lie went unproven once both witnesses had refilled.
- [bug-a2430-audit-after-a-recovery.md](bug-a2430-audit-after-a-recovery.md): a later era's history refutes no receipt.
- [bug-a2350-damaged-record-of-votes.md](bug-a2350-damaged-record-of-votes.md): damage was taken for a torn tail.
- [bug-a2027-a-successor-pardons-a-rogue.md](bug-a2027-a-successor-pardons-a-rogue.md): a successor union trusted a proven rogue again.
- [bug-a2066-councillor-without-its-log.md](bug-a2066-councillor-without-its-log.md): a councillor refuses to start without the record of its votes.
- [bug-a2028-rival-successions.md](bug-a2028-rival-successions.md): `charter sign` signed rival successions with no word.
- [bug-a2221-balance-read-by-overflow.md](bug-a2221-balance-read-by-overflow.md): adds that piled up to overflow showed a hidden balance.
- [bug-a1227-answer-that-is-a-retreat.md](bug-a1227-answer-that-is-a-retreat.md): one firm could make an honest follower answer a whole window behind itself.
- [bug-a1225-claim-on-a-false-root.md](bug-a1225-claim-on-a-false-root.md): a server that had filled from a false state root could be convicted by its claim.
- [bug-a1223-end-of-a-claim-names-a-hidden-key.md](bug-a1223-end-of-a-claim-names-a-hidden-key.md): any client could read the names of all keys that changed.
- [bug-a605-admission-of-a-rightful-deletion.md](bug-a605-admission-of-a-rightful-deletion.md): a server that sat again admitted the loss of what it had rightly deleted.
- [bug-a601-honest-leader-shunned.md](bug-a601-honest-leader-shunned.md): a rogue could make a follower shun its honest leader.
- [bug-a560-fork-forgotten-at-a-restart.md](bug-a560-fork-forgotten-at-a-restart.md): a follower that restarted showed nobody its side of a fork.
- [bug-a442-stray-hides-the-other-side.md](bug-a442-stray-hides-the-other-side.md): a swapped vouch displaced the one that would have proven a fork.
- [bug-a400-invented-long-ledger.md](bug-a400-invented-long-ledger.md): a vouch far behind a server's highest is now a proof.
- [bug-a402-truncated-to-an-unnamed-root.md](bug-a402-truncated-to-an-unnamed-root.md): the oldest root must be one that a receipt names.
- [bug-a1740-halving-among-invented-versions.md](bug-a1740-halving-among-invented-versions.md): a version from a false fill could make a witness pass a false answer, or stop its copy.
- [bug-a1540-a1541-checkpoints-that-colluders-choose.md](bug-a1540-a1541-checkpoints-that-colluders-choose.md): by the checkpoint in a receipt, two members could have their honest stand-in convicted.
- [bug-a1542-states-that-no-ledger-gives.md](bug-a1542-states-that-no-ledger-gives.md): six more false state roots had the honest server that filled from them convicted.
- [bug-a2341-nginx-serves-any-host.md](bug-a2341-nginx-serves-any-host.md): nginx hid the name by which a gateway knows a rebound web page.
- [bug-a2080-cross-site-load.md](bug-a2080-cross-site-load.md): `/v1/load` lacked the guard against other sites.
- [bug-a2224-nginx-drops-guards.md](bug-a2224-nginx-drops-guards.md): nginx hid an empty idempotency key, and refuses some keys.
- [bug-a1700-a1702-any-state.md](bug-a1700-a1702-any-state.md): a property test over false states, and three more ways in which one convicted the server that filled from it.
- [bug-a1241-a1242-false-admissions-of-loss.md](bug-a1241-a1242-false-admissions-of-loss.md): a longer `retention`, a wrong clock, or entries that were set aside made a sound server admit a loss.
- [bug-a1200-fork-that-was-set-aside.md](bug-a1200-fork-that-was-set-aside.md): a follower that crashed in the next epoch never showed its side of a fork.
- [bug-a1203-answers-that-were-asked-again.md](bug-a1203-answers-that-were-asked-again.md): a member's first answer was dropped unchecked.
- [bug-a702-a-lie-among-strays.md](bug-a702-a-lie-among-strays.md): a flood of stray vouches left a lie unproven.
- [bug-a703-no-spot-check-of-a-clients-receipt.md](bug-a703-no-spot-check-of-a-clients-receipt.md): no spot check reached what colluders told a client.
- [bug-a2070-receipt-for-a-write-never-made.md](bug-a2070-receipt-for-a-write-never-made.md): a client got a genuine receipt for a write that never applied.
- [bug-a2072-followers-that-could-not-answer.md](bug-a2072-followers-that-could-not-answer.md): a leader left its honest followers suspected, or with a false loss on their record.
- [bug-a2073-lie-too-far-from-a-root.md](bug-a2073-lie-too-far-from-a-root.md): two honest servers saw a false result, and could not prove it.
- [bug-a2071-slow-proof-freezes-witnesses.md](bug-a2071-slow-proof-freezes-witnesses.md): three frames stopped a server's witnessing.
- [bug-a2077-lie-behind-a-cut.md](bug-a2077-lie-behind-a-cut.md): a lie that was told while the other members were cut off was never proven.
- [bug-a2330-first-entry-on-a-long-base.md](bug-a2330-first-entry-on-a-long-base.md): a rogue's very long base left honest members unable to defend an epoch's first entry.
- [bug-a560-fork-beyond-the-retention.md](bug-a560-fork-beyond-the-retention.md): a fork went unproven if a follower stayed away beyond `retention`.
- [bug-a702-strays-beyond-the-pace.md](bug-a702-strays-beyond-the-pace.md): a rogue could hide a signed lie in a flood of its own vouches.
- [bug-a1203-answers-that-are-only-sampled.md](bug-a1203-answers-that-are-only-sampled.md): a false answer to a direct read could go unproven if a write overtook it.
- [bug-a2764-fork-after-giving-way.md](bug-a2764-fork-after-giving-way.md): a follower that had taken the other side of a fork compared it with nothing.
- [bug-a605-loss-after-a-new-seat.md](bug-a605-loss-after-a-new-seat.md): the manual still listed a loss that an honest server no longer admits.
- [bug-false-listing-behind-a-cut.md](bug-false-listing-behind-a-cut.md): a dispute was sent once, and forgotten.
- [bug-handed-in-answers-pile-up.md](bug-handed-in-answers-pile-up.md): witnesses dropped the challenges that handed-in answers needed.
- [bug-a3440-two-signings-at-once.md](bug-a3440-two-signings-at-once.md): two runs of `charter sign` at once signed rival amendments.
- [bug-a3501-two-colluders-false-listing.md](bug-a3501-two-colluders-false-listing.md): nobody shows the third member a listing that the other two have falsified. Mended for a light reader.
- [bug-a-doubt-outlasts-its-ledger.md](bug-a-doubt-outlasts-its-ledger.md): under a short `retention`, a doubted answer was handed in too late.
- [bug-a3502-a-fetched-version-displaces-one-that-was-run.md](bug-a3502-a-fetched-version-displaces-one-that-was-run.md): one more invented state convicted the server that filled from it.
- [bug-a3503-a-header-that-is-not-written-back.md](bug-a3503-a-header-that-is-not-written-back.md): an invented header made a restarted server differ from a replay.

## Crashes (C)

- [bug-consented-writes-are-counted-as-futile.md](bug-consented-writes-are-counted-as-futile.md): a sender with no right of its own was shut out, though others had consented to its writes.
- [bug-a-client-with-no-rights-fills-the-disks.md](bug-a-client-with-no-rights-fills-the-disks.md): denied writes filled the ledger unless there was a quota.
- [bug-no-limit-on-memory-by-default.md](bug-no-limit-on-memory-by-default.md): a server had no limit on memory unless it was given one.
- [bug-full-disk-cannot-start.md](bug-full-disk-cannot-start.md): a server whose disk had nothing free could not start, and so could not free its garbage.
- [bug-stand-in-fills-its-own-disk.md](bug-stand-in-fills-its-own-disk.md): after `absence` a stand-in fetched a shard into a nearly full disk, and exited.
- [bug-sighup-ends-every-process.md](bug-sighup-ends-every-process.md): SIGHUP killed gateways and servers, and made councillors panic.
- [bug-slow-backup-fills-the-servers-disk.md](bug-slow-backup-fills-the-servers-disk.md): a backup kept every file that was written while it ran.
- [bug-deleting-records-fills-the-disks.md](bug-deleting-records-fills-the-disks.md): after deletes, the collector copied up to 1 GiB before it freed anything, and all three members exited for good.
- [bug-c2622-large-gets-commit.md](bug-c2622-large-gets-commit.md): transactions that got too much were made, and took gigabytes.
- [bug-c2092-txn-of-old-reads-takes-gigabytes.md](bug-c2092-txn-of-old-reads-takes-gigabytes.md): a Txn's reads at a revision were not counted.
- [bug-c2223-one-txn-takes-five-gigabytes.md](bug-c2223-one-txn-takes-five-gigabytes.md): one small transaction took a gateway to 5 GB.
- [bug-c2204-strangers-use-up-files.md](bug-c2204-strangers-use-up-files.md): idle strangers crashed a councillor that had 1,024 files.
- [bug-c1703-c1704-false-state-stops-the-server.md](bug-c1703-c1704-false-state-stops-the-server.md): a malformed state root in one shard stopped the whole server that filled from it.
- [bug-c2251-charter-outgrows-its-limit.md](bug-c2251-charter-outgrows-its-limit.md): only readers knew the limit.
- [bug-c2390-seatless-copy-fills-the-disk.md](bug-c2390-seatless-copy-fills-the-disk.md): a home server with no seat followed its shards until its disk was full.
- [bug-c2060-twin-blocks.md](bug-c2060-twin-blocks.md): the library is given only blocks that are valid and canonical.
- [bug-c2006-late-repeat.md](bug-c2006-late-repeat.md): expired values made a repeat a refusal, for which the gateway had no counter.
- [bug-c1226-verdict-that-cannot-be.md](bug-c1226-verdict-that-cannot-be.md): "else" for a transaction with no comparison made a gateway panic.
- [bug-c901-kill-while-a-term-begins.md](bug-c901-kill-while-a-term-begins.md): a half-made database kept a councillor from starting.
- [bug-c607-recover-in-force-later.md](bug-c607-recover-in-force-later.md): a server panicked when a `recover` came into force by the clock.
- [bug-c7-one-connection-fills-memory.md](bug-c7-one-connection-fills-memory.md): a gRPC call counts towards its connection's bound for as long as it keeps a request or a value.
- [bug-c8-no-restart-after-a-panic.md](bug-c8-no-restart-after-a-panic.md): a panic exits with the status of wrong usage.
- [bug-c12-lists-in-a-charter.md](bug-c12-lists-in-a-charter.md): whatever stands in a list is counted, and not only objects.
- [bug-c13-no-restart-after-a-signal.md](bug-c13-no-restart-after-a-signal.md): systemd takes SIGPIPE and SIGHUP for a clean end.
- [bug-c33-one-firms-largest-frames.md](bug-c33-one-firms-largest-frames.md): a frame left its account while it was still in memory, and the lowest limit could not be kept. *Partly superseded.*
- [bug-c2044-a-backlog-in-one-batch.md](bug-c2044-a-backlog-in-one-batch.md): all that came during a fill was stored in one batch.
- [bug-c2045-a-server-with-no-seat-frees-nothing.md](bug-c2045-a-server-with-no-seat-frees-nothing.md): only members truncated their ledgers.
- [bug-c2067-a-councillor-after-a-power-cut.md](bug-c2067-a-councillor-after-a-power-cut.md): LevelDB named a table in its manifest before it synced the folder.
- [bug-c3104-clients-use-up-the-files.md](bug-c3104-clients-use-up-the-files.md): one firm's clients could use up a councillor's files, and make it panic.
- [bug-c403-open-beyond-the-base.md](bug-c403-open-beyond-the-base.md): a stop on an invariant, and a stall in the first epoch.
- [bug-c1061-a-consent-outlived-its-process.md](bug-c1061-a-consent-outlived-its-process.md): a restarted server was seated on its last process's consent, though it had no room.
- [bug-c701-more-seats-than-fit.md](bug-c701-more-seats-than-fit.md): a running server took more seats than fit in its memory.
- [bug-c3402-too-few-files.md](bug-c3402-too-few-files.md): a councillor started with so few files that idle connections ended it.

## Hangs and other broken promises (H)

- [bug-late-watchers-stay-late.md](bug-late-watchers-stay-late.md): a watcher that had fallen behind went one step a batch.
- [bug-late-replies-bring-more-polls.md](bug-late-replies-bring-more-polls.md): a full network brought more polls of the time.
- [bug-late-shards-hold-up-quick-ones.md](bug-late-shards-hold-up-quick-ones.md): the client's bound took a way of over 2 s for a queue.
- [bug-access-log-needs-to-read-its-folder.md](bug-access-log-needs-to-read-its-folder.md): a rotation stopped all writes, if the log's folder could not be listed.
- [bug-time-to-live-jumps-the-queue.md](bug-time-to-live-jumps-the-queue.md): each `LeaseTimeToLive` was an urgent write.
- [bug-txns-with-one-lease-go-one-by-one.md](bug-txns-with-one-lease-go-one-by-one.md): Txns that wrote nothing, or waited for a stopped shard, held up the others.
- [bug-payments-overload-collapses.md](bug-payments-overload-collapses.md): starved servers replaced each other, until almost no payment was made.
- [bug-expired-certificate-outcome-unknown.md](bug-expired-certificate-outcome-unknown.md): a failed handshake was called "outcome unknown" or "no gateway".
- [bug-import-needs-every-key.md](bug-import-needs-every-key.md): an import of plain lines needed the rights to a bookmark that it never used.
- [bug-denial-reads-as-no-gateway.md](bug-denial-reads-as-no-gateway.md): `list` and `watch` called a denial "no gateway answered".
- [bug-batches-under-way-stay-on-a-cut-gateway.md](bug-batches-under-way-stay-on-a-cut-gateway.md): batches, listings, histories and Txns with a range were not let go.
- [bug-frozen-prefix-leaves-a-lock-for-ever.md](bug-frozen-prefix-leaves-a-lock-for-ever.md): a lease forgot the keys that an access rule kept it from deleting.
- [bug-busy-key-refuses-late.md](bug-busy-key-refuses-late.md): nothing bounded the queue for one key's lock.
- [bug-rivals-begin-at-different-shards.md](bug-rivals-begin-at-different-shards.md): transactions that shared many keys aborted each other until their time ran out.
- [bug-rivals-deadlock-across-gateways.md](bug-rivals-deadlock-across-gateways.md): each gateway took its own busiest key first.
- [bug-stalled-shortfall-keeps-credits-out.md](bug-stalled-shortfall-keeps-credits-out.md): a short payment's ceiling outlasted its deadline.
- [bug-a-server-prepares-for-a-debtor.md](bug-a-server-prepares-for-a-debtor.md): the rule against a client that only prepares looked at the carrier.
- [bug-locked-calls-return-to-the-cut-link.md](bug-locked-calls-return-to-the-cut-link.md): a step that had met a lock was sent into a link that was known to be cut.
- [bug-shut-door-outlasts-the-flood.md](bug-shut-door-outlasts-the-flood.md): a door's own refusals kept it shut.
- [bug-a-queue-at-one-key-paces-another-firm.md](bug-a-queue-at-one-key-paces-another-firm.md): servers slowed a healthy firm for another's own queue. Mended in part.
- [bug-slow-syncs-pace-a-firm-and-end-its-leases.md](bug-slow-syncs-pace-a-firm-and-end-its-leases.md): servers took slow syncs for a flood, and held renewals behind other calls.
- [bug-an-old-decline-puts-a-snapshot-to-a-vote.md](bug-an-old-decline-puts-a-snapshot-to-a-vote.md): a member that had declined once was never awaited again.
- [bug-flood-starves-others-locks.md](bug-flood-starves-others-locks.md): a flood's delay lowered what a shared key can serve.
- [bug-batches-are-refused-late.md](bug-batches-are-refused-late.md): the gate's door did not see the shards' queues.
- [bug-equal-stalls-move-seats.md](bug-equal-stalls-move-seats.md): chance made one of many equal servers seem slow.
- [bug-lone-stalls-excuse-a-slow-server.md](bug-lone-stalls-excuse-a-slow-server.md): rare stalls of others, or one firm's word, kept a slow server in its seats.
- [bug-crashed-server-stays-out-for-minutes.md](bug-crashed-server-stays-out-for-minutes.md): its wait doubled up to 512 s.
- [bug-slow-council-syncs-stall-failover.md](bug-slow-council-syncs-stall-failover.md): with slow syncs at the councillors, a failover took 7.5 to 25 s.
- [bug-leased-put-needs-a-stamp-key.md](bug-leased-put-needs-a-stamp-key.md): a put with a lease got a key that the access rules hid.
- [bug-ended-leases-stop-all-expiry.md](bug-ended-leases-stop-all-expiry.md): a listing of the leases that took over 10 s was begun again for ever.
- [bug-stopped-shard-stalls-all-expiries.md](bug-stopped-shard-stalls-all-expiries.md): endings that waited for a stopped shard took all the places.
- [bug-read-txn-fails-on-a-cut-off-gateway.md](bug-read-txn-fails-on-a-cut-off-gateway.md): Txns that only read, and listings, did not leave a cut-off gateway.
- [bug-restarted-gateway-serves-no-get.md](bug-restarted-gateway-serves-no-get.md): a gateway that restarted without the councillors served no get.
- [bug-http-gets-stop-without-councillors.md](bug-http-gets-stop-without-councillors.md): gets with receipts stopped without the councillors.
- [bug-challenges-feed-on-delay.md](bug-challenges-feed-on-delay.md): each late demand was relayed again and again, so a large union did not settle.
- [bug-range-txn-starves-on-a-busy-key.md](bug-range-txn-starves-on-a-busy-key.md): a Txn with a range never ended while a key that it compared was busy.
- [bug-puts-on-one-lease-collapse.md](bug-puts-on-one-lease-collapse.md): puts that shared a lease undid each other's attempts.
- [bug-standby-fails-after-a-restart.md](bug-standby-fails-after-a-restart.md): a lock's standby was told that its revision was compacted.
- [bug-neighbour-blocks-a-revoke.md](bug-neighbour-blocks-a-revoke.md): a caller could put its key with another's lease, which its holder then could not revoke.
- [bug-lock-outlives-its-lost-lease.md](bug-lock-outlives-its-lost-lease.md): one full lease stopped the search for keys whose leases a restore had lost.
- [bug-lock-fails-but-stays-held.md](bug-lock-fails-but-stays-held.md): a Txn committed before it had room for its listing, and left a lock with no holder.
- [bug-narrow-link-stops-some-shards.md](bug-narrow-link-stops-some-shards.md): an overdraft and copies on detours filled the link.
- [bug-slow-sync-heats-a-key.md](bug-slow-sync-heats-a-key.md): one declined read sent the key's next gets by the ordered path.
- [bug-narrow-gateway-collapses.md](bug-narrow-gateway-collapses.md): a gateway whose link was full served almost nothing.
- [bug-starved-gateway-collapses.md](bug-starved-gateway-collapses.md): so did one that was short of processor time.
- [bug-failover-fails-when-a-gateway-wakes.md](bug-failover-fails-when-a-gateway-wakes.md): a gateway that woke refused writes in words that no client repeats.
- [bug-revert-revives-a-lock.md](bug-revert-revives-a-lock.md): a revert put a released lock's key back with no lease.
- [bug-one-payment-fails-the-batch.md](bug-one-payment-fails-the-batch.md): a batch was checked and judged as one.
- [bug-one-stopped-payee-stops-a-batch.md](bug-one-stopped-payee-stops-a-batch.md): payments that shared a transaction shared an outage.
- [bug-short-payments-starve-a-batch.md](bug-short-payments-starve-a-batch.md): each short payment took two transactions.
- [bug-batches-stay-on-a-cut-off-gateway.md](bug-batches-stay-on-a-cut-off-gateway.md): a batch that was wholly refused got 200.
- [bug-one-stalled-issue-stops-all-issues.md](bug-one-stalled-issue-stops-all-issues.md): a hidden put waited for every other issue.
- [bug-failover-refuses-adds-to-a-waiting-account.md](bug-failover-refuses-adds-to-a-waiting-account.md): a probe waited for a lock.
- [bug-slow-blocks-stop-the-council.md](bug-slow-blocks-stop-the-council.md): invalid blocks that were slow to check made honest rounds fail.
- [bug-two-stories-stop-a-shard.md](bug-two-stories-stop-a-shard.md): a rogue kept two honest members from choosing the same line-up.
- [bug-stale-votes-keep-a-lock.md](bug-stale-votes-keep-a-lock.md): a decider's leader answered inquiries before they were made.
- [bug-ghost-consents-block-a-failover.md](bug-ghost-consents-block-a-failover.md): a candidate could restart the wait for its own consent.
- [bug-fresh-pings-stop-shards.md](bug-fresh-pings-stop-shards.md): each ping of a new process restarted every wait.
- [bug-longer-base-blocks-a-founding.md](bug-longer-base-blocks-a-founding.md): closers signed and proposed a first base that the council refuses.
- [bug-decoy-vouch-stops-shards.md](bug-decoy-vouch-stops-shards.md): a follower showed a vouch of another epoch, and two followers could never leave a fork.
- [bug-refused-listings-wedge-the-gateway.md](bug-refused-listings-wedge-the-gateway.md): a refused listing gave back memory that it never had.
- [bug-gateway-refuses-all-after-an-overload.md](bug-gateway-refuses-all-after-an-overload.md): an estimate that only answers lower kept an idle gateway shut.
- [bug-split-watermark-stops-shards.md](bug-split-watermark-stops-shards.md): a leader gave a watermark to one follower only, and the two could never close.
- [bug-h4200-a-false-alarm-after-a-gap.md](bug-h4200-a-false-alarm-after-a-gap.md): a late direct read made a gateway refuse a healthy shard for good.
- [bug-t60-a-key-outlives-its-lease.md](bug-t60-a-key-outlives-its-lease.md): after a restore, a key could outlive its lease and hold a lock for ever.
- [bug-h3790-a-backup-warns-of-sleeping-shards.md](bug-h3790-a-backup-warns-of-sleeping-shards.md): open; the backup of an idle server warns of shards that lack nothing.
- [bug-h3401-a-slanderer-holds-up-a-drain.md](bug-h3401-a-slanderer-holds-up-a-drain.md): a rogue at home kept a draining server seated. Open if the rogue keeps its own seat.
- [bug-pauses-restart-every-wait.md](bug-pauses-restart-every-wait.md): a peer that kept holding a server up was never complained of.
- [bug-a-retired-councillor-is-never-told.md](bug-a-retired-councillor-is-never-told.md): one that was cut off as its key was rotated never handed over the time.
- [bug-forced-into-a-block.md](bug-forced-into-a-block.md): the council took a survivor's watermark, and an amendment that stops the time.
- [bug-h3790-a-backup-warns-of-sleeping-shards.md](bug-h3790-a-backup-warns-of-sleeping-shards.md): the backup of an idle server warned of shards that lacked nothing.
- [bug-h3401-a-slanderer-holds-up-a-drain.md](bug-h3401-a-slanderer-holds-up-a-drain.md): open; a rogue at home keeps a draining server seated.
- [bug-h3403-feigned-deafness-has-no-remedy.md](bug-h3403-feigned-deafness-has-no-remedy.md): status advised only mending a sound network.
- [bug-h3604-a-hold-refuses-a-whole-series.md](bug-h3604-a-hold-refuses-a-whole-series.md): open; overlapping imports can need a new export after a restore.
- [bug-import-revives-a-lock.md](bug-import-revives-a-lock.md): open; an import writes a held lock's key with no lease.
- [bug-h3404-a-flood-refuses-payments.md](bug-h3404-a-flood-refuses-payments.md): open; payments fail beside a flood.
- [bug-h2245-a-base-on-an-evicted-server.md](bug-h2245-a-base-on-an-evicted-server.md): `succeed` took a base from a server that it evicted.
- [bug-h2446-a-shortfall-behind-a-stuck-transaction.md](bug-h2446-a-shortfall-behind-a-stuck-transaction.md): the check of a shortfall waited for the whole shard.
- [bug-h2442-a-slow-clock-stops-keyed-writes.md](bug-h2442-a-slow-clock-stops-keyed-writes.md): the guard of L2008 refused at a lag of two seconds.
- [bug-h2444-memos-that-never-expire.md](bug-h2444-memos-that-never-expire.md): a leap of the clock now ages memos by a minute.
- [bug-h3180-a-first-transaction-is-late.md](bug-h3180-a-first-transaction-is-late.md): a new union served before it knew the time.
- [bug-h3562-status-hides-waiting-writes.md](bug-h3562-status-hides-waiting-writes.md): the status warns while writes wait for the time
- [bug-h2800-forwarded-call-forgotten.md](bug-h2800-forwarded-call-forgotten.md): a follower forgot the call that its leader ignored.
- [bug-h3368-restarts-after-a-restore.md](bug-h3368-restarts-after-a-restore.md): restarts made revisions from after a restore "compacted".
- [bug-h3142-a-repeat-backdates.md](bug-h3142-a-repeat-backdates.md): after a repeat, a restarted gateway left new payments in doubt.
- [bug-h3101-quota-miscounts.md](bug-h3101-quota-miscounts.md): a quota counted records that were gone, or older than itself.
- [bug-h3223-first-transaction.md](bug-h3223-first-transaction.md): a union's first transaction could be left in doubt.
- [bug-h3342-payments-deadlock-with-readers.md](bug-h3342-payments-deadlock-with-readers.md): payments never grew senior, and deadlocked with wide readers.
- [bug-h3343-freed-keys.md](bug-h3343-freed-keys.md): a payment that waited behind a stalled one stopped its tag.
- [bug-h3361-a-trial-blocks-a-move.md](bug-h3361-a-trial-blocks-a-move.md): a trial import left a move's keys stale.
- [bug-h3423-what-chains-refuse.md](bug-h3423-what-chains-refuse.md): before rules 4, a chain of memos refused two kinds of good call.
- [bug-h3480-locks-that-outlast-a-wait.md](bug-h3480-locks-that-outlast-a-wait.md): a rogue's overlapping locks kept payments out if each outlasts an attempt.
- [bug-h3363-the-bound-on-blind-credits.md](bug-h3363-the-bound-on-blind-credits.md): before rules 4, honest credits met the bound that hid a balance.
- [bug-h3541-freed-keys-fill-a-shard.md](bug-h3541-freed-keys-fill-a-shard.md): freed keys used up a healthy shard's locks.
- [bug-h3542-versions-refused-in-a-whole-successor.md](bug-h3542-versions-refused-in-a-whole-successor.md): open: a successor that has lost nothing refuses to compare versions.
- [bug-h3545-more-rivals-than-reservations.md](bug-h3545-more-rivals-than-reservations.md): rivals that outnumbered their firm's reservations were refused.
- [bug-h3602-a-voided-restore-under-earlier-rules.md](bug-h3602-a-voided-restore-under-earlier-rules.md): open: a restore that was voided before rules 4 has guards on versions refused.
- [bug-h2620-quota-unseats-leaders.md](bug-h2620-quota-unseats-leaders.md): a firm at twice its quota unseated leaders, and could not delete.
- [bug-h2522-an-import-stuck-on-its-own-memo.md](bug-h2522-an-import-stuck-on-its-own-memo.md): a delete that changed nothing left a memo in the way of the next put, and nginx refused the bookmark.
- [bug-h2544-audit-of-a-drained-leader.md](bug-h2544-audit-of-a-drained-leader.md): a receipt could not be audited once its leader was drained.
- [bug-h2103-nginx-rolling-restart.md](bug-h2103-nginx-rolling-restart.md): nginx shunned gateways that served, and refused long transactions.
- [bug-h2093-future-watchers-block-resumes.md](bug-h2093-future-watchers-block-resumes.md): four watches of the future hung others'.
- [bug-h2094-rising-watches-starve-all.md](bug-h2094-rising-watches-starve-all.md): new watches on rising keys silenced others'.
- [bug-h2097-old-reads-end-all-watches.md](bug-h2097-old-reads-end-all-watches.md): one caller's reads at a revision ended others' watches.
- [bug-h2098-frozen-watchers-keep-the-memory.md](bug-h2098-frozen-watchers-keep-the-memory.md): frozen callers with a watch kept a gateway's memory.
- [bug-h2099-cut-off-gateway-keeps-watches.md](bug-h2099-cut-off-gateway-keeps-watches.md): a gateway that was cut off kept its watches.
- [bug-h2860-health-checks-pass-while-cut-off.md](bug-h2860-health-checks-pass-while-cut-off.md): two health checks passed at a gateway that could serve nothing.
- [bug-h2720-read-txns-crowd-out-readers.md](bug-h2720-read-txns-crowd-out-readers.md): Txns of only gets took every place for readings.
- [bug-h2724-an-older-link-of-another-key.md](bug-h2724-an-older-link-of-another-key.md): a link beyond its key's newest entry is denied at once.
- [bug-h2901-a-repeated-empty-import.md](bug-h2901-a-repeated-empty-import.md): a bookmark forgot the exports that tied with it.
- [bug-h2982-callers-take-a-gateways-files.md](bug-h2982-callers-take-a-gateways-files.md): half of a low limit was too little for the gateway itself.
- [bug-h2981-readable-range-denied.md](bug-h2981-readable-range-denied.md): the client and the members went by different access rules.
- [bug-h2100-fragment-ignored.md](bug-h2100-fragment-ignored.md): one large revision stopped a watch for good.
- [bug-h2096-one-watch-silences-the-rest.md](bug-h2096-one-watch-silences-the-rest.md): one watch's failure silenced its client's others.
- [bug-h2095-tagged-watch-65.md](bug-h2095-tagged-watch-65.md): from the 65th on, a tag's watch stops with any shard.
- [bug-h2102-node-gets-slow-payments.md](bug-h2102-node-gets-slow-payments.md): gets from Node slow the payments on busy accounts.
- [bug-h2104-untaken-branch-fails-a-txn.md](bug-h2104-untaken-branch-fails-a-txn.md): a Txn fails for the branch that it does not take.
- [bug-h2105-leaked-connections-close-anothers.md](bug-h2105-leaked-connections-close-anothers.md): without TLS, leaked connections close one that is in use.
- [bug-h2227-strangers-close-certified-connections.md](bug-h2227-strangers-close-certified-connections.md): a burst of strangers closed a certified caller's connections.
- [bug-h2226-small-leads-of-clients.md](bug-h2226-small-leads-of-clients.md): four small breaches at a gateway.
- [bug-h2590-a-link-of-another-key.md](bug-h2590-a-link-of-another-key.md): a link that is newer than its key is denied at once.
- [bug-h3125-a-revoked-gateway-is-healthy.md](bug-h3125-a-revoked-gateway-is-healthy.md): health checks look at the gateway's own standing.
- [bug-h1287-two-slow-firms.md](bug-h1287-two-slow-firms.md): two slow servers no longer excuse each other.
- [bug-h2900-two-members-that-keep-pausing.md](bug-h2900-two-members-that-keep-pausing.md): a follower that keeps pausing heeds the other's complaint.
- [bug-h2881-doubts-refuse-calls-at-the-peak.md](bug-h2881-doubts-refuse-calls-at-the-peak.md): a client waits for a member that is answering its doubts.
- [bug-h2880-a-stopped-labs-port-is-taken.md](bug-h2880-a-stopped-labs-port-is-taken.md): labs take ports in turn.
- [bug-h2252-an-unused-recover.md](bug-h2252-an-unused-recover.md): a published, unused `recover` stopped a shard whose members were back on their own disks.
- [bug-h1283-rests-of-late-advice.md](bug-h1283-rests-of-late-advice.md): only sixteen reserves were tried, and former members caught up late (H461).
- [bug-h1201-an-empty-base-that-never-begins.md](bug-h1201-an-empty-base-that-never-begins.md): the commands took an empty base whose first server held a ledger.
- [bug-h462-stale-copies-still-freeze.md](bug-h462-stale-copies-still-freeze.md): a merely stale copy froze if it had missed two recoveries.
- [bug-h2247-no-second-recover.md](bug-h2247-no-second-recover.md): if a server that a restore named failed, no second `recover` was advised or taken for an hour.
- [bug-h2246-adopt-amid-a-rotation.md](bug-h2246-adopt-amid-a-rotation.md): in a succession, `adopt` gave a draining server's disk to its new key.
- [bug-h2701-status-knew-no-leases.md](bug-h2701-status-knew-no-leases.md): `status` gave no warning before a lease ran out, and a false cause afterwards.
- [bug-h2762-the-councillor-that-stays-is-down.md](bug-h2762-the-councillor-that-stays-is-down.md): rotating all councillors in place, but for one that was down, left no council.
- [bug-h3523-a-voided-restore-refuses-guards.md](bug-h3523-a-voided-restore-refuses-guards.md): a restore that was voided still had guards on versions refused.
- [bug-h3446-no-consent-for-a-seat-that-is-held.md](bug-h3446-no-consent-for-a-seat-that-is-held.md): beside a member that was low on disk, one crash stopped its shards.
- [bug-h3471-small-leads-of-restores.md](bug-h3471-small-leads-of-restores.md): small leads of restores and earlier rules.
- [bug-h3145-a-disk-that-kept-hiding.md](bug-h3145-a-disk-that-kept-hiding.md): a disk kept turning "not shown", so no `recover` was advised.
- [bug-h2962-an-unused-recover.md](bug-h2962-an-unused-recover.md): `adopt` refused sound disks because of a `recover` that was never used.
- [bug-h2920-a-councillor-that-does-not-vote.md](bug-h2920-a-councillor-that-does-not-vote.md): a change of councillors counted on one that answered, but was cut off from the others.
- [bug-h2640-advice-that-loops.md](bug-h2640-advice-that-loops.md): the advised `recover` came to nothing beside frozen copies, again and again.
- [bug-h2820-two-stale-backups.md](bug-h2820-two-stale-backups.md): two stale backups cost a second amendment.
- [bug-h2821-a-copy-within-the-new-era.md](bug-h2821-a-copy-within-the-new-era.md): a copy that had run into the new era was frozen as stale.
- [bug-h2034-advice-too-large.md](bug-h2034-advice-too-large.md): with 2,000 shards the advised `recover` was too large for one amendment.
- [bug-h2033-advised-eviction-refused.md](bug-h2033-advised-eviction-refused.md): the council refused the evictions that `charter disks` advised.
- [bug-h2032-a-successors-shard-stops.md](bug-h2032-a-successors-shard-stops.md): a successor's shard whose base was lost stopped with no advice.
- [bug-h2031-a-retired-server.md](bug-h2031-a-retired-server.md): a retired server withheld the advice to restore, and was not named.
- [bug-h2121-receipt-without-its-keys.md](bug-h2121-receipt-without-its-keys.md): an attempt that left no trace is made again.
- [bug-h2120-older-programs-start.md](bug-h2120-older-programs-start.md): clients and councillors check the rules when they start.
- [bug-h2014-locked-put-blocks-shard.md](bug-h2014-locked-put-blocks-shard.md): other writes go on in a further series of numbers.
- [bug-h2300-doubt-for-ever.md](bug-h2300-doubt-for-ever.md): a shard in doubt never believed one whose `recover` was not used.
- [bug-h2110-returning-server-rereads-receipts.md](bug-h2110-returning-server-rereads-receipts.md): partly mended; a restarted server did not get its seats back through long queues.
- [bug-h1265-late-answers-taken-for-a-queue.md](bug-h1265-late-answers-taken-for-a-queue.md): a route that became slow closed the windows. *Partly superseded.*
- [bug-h1560-refusals-fill-a-gateway.md](bug-h1560-refusals-fill-a-gateway.md): a gateway on one processor spent it on refusals.
- [bug-h1561-refusals-after-a-freeze.md](bug-h1561-refusals-after-a-freeze.md): a slow spell on nearly full machines was taken for an overload.
- [bug-h3240-a-pile-taken-for-a-flood.md](bug-h3240-a-pile-taken-for-a-flood.md): what a paused client read afterwards counted as new demand.
- [bug-h3242-late-refusals.md](bug-h3242-late-refusals.md): open; as an overload begins, some refusals take seconds.
- [bug-h3241-a-stall-taken-for-an-old-charter.md](bug-h3241-a-stall-taken-for-an-old-charter.md): followers complained of honest leaders after a stall.
- [bug-h2111-one-impatient-call.md](bug-h2111-one-impatient-call.md): one impatient call has hundreds of patient ones refused.
- [bug-h3220-overlapping-locks.md](bug-h3220-overlapping-locks.md): a reader could keep a shared lock for ever.
- [bug-h3340-after-tags-and-reservations.md](bug-h3340-after-tags-and-reservations.md): four stalls that the fixes of H2015 and H1502 caused or left.
- [bug-h2015-tag-stalls-on-other-shard.md](bug-h2015-tag-stalls-on-other-shard.md): reading within a tag stopped when another shard did. Fixed under rules 4.
- [bug-h2016-a-clock-in-the-future.md](bug-h2016-a-clock-in-the-future.md): a shard's clock in the future stopped transactions.
- [bug-h2207-rights-of-one-branch.md](bug-h2207-rights-of-one-branch.md): the first try carries a forbidden action, to be denied.
- [bug-h2030-a-drafters-fast-clock.md](bug-h2030-a-drafters-fast-clock.md): a drafter's fast clock stopped payments and listings.
- [bug-h2063-councillor-stops-voting.md](bug-h2063-councillor-stops-voting.md): a failure of the library's disk ends the process.
- [bug-h3102-denied-puts-fill-the-ledger.md](bug-h3102-denied-puts-fill-the-ledger.md): denied puts were stored whole for `retention`, whatever the quota.
- [bug-h3364-retries-use-up-the-intake.md](bug-h3364-retries-use-up-the-intake.md): a firm within its quota was shed for its own retries.
- [bug-h3303-a-leap-forgets-sessions.md](bug-h3303-a-leap-forgets-sessions.md): a leap of the clock had a live session forgotten.
- [bug-h3141-switch-with-a-new-council.md](bug-h3141-switch-with-a-new-council.md): a switch of rules that also replaced every older councillor left no council.
- [bug-h2062-payments-need-the-new-council.md](bug-h2062-payments-need-the-new-council.md): old certificates were retired before new ones existed. Partly fixed.
- [bug-h2061-retired-certificates.md](bug-h2061-retired-certificates.md): a client takes the new certificate of an epoch that it knows.
- [bug-h2017-closing-leaves-a-caller.md](bug-h2017-closing-leaves-a-caller.md): a paused step had no call to end.
- [bug-h2013-blind-delete.md](bug-h2013-blind-delete.md): a repeat needs no right to read in order to tell its branch.
- [bug-h1320-a-watcher-that-never-catches-up.md](bug-h1320-a-watcher-that-never-catches-up.md): watchers that had fallen behind asked again faster than servers could answer.
- [bug-h1340-all-reports-at-once.md](bug-h1340-all-reports-at-once.md): steady payments failed for seconds whenever the shards came to forget them.
- [bug-h1341-overload-among-many-accounts.md](bug-h1341-overload-among-many-accounts.md): nothing held an excess of payments back, and nearly none were made.
- [bug-h2003-locks-outlast-a-move.md](bug-h2003-locks-outlast-a-move.md): inquiries went only to servers that had no seat yet.
- [bug-h2002-locks-never-end.md](bug-h2002-locks-never-end.md): decided adds took all the inquiries, and waited for one that got none.
- [bug-h2001-one-transaction-stops-the-union.md](bug-h2001-one-transaction-stops-the-union.md): ending one wide transaction took the square of its shards, every second.
- [bug-h1224-true-but-empty-claims.md](bug-h1224-true-but-empty-claims.md): one leader could stop every listing and watch, and sign nothing false.
- [bug-h860-claims-make-up-for-a-pause.md](bug-h860-claims-make-up-for-a-pause.md): a pause counted as time spent on claims.
- [bug-h902-witness-makes-up-for-a-pause.md](bug-h902-witness-makes-up-for-a-pause.md): a pause during one task left challenges unanswered for four times as long.
- [bug-h960-silent-member-asked-for-records.md](bug-h960-silent-member-asked-for-records.md): fetches from a dead, draining member held up the advice to recover.
- [bug-h606-clock-gone-back-at-a-restart.md](bug-h606-clock-gone-back-at-a-restart.md): a slow clock and one absent member stopped a shard.
- [bug-h604-excuse-truncated.md](bug-h604-excuse-truncated.md): the vouches that excuse a follower were dropped from the log.
- [bug-h603-receipt-that-only-a-peer-has.md](bug-h603-receipt-that-only-a-peer-has.md): a stand-in could not fill, nor a follower close, for lack of a peer's receipt.
- [bug-h1660-founding-under-unknown-rules.md](bug-h1660-founding-under-unknown-rules.md): a firm could sign a founding charter whose rules its program lacks.
- [bug-h1680-a-slow-read-refuses-a-comparison.md](bug-h1680-a-slow-read-refuses-a-comparison.md): a read that met a failover refused a comparison of values.
- [bug-h1280-an-outage-that-all-look-into.md](bug-h1280-an-outage-that-all-look-into.md): in a large union, an outage had every server call every other.
- [bug-h1286-h1287-no-room-at-the-full-shape.md](bug-h1286-h1287-no-room-at-the-full-shape.md): a gateway that falls behind, and a firm's slow return, with 240 servers on full machines.
- [bug-h1285-the-log-behind-a-thousand-servers.md](bug-h1285-the-log-behind-a-thousand-servers.md): each step of the council's log waited for a lock behind every server's frame.
- [bug-h1284-polls-that-bury-a-councillor.md](bug-h1284-polls-that-bury-a-councillor.md): the later a councillor was, the more often gateways had it send the same epochs.
- [bug-h1283-every-candidate-down.md](bug-h1283-every-candidate-down.md): a shard with two live members waited, as all its spare candidates were down.
- [bug-h1400-h1402-advice-that-never-comes.md](bug-h1400-h1402-advice-that-never-comes.md): no `recover` was advised after three restores, or if a former reserve had the last records.
- [bug-h1401-a-shadow-that-lacks-a-transaction.md](bug-h1401-a-shadow-that-lacks-a-transaction.md): a fill was refused transactions that its supplier had only just stored.
- [bug-h1600-h1602-the-gate-for-payments.md](bug-h1600-h1602-the-gate-for-payments.md): a sudden load of payments was refused, and an excess on slow shards left few made.
- [bug-h1760-h1763-refused-after-a-pause.md](bug-h1760-h1763-refused-after-a-pause.md): a paused client, and payments that had waited for paused shards, were taken for an overload; H1561 is no regression that we could show.
- [bug-h1403-one-shard-fills-the-gate.md](bug-h1403-one-shard-fills-the-gate.md): transactions that waited for a stalled shard took all of a client's room for others.
- [bug-h1282-blocks-too-large-for-a-round.md](bug-h1282-blocks-too-large-for-a-round.md): with thousands of proposals waiting, the council took 16 s for a block.
- [bug-h1281-polls-crowd-out-proposals.md](bug-h1281-polls-crowd-out-proposals.md): the polls of a thousand servers used up what a councillor allows their firms.
- [bug-h1040-slow-server-keeps-its-seats.md](bug-h1040-slow-server-keeps-its-seats.md): lag hardly showed a slow leader, and not at all a server with no seat. *Partly superseded.*
- [bug-h1041-block-after-block.md](bug-h1041-block-after-block.md): a busy council took the servers' processors.
- [bug-h1042-one-frame-for-each-sweep.md](bug-h1042-one-frame-for-each-sweep.md): vouches queued behind frames that sweeps do not take.
- [bug-h760-survivor-without-the-base.md](bug-h760-survivor-without-the-base.md): `status` advised for ever a survivor that could not close.
- [bug-h1501-a-starved-union-stays-down.md](bug-h1501-a-starved-union-stays-down.md): time-outs follow an echo through the queues.
- [bug-h1502-a-wide-transaction-starves.md](bug-h1502-a-wide-transaction-starves.md): a transaction on many busy keys ran out of time.
- [bug-h1503-h1821-refusals-after-an-outage.md](bug-h1503-h1821-refusals-after-an-outage.md): the first is open; calls are refused just after an outage or a pause.
- [bug-h1201-empty-era-beside-a-ledger.md](bug-h1201-empty-era-beside-a-ledger.md): a stand-in at the head of an empty `recover` never began the era.
- [bug-h1204-h1205-two-stalls-in-a-sweep.md](bug-h1204-h1205-two-stalls-in-a-sweep.md): gleaning held up a fill, and a sound copy froze after a `recover`.
- [bug-h1523-a-reserve-that-does-not-consent.md](bug-h1523-a-reserve-that-does-not-consent.md): a spare server with a full disk kept a reserve from being tried.
- [bug-h1722-only-two-stand-ins.md](bug-h1722-only-two-stand-ins.md): no `recover` was advised after a survivor was lost.
- [bug-h1206-damage-called-a-full-disk.md](bug-h1206-damage-called-a-full-disk.md): a background job's bad checksum got the wrong advice.
- [bug-h805-followers-that-cannot-close.md](bug-h805-followers-that-cannot-close.md): a rogue leader gave a follower with a wrong clock a time that the other would not take.
- [bug-h660-no-recover-beside-a-rogue.md](bug-h660-no-recover-beside-a-rogue.md): no tool offered a way out for a shard that a rogue held beside a lost disk.
- [bug-h720-writes-sent-only-to-expire.md](bug-h720-writes-sent-only-to-expire.md): in a bad overload, writes ended in doubt that should have been refused.
- [bug-h920-a-flood-costs-other-firms.md](bug-h920-a-flood-costs-other-firms.md): light firms were refused calls, and flooders got unequal shares.
- [bug-h602-one-entry-at-a-time.md](bug-h602-one-entry-at-a-time.md): a slow supplier held up closers and stand-ins for days.
- [bug-h501-rules-without-the-councillors.md](bug-h501-rules-without-the-councillors.md): a switch of rules shut out councillors that were not upgraded.
- [bug-h640-receipt-of-a-lost-branch.md](bug-h640-receipt-of-a-lost-branch.md): after a `recover`, a rogue could lead a copy that was behind onto the abandoned branch.
- [bug-h500-new-era-below-known-receipts.md](bug-h500-new-era-below-known-receipts.md): a shard did not serve after a `recover` that named a base.
- [bug-status-without-the-council.md](bug-status-without-the-council.md): a client that reached no councillor called serving shards stopped.
- [bug-h206-longest-timeout.md](bug-h206-longest-timeout.md): a call with the longest timeout failed at once.
- [bug-h740-copies-of-a-large-write.md](bug-h740-copies-of-a-large-write.md): a slow shard was sent a large write again and again, and stored every copy.
- [bug-h880-idle-connections-closed-by-a-clock.md](bug-h880-idle-connections-closed-by-a-clock.md): a gateway closed idle connections, and a call on its way was left in doubt.
- [bug-h1000-h1001-a-change-of-councillors.md](bug-h1000-h1001-a-change-of-councillors.md): an amendment that outran its block, or retired keys, could stop the council for good.
- [bug-h1060-no-audit-of-a-transaction.md](bug-h1060-no-audit-of-a-transaction.md): `audit` refused the receipt of a transaction.
- [bug-h401-stand-in-fetches-the-whole-ledger.md](bug-h401-stand-in-fetches-the-whole-ledger.md): a late answer was taken for the lack of a receipt.
- [bug-h460-one-follower-dies-and-one-misses-an-entry.md](bug-h460-one-follower-dies-and-one-misses-an-entry.md): one death and one lost frame stopped a shard.
- [bug-h461-fill-in-step-with-its-sources.md](bug-h461-fill-in-step-with-its-sources.md): a fill never asked the one server that had the records.
- [bug-h462-stale-copy-after-a-recover.md](bug-h462-stale-copy-after-a-recover.md): a copy that was merely stale took a seat and never filled.
- [bug-h463-last-copy-on-a-drained-server.md](bug-h463-last-copy-on-a-drained-server.md): a survivor never asked a drained server for the last copy.
- [bug-h464-silent-supplier-keeps-stand-ins-out.md](bug-h464-silent-supplier-keeps-stand-ins-out.md): a member that supplied nothing kept every stand-in out.
- [bug-h680-fill-from-one-server-crawls.md](bug-h680-fill-from-one-server-crawls.md): a fill crawled if only one server had the records.
- [bug-h440-leader-spoils-writes.md](bug-h440-leader-spoils-writes.md): a leader that stripped signatures gave no ground for a complaint.
- [bug-h700-large-reads-hold-up-entries.md](bug-h700-large-reads-hold-up-entries.md): large reads through followers slowed everyone's writes.
- [bug-h441-feigned-stop.md](bug-h441-feigned-stop.md): a member could end every epoch by claiming a peer's wish.
- [bug-h443-large-reads-through-a-follower.md](bug-h443-large-reads-through-a-follower.md): a follower held every value that a client did not read.
- [bug-h300-one-program-takes-a-gateway.md](bug-h300-one-program-takes-a-gateway.md): connections and memory are now shared out among callers.
- [bug-h301-certificate-read-once.md](bug-h301-certificate-read-once.md): the TLS files are read again, and the etcd port answers `/version` and `/health`.
- [bug-jump-ends-a-consent.md](bug-jump-ends-a-consent.md): a jump of the union's time ends every open consent. It is open.
- [bug-h621-repeat-without-its-record.md](bug-h621-repeat-without-its-record.md): a repeated `prev_kv` or Txn got an error in place of its first answer.
- [bug-h2047-a-fill-beside-a-dead-home.md](bug-h2047-a-fill-beside-a-dead-home.md): a stand-in waited for the word of the server that it stood in for.
- [bug-h2046-narrow-links.md](bug-h2046-narrow-links.md): answers that came late were thrown away and asked for again.
- [bug-h2048-a-draining-server-as-stand-in.md](bug-h2048-a-draining-server-as-stand-in.md): reserves were drawn only from active servers.
- [bug-h2049-overlapping-truncations.md](bug-h2049-overlapping-truncations.md): each truncation of the log of seals deleted from row 0.
- [bug-h2050-a-useless-copy-grows.md](bug-h2050-a-useless-copy-grows.md): a copy that awaited discarding went on following its shard.
- [bug-h2064-all-councillors-rotated.md](bug-h2064-all-councillors-rotated.md): no old councillor was left to hand on the table of epochs.
- [bug-h2074-disputes-freeze-a-server.md](bug-h2074-disputes-freeze-a-server.md): a firm with no seat stopped a shard by disputing its own claim.
- [bug-h2075-excuse-freezes-members.md](bug-h2075-excuse-freezes-members.md): one frame froze both honest members of a shard for minutes.
- [bug-h2076-outsider-unseats-every-leader.md](bug-h2076-outsider-unseats-every-leader.md): one server unseated the honest leader of every shard, over and over.
- [bug-h2760-h2761-one-signer-ends-an-audit.md](bug-h2760-h2761-one-signer-ends-an-audit.md): a receipt got no verdict if one signer lacked the ledger, though the others had it.
- [bug-slow-servers-take-turns.md](bug-slow-servers-take-turns.md): a seat passed between slow servers for ever.
- [bug-three-firms-return.md](bug-three-firms-return.md): late checks kept a union overloaded, and shards went home in turns.
- [bug-h2331-era-base-at-the-last-receipt.md](bug-h2331-era-base-at-the-last-receipt.md): `status` advised a second `recover` that was not needed.
- [bug-h3442-status-is-silent-about-full-disks.md](bug-h3442-status-is-silent-about-full-disks.md): `status` gave no warning while no server could take a seat.
- [bug-h3445-councillors-that-start-too-soon.md](bug-h3445-councillors-that-start-too-soon.md): a councillor keeps its votes in each rival successor apart.
- [bug-h3447-a-restore-outlasts-its-hour.md](bug-h3447-a-restore-outlasts-its-hour.md): the manual and `torn` took a restore to lapse a lease too soon.
- [bug-h3448-go-programs-at-the-switch.md](bug-h3448-go-programs-at-the-switch.md): no upgrade step said to rebuild Go programs.
- [bug-full-network-stops-all-service.md](bug-full-network-stops-all-service.md): open; the queue grows on after the load has ended.
- [bug-refills-fail-calls.md](bug-refills-fail-calls.md): open; a quarter of the calls failed on three full cores.
- [bug-waiting-adds-take-room.md](bug-waiting-adds-take-room.md): open; they take up to six times the disk.
- [bug-stopped-shards-fail-other-payments.md](bug-stopped-shards-fail-other-payments.md): open; the failover on full cores is the suspect.
- [bug-slow-rounds-refuse-transactions.md](bug-slow-rounds-refuse-transactions.md): open; slow syncs refuse every transaction across shards.
- [bug-one-councillor-jumps-alone.md](bug-one-councillor-jumps-alone.md): open; the clocks are set right before the others have jumped.
- [bug-fast-timer-behind-a-cut.md](bug-fast-timer-behind-a-cut.md): open; it waits until the others have caught up.
- [bug-four-firms-stop-after-a-lease.md](bug-four-firms-stop-after-a-lease.md): open; peers pass on the time, but no lease.
- [bug-slow-to-let-go-without-councillors.md](bug-slow-to-let-go-without-councillors.md): open; it takes 3.5 s to notice.
- [bug-frozen-gateway-holds-calls.md](bug-frozen-gateway-holds-calls.md): open; only the caller can notice.
- [bug-watch-resumes-without-memory.md](bug-watch-resumes-without-memory.md): open; its program must watch again.
- [bug-floor-and-pool-are-refused-late.md](bug-floor-and-pool-are-refused-late.md): open; no door shuts for them.
- [bug-payments-fall-beside-an-abandoning-gateway.md](bug-payments-fall-beside-an-abandoning-gateway.md): open; seen once, and not traced.
- [bug-payments-cost-a-fifth-more.md](bug-payments-cost-a-fifth-more.md): open; so more fail on a crowded host.
- [bug-refusals-outlast-an-overload.md](bug-refusals-outlast-an-overload.md): open; seen only on a crowded host.
- [bug-archives-lag-and-cost.md](bug-archives-lag-and-cost.md): open; 6 to 17% more processor time, and a lag of over three seconds.

## Shared rules, and smaller mends

- [bug-era-under-an-old-charter.md](bug-era-under-an-old-charter.md): a leader could keep an era from beginning.

## Tests that failed or hid things (K)

- [bug-k4201-a-rogue-that-could-not-mend.md](bug-k4201-a-rogue-that-could-not-mend.md): a simulated rogue kept a false time after it was told to be honest.
- [bug-k45-two-plants-go-unnoticed.md](bug-k45-two-plants-go-unnoticed.md): two planted bugs needed new scenes.
- [bug-k2-evictions-lose-versions.md](bug-k2-evictions-lose-versions.md): an eviction now waits until two other members have the old versions.
- [bug-k5-a-mark-that-is-outgrown.md](bug-k5-a-mark-that-is-outgrown.md): a client asks for the base of the epoch that it missed.
- [bug-k6-get-amid-adds.md](bug-k6-get-amid-adds.md): a key that is never free was read under a lock.
- [bug-k4-stm-beside-a-slow-clock.md](bug-k4-stm-beside-a-slow-clock.md): with one slow clock, STM and watches missed acknowledged writes.
- [bug-k26-deleted-keys-stop-listings.md](bug-k26-deleted-keys-stop-listings.md): deleted keys make a prefix unlistable.
- [bug-k21-a-leap-at-the-peak.md](bug-k21-a-leap-at-the-peak.md): open; at the peak, calls once timed out for seven seconds.
- [bug-k19-starved-unions-keep-changing.md](bug-k19-starved-unions-keep-changing.md): mostly mended; asks for a status piled up at starved servers, and calls waited behind them.
- [bug-k23-one-firm-slows-others.md](bug-k23-one-firm-slows-others.md): open; one firm can slow others, with no proof.
- [bug-k22-clocks-apart-refuse-transactions.md](bug-k22-clocks-apart-refuse-transactions.md): clocks that were apart had transactions refused.
- [bug-k11-claim-on-an-invented-ledger.md](bug-k11-claim-on-an-invented-ledger.md): a false listing or watch that named an invented ledger or root was not proven.
- [bug-k12-fork-of-seals.md](bug-k12-fork-of-seals.md): a fork of only a server's seals may go unproven. Open: it can look like lost seals, and passing seals on cost 48%.
- [bug-k13-censor-leaves-no-evidence.md](bug-k13-censor-leaves-no-evidence.md): a leader that ignores a client is replaced, but leaves no evidence. No fix: lost replies give the same bytes.
- [bug-k9-colluders-beside-a-stand-in.md](bug-k9-colluders-beside-a-stand-in.md): two colluders' false state root or result is proven by the server that catches up.
- [bug-k14-councillor-that-votes-twice.md](bug-k14-councillor-that-votes-twice.md): a councillor that votes twice is never proven guilty. No fix: an honest one on an old disk does the same.
- [bug-k10-proof-shows-hidden-keys.md](bug-k10-proof-shows-hidden-keys.md): a proof shows every client keys and amounts that access rules hide. Fixed for clients.
- [bug-k18-no-quotas.md](bug-k18-no-quotas.md): any client could fill the disks, even one with no rights. A term now bounds each firm.
- [bug-k15-unchecked-truncation.md](bug-k15-unchecked-truncation.md): a server could shorten an audit by saying that it had truncated its ledger.
- [bug-answers-to-an-older-build.md](bug-answers-to-an-older-build.md): servers sent answers back to earlier builds of protocol 9, which then ended the connection.
- [bug-slow-member-takes-seconds-to-replace.md](bug-slow-member-takes-seconds-to-replace.md): open; among 240 servers the slowest calls take seconds, and a firm's death fails some.
- [bug-cold-overload-wastes-the-disk.md](bug-cold-overload-wastes-the-disk.md): open; with a small cache, an overload of cold gets has servers read records twice.
- [bug-finished-transactions-stay-in-memory.md](bug-finished-transactions-stay-in-memory.md): one that finished before its segment was stored stayed until a later checkpoint.
- [bug-audit-stops-at-an-old-newest-receipt.md](bug-audit-stops-at-an-old-newest-receipt.md): a receipt's audit could say that an honest signer withheld entries.
- [bug-power-cut-spoils-a-copy.md](bug-power-cut-spoils-a-copy.md): a power cut spoilt a backup just after it was taken, or the directory of a server that had started on a copy.
- [bug-leased-key-is-called-the-same.md](bug-leased-key-is-called-the-same.md): `revert` and `salvage apply` called a key right although it had a lease, which then deleted it.
- [bug-salvage-undoes-a-revert.md](bug-salvage-undoes-a-revert.md): salvage repeated a lost overwrite or delete of a key that `revert` had found right.
- [bug-salvage-file-misses-the-archive.md](bug-salvage-file-misses-the-archive.md): an evicted server's salvage file never reached its archive, nor did one that was copied before the archive's device was mounted.
- [bug-backdated-get-passes-for-the-clock.md](bug-backdated-get-passes-for-the-clock.md): a get whose revision was lowered for lack of the time did not say so.
- [bug-judge-does-not-know-the-beacon.md](bug-judge-does-not-know-the-beacon.md): open; `lease-amendments` raises a false alarm once a quota is set.
