# Superseded entries

These entries describe code that has gone. Ledgerwatch is on its third design, and most of them are about the first two. [The journal's index](../README.md) lists the decisions that hold today.

**The second design is at commit 700a3bcd.** A bug that an entry calls open was open there. A file that an entry names without a link is there too, as are that design's glossary and its numbered rules R1 to R22:
try `git show 700a3bcd:docs/glossary.md`, or `docs/architecture.md`. That commit's `journal/README.md` explains still older words. A link leads to today's file, which may have been rewritten.

## How the first design failed

The first design (last at f721e62) followed PeerReview closely. A replica acted on each message at once, a client accepted the leader's signature alone, and witnesses replayed the log afterwards.
But an honest server can lose its disk, and must then be able to clear itself. So any server could answer a demand for its log by saying that it was lost. Together those gave a rogue a way out: **act, and then plead loss**.

We met that one case at a time, and mended each with a mechanism of its own: for [a lost log](lost-logs.md), for [a lie signed at an old position](choosing-a-position.md), for [a restart from an invented disk](agreement.md),
for [two lost disks in turn](testimony.md), and for [a witness with no records](second-opinion.md). Each review found new holes in the gaps between them. We wrote then that we had "mended each attack, and not its kind", and went on doing so.

Meanwhile [the simulator](simulator.md) passed tens of thousands of runs. It judged the rogue's conduct, and not what clients were told. It skipped the history of any shard that was lied on, and about half of its runs ended in an excuse that we had added
when some seed failed. Its rogues did only what we had thought of.

**A review from outside found the failure, with tests.** One firm could erase a shard, plant records under an honest client's name, stop a shard for good, serve stale reads, or have a write applied twice. It stayed trusted, and left no proof.
We then rewrote the simulator to [judge by outcomes, with a rogue that has no script](oracle.md). In 1,200 runs of the unchanged protocol it found split brains and erased writes by itself.

The [second design](verify-then-act.md) removed that cause: nothing was acted on until it had been replayed, and two firms signed every result.
But two signatures of three are not final, and the patches for that never converged. [The third design](../third-design.md) takes all three.

## Accountability

- [idempotent-txns.md](idempotent-txns.md): how the repeat of a Txn that reads first gets the first outcome.
- [any-txn.md](any-txn.md): every Txn on one key from one condition, and what other people's clients do.
- [verify-then-act.md](verify-then-act.md): how the first design failed, the second, and what that costs.
- [descent.md](descent.md): checking a snapshot by the log's hash, anchors, and confirming after a restart.
- [snapshots-after-forks.md](snapshots-after-forks.md): how a snapshot could undo a confirmed write, and the arguments that failed.
- [receipts-after-moves.md](receipts-after-moves.md): confirming a receipt that no stream leads to any more.
- [third-signature.md](third-signature.md): why a move needs a third server's signature.
- [doubts.md](doubts.md): who must be heard when a move may have been forgotten, and why that is enough.
- [coming-back.md](coming-back.md): a firm returns at peak load: skip first, backfill later, and the numbers.
- [catching-up-again.md](catching-up-again.md): a witness that is behind, now that its replica waits for it.
- [who-audits.md](who-audits.md): replicas as witnesses, and a feed of inputs.
- [replayable-raft.md](replayable-raft.md): etcd's Raft as a pure function with checkpoints.
- [catching-up.md](catching-up.md): what catching up cost the first design on a busy machine, and the remedies that we tried.
- [abusing-moves.md](abusing-moves.md): what rogues could do with amendments and moves.
- [gossip.md](gossip.md): who hears of suspicions and proofs in a large union.

## The store

- [vouchers.md](vouchers.md): restarts, old disks and floors.
- [keeping-the-last-copy.md](keeping-the-last-copy.md): why a server gives up a copy only on the present word of the holders.
- [two-hops.md](two-hops.md): receipts straight from the follower, which were faster and broke two promises.
- [farewell.md](farewell.md): a planned stop needs one grant.
- [state-trie.md](state-trie.md): state roots, their storage, and snapshots.
- [one-log.md](one-log.md): Pebble's log as the only one, since replaced.
- [digests-once.md](digests-once.md): where the log's bytes went, and a witness's record that is written once.
- [refilling.md](refilling.md): a server of 10 GB gets its records back, under load and within its memory.
- [moving-seats.md](moving-seats.md): refilling a seat, and how a replay knows the charter.
- [one-follower.md](one-follower.md): a read's quorum round, and replaying less.
- [export.md](export.md): reading a whole shard while it changes, and importing with history.
- [waiting-receipts.md](waiting-receipts.md): receipts that wait for a witness which is away go to the disk.
- [client-cost.md](client-cost.md): the Go client under load, and what it adds to the slowest percentile.

## Checking and measuring

- [rogues.md](rogues.md): how rogues cheat, and how fast they are caught.
- [simulator.md](simulator.md): the deterministic simulator, and what it found.
- [oracle.md](oracle.md): judging runs by their outcome, and a rogue that follows no script.
- [aimed-runs.md](aimed-runs.md): runs that play one attack each, for rules that random faults no longer reach.
- [replaced-tests.md](replaced-tests.md): which tests the second design replaced, and what holds their promises now.
- [first-figures.md](first-figures.md): the first design on one machine.
- [baseline.md](baseline.md): the first figures, of the first design.
- [when-to-seal.md](when-to-seal.md): spacing seals, the cost of a frame, and idle servers.
- [cheaper-replay.md](cheaper-replay.md): the witness's bookkeeping, and where a server's time goes now.
- [shared-results.md](shared-results.md): a witness that reuses its own replica's results, against full shadow replicas.
- [smaller-receipts.md](smaller-receipts.md): the bytes of signatures and feeds.
- [busy-shard.md](busy-shard.md): 30,000 a second on one shard, and a follower that must rejoin it.
- [cheaper-steps.md](cheaper-steps.md): memory, prefetching and other attempts on the cost of a step.
- [ten-minutes.md](ten-minutes.md): long runs, and shards that all did their chores at once.

## Mechanisms of the first design

- [one-remedy.md](one-remedy.md): the full form, whatever has stopped an audit.
- [stamps.md](stamps.md): a wiped or new witness does not replay what others have.
- [waiting.md](waiting.md): authenticators that wait to be compared while their witness restarts.
- [lost-logs.md](lost-logs.md): admissions of loss, and restarts from invented disks.
- [testimony.md](testimony.md): keeping what bears out a lost log when a second disk follows the first.
- [choosing-a-position.md](choosing-a-position.md): the escapes that a review found.
- [agreement.md](agreement.md): attacks on founding a stream by agreement, and on skipping released history.
- [second-opinion.md](second-opinion.md): how a witness with no records keeps from being given invented ones.

## The repairs of the second design

- [what-the-repairs-cost.md](what-the-repairs-cost.md): the fixes' cost in speed, disk and availability, and the formats that changed.
- [suspicions-decided.md](suspicions-decided.md): verdicts on what was only suspected, and attacks on fixes.

## Wrong answers (W)

- [bug-w1221-answered-before-every-shard-knew.md](bug-w1221-answered-before-every-shard-knew.md): an add could get a lower revision than one that had been answered.
- [bug-w1-three-empty-disks.md](bug-w1-three-empty-disks.md): three volumes that were not mounted passed for a new union; `ledgerwatch init`.
- [bug-w2-a-shard-that-went-back.md](bug-w2-a-shard-that-went-back.md): a client remembers how far each shard has got, and refuses one that has less until a waiver or a proof says why.
- [bug-w3-backups-taken-for-current.md](bug-w3-backups-taken-for-current.md): a copy is marked as one, and neither joins nor grants.
- [bug-w4-farewell-in-a-copy.md](bug-w4-farewell-in-a-copy.md): a farewell counts only with a token that is not on the disk.
- [bug-w5-txn-called-refused.md](bug-w5-txn-called-refused.md): a Txn that has sent a write is never said to have had no effect.
- [bug-w6-missing-and-clocks.md](bug-w6-missing-and-clocks.md): `missing` no longer compares a server's clock with the gateway's.
- [bug-w7-receipt-of-another-shard.md](bug-w7-receipt-of-another-shard.md): a reply counts only if it is signed for its key's own shard.
- [bug-w8-none-missing.md](bug-w8-none-missing.md): the verifier says of an imported history only that each write is signed by its writer.
- [bug-w9-gap-in-imported-history.md](bug-w9-gap-in-imported-history.md): where a full history is cut no longer depends on the size of the version that stands there.
- [bug-w10-resumed-listing.md](bug-w10-resumed-listing.md): a listing finishes each shard as of the heads at which it began it, or fails.
- [bug-w17-bookmark-skips-an-export.md](bug-w17-bookmark-skips-an-export.md): a bookmark's writer is judged by the whole prefix.
- [bug-w18-bookmark-outlives-a-fork.md](bug-w18-bookmark-outlives-a-fork.md): a fork could undo an import and leave its bookmark.
- [bug-w19-planted-history.md](bug-w19-planted-history.md): `history` believed whoever had written an imported history.
- [bug-w29-stale-read-is-confirmed.md](bug-w29-stale-read-is-confirmed.md): a replica that had been replaced unawares gave a stale read, which was confirmed.
- [bug-w33-plain-reads-after-a-missed-move.md](bug-w33-plain-reads-after-a-missed-move.md): a shard stops once it knows that a waiver has missed a move; open before that.
- [bug-w35-a-waiver-without-the-move.md](bug-w35-a-waiver-without-the-move.md): a client that knew a waiver, but not the move before it, took a stale read for confirmed.
- [bug-w36-a-cut-from-a-lost-stream.md](bug-w36-a-cut-from-a-lost-stream.md): a signature from a stream that the leaver had lost was a move's cut, and covered stale reads.
- [bug-w24-a-colleagues-bookmark.md](bug-w24-a-colleagues-bookmark.md): an import believed any client of its own firm.
- [bug-w32-a-bookmark-for-a-narrower-importer.md](bug-w32-a-bookmark-for-a-narrower-importer.md): it still did if the importer had as few rights as the forger.
- [bug-w39-undone-write-not-listed.md](bug-w39-undone-write-not-listed.md): a write that a fork had undone could be missing from `/v1/discarded`, or be listed at the revision of its retry.
- [bug-w44-displaced-streams-vouch-for-each-other.md](bug-w44-displaced-streams-vouch-for-each-other.md): two firms had a stale read confirmed by way of their displaced processes.
- [bug-w41-a-result-put-before-a-waiver.md](bug-w41-a-result-put-before-a-waiver.md): a follower could sign that a result came before a waiver, which then excused its loss.
- [bug-w40-one-stream-vouched-for-a-shard.md](bug-w40-one-stream-vouched-for-a-shard.md): a rogue's old stream hid from a client that a shard had gone back.
- [bug-w47-zero-time-in-a-manifest.md](bug-w47-zero-time-in-a-manifest.md): a manifest with no time hid the older copies of other shards.
- [bug-w48-first-bookmark-undone.md](bug-w48-first-bookmark-undone.md): an import's first bookmark was not confirmed.
- [bug-w49-import-repeated-by-a-colleague.md](bug-w49-import-repeated-by-a-colleague.md): a true bookmark was not believed, and a deleted key came back.
- [bug-w51-lookup-of-a-read-on-no-stream.md](bug-w51-lookup-of-a-read-on-no-stream.md): two firms could slip a stale read in among those that a witness would look up.
- [bug-w54-import-writes-a-record-twice.md](bug-w54-import-writes-a-record-twice.md): a key's own history decides whether an import writes it.
- [bug-w55-import-that-left-no-trace.md](bug-w55-import-that-left-no-trace.md): a write that is newer than its key's imported history may be an import's, and is not repeated.
- [bug-w56-imported-history-is-its-writers-word.md](bug-w56-imported-history-is-its-writers-word.md): two firms sign for each version in an imported history.
- [bug-w57-late-import-undoes-a-delete.md](bug-w57-late-import-undoes-a-delete.md): an import creates a key on a condition that cannot come true twice.
- [bug-w73-an-older-call-replaced-a-point.md](bug-w73-an-older-call-replaced-a-point.md): a rogue's answer to an older call made a client forget a lost write.
- [bug-w74-late-result-of-a-lost-branch.md](bug-w74-late-result-of-a-lost-branch.md): a client accepted a late reply to a write that the shard had lost.
- [bug-w75-index-that-wraps-round.md](bug-w75-index-that-wraps-round.md): two firms had a false read confirmed by an index that wrapped round.
- [bug-w76-stale-read-of-an-earlier-run.md](bug-w76-stale-read-of-an-earlier-run.md): a stale read was confirmed after its client had restarted.
- [bug-w103-reads-share-their-bytes.md](bug-w103-reads-share-their-bytes.md): the Go client gave concurrent reads the same bytes.
- [bug-w104-three-small-wrong-answers-by-http.md](bug-w104-three-small-wrong-answers-by-http.md): three small wrong answers by HTTP.
- [bug-w117-unreadable-receipt-is-forgotten.md](bug-w117-unreadable-receipt-is-forgotten.md): a receipt that could not be read back was forgotten, and `Confirm` passed.
- [bug-w105-overtaken-version-stops-an-import.md](bug-w105-overtaken-version-stops-an-import.md): an import of changes left old values, with no fault at all.
- [bug-w106-shortened-history-stops-an-import.md](bug-w106-shortened-history-stops-an-import.md): an import left a busy key at an old value.
- [bug-w107-imported-history-of-two-branches.md](bug-w107-imported-history-of-two-branches.md): an imported history mixed two branches.
- [bug-w108-overlapping-series-without-a-history.md](bug-w108-overlapping-series-without-a-history.md): two series that overlap each wrote a record, if its key's history was deleted.
- [bug-w120-overlapping-series-write-a-record-twice.md](bug-w120-overlapping-series-write-a-record-twice.md): two series of imports that overlap wrote one record twice.
- [bug-w121-record-that-needed-no-write.md](bug-w121-record-that-needed-no-write.md): a series that was imported again undid a user's write.
- [bug-w135-older-record-after-an-unfinished-import.md](bug-w135-older-record-after-an-unfinished-import.md): an overlapping series wrote an older record after a newer one.
- [bug-w136-record-that-was-left-alone.md](bug-w136-record-that-was-left-alone.md): a record that had been left alone undid a user's write after a restore.
- [bug-w137-imports-through-two-clients.md](bug-w137-imports-through-two-clients.md): an import through another client undid a user's write; imports now log their intents.
- [bug-w138-resumed-import-leaves-a-key-behind.md](bug-w138-resumed-import-leaves-a-key-behind.md): after a resumed import, later exports left alone a key that a user had written.
- [bug-w145-export-from-before-a-restore.md](bug-w145-export-from-before-a-restore.md): an export from before a restore replaced a key's true history, and its value.
- [bug-w146-users-write-repeats-a-lost-import.md](bug-w146-users-write-repeats-a-lost-import.md): after a restore, a user's write that repeats an import's lost write is replaced.
- [bug-w147-restore-brings-back-an-earlier-intent.md](bug-w147-restore-brings-back-an-earlier-intent.md): a record is written twice if a restore brings back an earlier intent for its write.
- [bug-w148-unproven-history-and-an-export-from-before-a-restore.md](bug-w148-unproven-history-and-an-export-from-before-a-restore.md): an export from before a restore replaces a history that has no proof.
- [bug-w149-forged-spare-proof.md](bug-w149-forged-spare-proof.md): an unsigned proof in another firm's record kept an export's versions out of a history.
- [bug-w150-older-export-brings-back-a-deleted-key.md](bug-w150-older-export-brings-back-a-deleted-key.md): an older export brought back a key whose delete had needed no write.
- [bug-w151-two-imports-at-once.md](bug-w151-two-imports-at-once.md): two overlapping imports at once left the older record, and neither said so.
- [bug-w152-pending-intent-is-deleted.md](bug-w152-pending-intent-is-deleted.md): open; a record can be written twice if its intent is deleted while its write is on its way.
- [bug-w153-restore-during-an-overwrite.md](bug-w153-restore-during-an-overwrite.md): an import with `--overwrite` that ran across a restore replaced a user's later write.
- [bug-w180-resumed-overwrite-begins-anew.md](bug-w180-resumed-overwrite-begins-anew.md): a resumed import with `--overwrite` replaced a user's write that its first run had left alone.
- [bug-w181-older-import-between-two-reads.md](bug-w181-older-import-between-two-reads.md): an older record that was imported between another import's two reads stayed, and neither said so.
- [bug-w182-overwrite-begins-anew-after-a-restore.md](bug-w182-overwrite-begins-anew-after-a-restore.md): open; an import with `--overwrite` that a restore has stopped replaces a user's later write when it is run again.
- [bug-w162-wish-for-confirmation-dropped.md](bug-w162-wish-for-confirmation-dropped.md): a repeated or contrary header hid a wish for confirmation.
- [bug-w164-half-done-import-called-refused.md](bug-w164-half-done-import-called-refused.md): an import that gave up said that it had had no effect.
- [bug-w166-receipt-shows-a-short-digest.md](bug-w166-receipt-shows-a-short-digest.md): the verifier showed only 64 bits of a value's digest.
- [bug-w160-revision-from-before-a-waiver.md](bug-w160-revision-from-before-a-waiver.md): after a waiver, a conditional write replaced a value that its caller had never read.
- [bug-w161-revision-from-another-branch.md](bug-w161-revision-from-another-branch.md): so it did after a fork.
- [bug-w170-revisions-that-repeat.md](bug-w170-revisions-that-repeat.md): three ways in which it still can (W170 to W172).
- [bug-w173-reads-that-show-no-value.md](bug-w173-reads-that-show-no-value.md): reads with no value, and other forms of condition, got round that guard (W173 to W177).
- [bug-w185-version-that-repeats.md](bug-w185-version-that-repeats.md): open; a Txn on a version or a range of revisions gets round it still.
- [bug-w190-create-revision-after-a-lie.md](bug-w190-create-revision-after-a-lie.md): a lie that hid a fork let an old comparison of the create revision pass.
- [bug-w168-undone-receipt-listed-first.md](bug-w168-undone-receipt-listed-first.md): after a waiver or a restore, the newest receipt was not listed first.
- [bug-w93-recovered-receipt-forgot-its-roster.md](bug-w93-recovered-receipt-forgot-its-roster.md): after a restart, an old move let two firms have a stale read confirmed.
- [bug-w3300-first-back-after-an-outage.md](bug-w3300-first-back-after-an-outage.md): a server orders writes only while it is sure of the time (and H3301)
- [bug-w3565-an-empty-disk-hides-an-outage.md](bug-w3565-an-empty-disk-hides-an-outage.md): open in part: an empty disk has no record of the time
- [bug-w3566-an-upgrade-beside-three-dead-servers.md](bug-w3566-an-upgrade-beside-three-dead-servers.md): no upgraded server became sure
- [bug-w3560-new-servers-take-the-time-back.md](bug-w3560-new-servers-take-the-time-back.md): draining servers hand on the time
- [bug-w3561-a-restart-among-older-servers.md](bug-w3561-a-restart-among-older-servers.md): an unsure server backdated older leaders
- [bug-w3380-a-leader-that-stayed-up.md](bug-w3380-a-leader-that-stayed-up.md): a leader fell back to the time of its followers' crash
- [bug-w2940-servers-disagree-on-the-time.md](bug-w2940-servers-disagree-on-the-time.md): a few clocks made the union's time (also H2941, W2942, L2943).
- [bug-w3003-time-steps-back.md](bug-w3003-time-steps-back.md): the union's time stepped back when a right clock returned.
- [bug-w3043-h3045-several-wrong-clocks.md](bug-w3043-h3045-several-wrong-clocks.md): with no majority, two wrong clocks reordered writes.
- [bug-w1202-late-pings-set-clocks-back.md](bug-w1202-late-pings-set-clocks-back.md): a late ping acted as a wrong clock.

## Lost data (L)

- [bug-l1-returning-server.md](bug-l1-returning-server.md): old stream numbers passed for newer ones, and two replicas each relied on the other.
- [bug-l2-leaver-erases.md](bug-l2-leaver-erases.md): a leaver erased on the charter's word alone.
- [bug-l3-restore-after-moves.md](bug-l3-restore-after-moves.md): a restore now goes by the disks that servers will start from, and keeps sound ones.
- [bug-l4-terms-go-back-at-a-waiver.md](bug-l4-terms-go-back-at-a-waiver.md): an old copy won the election after a restore; terms now rise with each waiver.
- [bug-l5-older-disk.md](bug-l5-older-disk.md): any peer with a log counted as able to refill.
- [bug-l5b-waivers-and-better-copies.md](bug-l5b-waivers-and-better-copies.md): a waiver went on from a worse copy than there was.
- [bug-l6-history-erased.md](bug-l6-history-erased.md): leavers deleted versions that no successor had fetched.
- [bug-l7-kept-signatures.md](bug-l7-kept-signatures.md): a rogue showed each a signature from before a lost disk.
- [bug-l7b-kept-signatures-again.md](bug-l7b-kept-signatures-again.md): a rogue could still have the last honest copy erased, so a blank opening now keeps the old log.
- [bug-l8-one-firms-manifest.md](bug-l8-one-firms-manifest.md): manifests are signed, checked against the charter, and count only in pairs.
- [bug-l61-manifest-by-a-replaced-key.md](bug-l61-manifest-by-a-replaced-key.md): a manifest counts only under the key that held its seats.
- [bug-l9-giving-way.md](bug-l9-giving-way.md): it now keeps its log as a fallback until it is refilled.
- [bug-l11-late-append.md](bug-l11-late-append.md): two commits that never existed at one time were added up.
- [bug-l12-waiver-excuses-for-ever.md](bug-l12-waiver-excuses-for-ever.md): the excuse was kept in memory, and came back at every start.
- [bug-l13-snapshot-loses-values.md](bug-l13-snapshot-loses-values.md): staging deleted the value of another key with the same revision.
- [bug-l14-refilled-with-a-fork.md](bug-l14-refilled-with-a-fork.md): a floor has no hash, so a grant now names an anchor.
- [bug-l15-confirmed-by-a-lost-disk.md](bug-l15-confirmed-by-a-lost-disk.md): a witness now waits for a peer's new stream.
- [bug-l16-confirm-forgets.md](bug-l16-confirm-forgets.md): once any result is given up, `Confirm` fails for every caller, and after a restart or a crash too.
- [bug-l17-leavers-lost-branch.md](bug-l17-leavers-lost-branch.md): a log from before a move outranked one from after it.
- [bug-l22-confirmed-beside-a-fallback.md](bug-l22-confirmed-beside-a-fallback.md): a replica confirmed a write, and a waiver took it back to a log without it.
- [bug-l23-a-tail-wins-under-a-waiver.md](bug-l23-a-tail-wins-under-a-waiver.md): a rogue's uncommitted side branch was elected over a confirmed write.
- [bug-l24-lost-branch-again.md](bug-l24-lost-branch-again.md): L24 and L25; two ways round the fix of L17.
- [bug-l26-branch-of-a-lost-disk.md](bug-l26-branch-of-a-lost-disk.md): under a waiver a rogue brought back a branch whose only witness has lost its disk.
- [bug-l18-waiver-elects-a-fork.md](bug-l18-waiver-elects-a-fork.md): under a waiver a rogue's fork was elected, and the honest replica gave its confirmed writes up.
- [bug-l27-a-forgotten-move.md](bug-l27-a-forgotten-move.md): a signer of a move loses its disk, and comes back on the other side of a fork.
- [bug-l40-doubt-ends-too-soon.md](bug-l40-doubt-ends-too-soon.md): writes that waited for a forgotten move were confirmed once it was learnt.
- [bug-l41-new-arbiter-ends-a-doubt.md](bug-l41-new-arbiter-ends-a-doubt.md): a doubt waits until the former arbiter has handed over.
- [bug-l42-waiver-ends-a-doubt.md](bug-l42-waiver-ends-a-doubt.md): no waiver ends a doubt.
- [bug-l46-waiver-leaves-out-the-signer.md](bug-l46-waiver-leaves-out-the-signer.md): a waiver that leaves out a holder begins one, which the arbiter and two old holders must end.
- [bug-l47-former-arbiter-forgets.md](bug-l47-former-arbiter-forgets.md): an arbiter in doubt passes no move on.
- [bug-l48-machine-goes-back-with-its-memory.md](bug-l48-machine-goes-back-with-its-memory.md): open; a snapshot of memory has the stamp too.
- [bug-l49-missed-successor-gives-way.md](bug-l49-missed-successor-gives-way.md): a successor that a waiver has missed keeps its log when it is seated again.
- [bug-l69-missed-move-and-a-lost-successor.md](bug-l69-missed-move-and-a-lost-successor.md): L69 and L73; every holder of a missed roster is waited for, whichever waiver leaves it out.
- [bug-l70-two-arbiters-count-grace-apart.md](bug-l70-two-arbiters-count-grace-apart.md): a move that is handed over needs the leaver's word too.
- [bug-l71-former-arbiter-goes-back.md](bug-l71-former-arbiter-goes-back.md): every amendment changes the stamp.
- [bug-l72-stamp-outlasts-a-run.md](bug-l72-stamp-outlasts-a-run.md): a start that refuses its `--run-dir` deletes the old stamp.
- [bug-l43-remedy-replaces-the-newest-disk.md](bug-l43-remedy-replaces-the-newest-disk.md): after a restore, `status` had the firms replace the disk with the latest writes.
- [bug-l32-close-on-a-failing-disk.md](bug-l32-close-on-a-failing-disk.md): a client that was closed on a failing disk deleted receipts that it had failed to write again.
- [bug-l34-restore-elects-a-fork.md](bug-l34-restore-elects-a-fork.md): at a restore both honest copies gave way to a rogue's fork.
- [bug-l35-copy-of-a-lost-branch.md](bug-l35-copy-of-a-lost-branch.md): under a waiver an honest server's backup of a lost branch was elected.
- [bug-l36-fallback-lost-at-a-blank-opening.md](bug-l36-fallback-lost-at-a-blank-opening.md): a disk that was shown to be old lost its fallback.
- [bug-l50-a-withheld-move.md](bug-l50-a-withheld-move.md): a move was approved after its honest signer had lost its disk, and a waiver then undid confirmed writes.
- [bug-l51-an-answer-from-a-lost-stream.md](bug-l51-an-answer-from-a-lost-stream.md): a leaver approved a move on the word of a stayer whose disk had since gone back.
- [bug-l52-old-copies-free-a-leavers-versions.md](bug-l52-old-copies-free-a-leavers-versions.md): under a waiver, holders that did not yet know what they lacked had a leaver delete it.
- [bug-l53-eviction-loses-kept-versions.md](bug-l53-eviction-loses-kept-versions.md): the check before an eviction, and an export, overlooked the versions that a leaver keeps.
- [bug-l54-attestations-of-an-earlier-log.md](bug-l54-attestations-of-an-earlier-log.md): attestations from before disks went back made a newer copy give way.
- [bug-l55-versions-behind-a-withheld-stretch.md](bug-l55-versions-behind-a-withheld-stretch.md): holders took versions only from the newest back.
- [bug-l37-history-freed-with-the-old-copy.md](bug-l37-history-freed-with-the-old-copy.md): an old copy was freed before its history had been fetched again.
- [bug-l38-recheck-beside-an-old-log.md](bug-l38-recheck-beside-an-old-log.md): a replica confirmed a reply that its old log lacked.
- [bug-l57-fork-certified-while-waiting.md](bug-l57-fork-certified-while-waiting.md): a witness that waited to join dropped the proof of a fork that it had certified.
- [bug-l65-witness-away-beyond-grace.md](bug-l65-witness-away-beyond-grace.md): partly open; a fork went unproven if a witness was away for days.
- [bug-l76-eviction-loses-a-holders-versions.md](bug-l76-eviction-loses-a-holders-versions.md): an eviction overlooked the versions that only a holder had.
- [bug-l93-a-disk-comes-back-with-a-move.md](bug-l93-a-disk-comes-back-with-a-move.md): a stayer's first disk came back, and spoke for a move that a rogue had kept.
- [bug-l94-displaced-process-speaks-for-a-move.md](bug-l94-displaced-process-speaks-for-a-move.md): so did a first process that still ran.
- [bug-l95-two-lost-disks-and-a-rogue.md](bug-l95-two-lost-disks-and-a-rogue.md): open; no honest copy is left.
- [bug-l96-waiver-leaves-out-the-last-honest-copy.md](bug-l96-waiver-leaves-out-the-last-honest-copy.md): a holder that a waiver left out was asked about moves, and not about writes.
- [bug-l126-waiver-beside-a-disk-with-its-stamp.md](bug-l126-waiver-beside-a-disk-with-its-stamp.md): each synced batch is noted in memory, so a disk that goes back without a reboot is seen to.
- [bug-l127-early-eviction-of-the-last-copy.md](bug-l127-early-eviction-of-the-last-copy.md): open; an eviction gives up that copy, so `publish` refuses it until two holders are sure that they need none.
- [bug-l116-displaced-process-asks-again.md](bug-l116-displaced-process-asks-again.md): a loss in another shard put a displaced process back in the arbiter's note.
- [bug-l117-first-process-asks-last.md](bug-l117-first-process-asks-last.md): so did a doubt that it had when it was displaced.
- [bug-l128-displaced-process-in-a-later-roster.md](bug-l128-displaced-process-in-a-later-roster.md): a second process announces itself to every server that may become the arbiter.
- [bug-l139-successor-misses-a-leaders-doubt.md](bug-l139-successor-misses-a-leaders-doubt.md): a successor that missed that process's pings confirmed its writes all the same.
- [bug-l97-waiver-forgets-a-witness.md](bug-l97-waiver-forgets-a-witness.md): a waiver ended the wait for a witness that had one branch of a fork.
- [bug-l98-eviction-of-a-holder-that-catches-up.md](bug-l98-eviction-of-a-holder-that-catches-up.md): an eviction overlooked the versions of a holder that had just restarted.
- [bug-l131-restore-leaves-out-a-replacements-disk.md](bug-l131-restore-leaves-out-a-replacements-disk.md): a restore left out the only sound disk, if its server had replaced another of its firm.
- [bug-l132-one-amendment-evicts-every-holder.md](bug-l132-one-amendment-evicts-every-holder.md): one amendment could evict every holder of a shard.
- [bug-l133-waiver-without-the-last-disk.md](bug-l133-waiver-without-the-last-disk.md): `publish` let a waiver do without the only disk that was left.
- [bug-l140-eviction-of-two-that-answer-late.md](bug-l140-eviction-of-two-that-answer-late.md): two holders could still be evicted at once, if they answered late.
- [bug-l150-eviction-of-a-leaver.md](bug-l150-eviction-of-a-leaver.md): `publish` evicted a leaver on one holder's word.
- [bug-l151-stamp-in-a-read-only-directory.md](bug-l151-stamp-in-a-read-only-directory.md): a server ran beside a stamp that it could not remove, which later vouched for an old image.
- [bug-l160-stamp-that-a-group-may-write.md](bug-l160-stamp-that-a-group-may-write.md): a stamp that could not be removed was passed over if its group could write to it.
- [bug-l161-stamp-of-a-third-user.md](bug-l161-stamp-of-a-third-user.md): a stamp of a third user's was passed over; a server no longer starts with a `--run-dir` that it cannot use.
- [bug-l170-stamp-in-an-earlier-directory.md](bug-l170-stamp-in-an-earlier-directory.md): a stamp outlasted a run with another `--run-dir`.
- [bug-l180-leaver-of-an-unfilled-move.md](bug-l180-leaver-of-an-unfilled-move.md): a waiver did not wait for a leaver whose newcomer was never filled.
- [bug-l182-leaver-erases-the-third-copy.md](bug-l182-leaver-erases-the-third-copy.md): such a leaver erased its copy when it was invited back.
- [bug-l183-third-copy-erased-after-grace.md](bug-l183-third-copy-erased-after-grace.md): and after `grace`.
- [bug-l184-leaver-of-a-missed-move.md](bug-l184-leaver-of-a-missed-move.md): nor did a waiver wait for the leaver of a move that it had missed.
- [bug-l185-reseated-on-a-stale-copy.md](bug-l185-reseated-on-a-stale-copy.md): a disk counted as having every confirmed write across a roster without it.
- [bug-l171-leader-in-doubt-is-left-out.md](bug-l171-leader-in-doubt-is-left-out.md): a leader in doubt that a second waiver left out did not answer for what its followers had confirmed.
- [bug-l172-client-spreads-an-abandoned-restore.md](bug-l172-client-spreads-an-abandoned-restore.md): a gateway spread a restore that the firms had signed and abandoned.
- [bug-l173-server-obeys-an-abandoned-restore.md](bug-l173-server-obeys-an-abandoned-restore.md): a server that was started on such a file obeyed it.
- [bug-l197-prepared-disk-obeys-an-abandoned-restore.md](bug-l197-prepared-disk-obeys-an-abandoned-restore.md): open; on a backup, or a disk that was just described, it still does.
- [bug-l196-restore-ignores-a-holder-that-is-behind.md](bug-l196-restore-ignores-a-holder-that-is-behind.md): a restore ignored the sound disk of a holder that was catching up.
- [bug-l198-guide-overwrites-newer-values.md](bug-l198-guide-overwrites-newer-values.md): the guide to restoring had firms overwrite newer values.
- [bug-l181-restore-ignores-a-leavers-disk.md](bug-l181-restore-ignores-a-leavers-disk.md): a restore ignored the sound disk of a server whose seats had moved.
- [bug-l186-move-hides-a-left-out-holder.md](bug-l186-move-hides-a-left-out-holder.md): an old disk that learnt of a move forgot whom an earlier waiver had left out.
- [bug-l187-lost-disks-after-grace.md](bug-l187-lost-disks-after-grace.md): a doubt that had lapsed let a lost disk answer for the writes.
- [bug-l188-leader-is-waived-in-doubt.md](bug-l188-leader-is-waived-in-doubt.md): a leader that a waiver replaced in doubt did not answer for its writes.
- [bug-l189-word-for-another-log.md](bug-l189-word-for-another-log.md): a holder's word on the writes was kept by one whose log had not gone on from that waiver.
- [bug-l200-report-for-another-log.md](bug-l200-report-for-another-log.md): nor was a left-out holder's own report forgotten.
- [bug-l201-leader-in-doubt-is-kept-once.md](bug-l201-leader-in-doubt-is-kept-once.md): a leader in doubt did not answer for its writes if one waiver had kept it.
- [bug-l202-grace-ends-before-a-claim.md](bug-l202-grace-ends-before-a-claim.md): the wait for a left-out holder lapsed while the shard was still down.
- [bug-l203-forged-manifest-takes-the-third-seat.md](bug-l203-forged-manifest-takes-the-third-seat.md): open; a forged manifest can take a restore's third seat from a sound disk.
- [bug-l190-restore-across-a-waiver.md](bug-l190-restore-across-a-waiver.md): a disk from after a waiver undid the newer copies of a later restore.
- [bug-l191-description-overtaken-by-a-move.md](bug-l191-description-overtaken-by-a-move.md): a restore counted on a sound disk that had given the shard up since it was described.
- [bug-l115-leaver-of-a-second-missed-move.md](bug-l115-leaver-of-a-second-missed-move.md): after a waiver that missed two moves, nobody waited for the server that had left in between.
- [bug-l85-acknowledged-tail-erased.md](bug-l85-acknowledged-tail-erased.md): a follower that a waiver left out erased the only copy of a write that it had acknowledged.
- [bug-l2009-pause-backdates-writes.md](bug-l2009-pause-backdates-writes.md): an old ping was taken for a slow clock.

## Hangs and other broken promises (H)

- [bug-h209-second-waiver-unseats-the-only-copy.md](bug-h209-second-waiver-unseats-the-only-copy.md): a rogue's false claim brought a second waiver, and two holders that were never filled answered for the writes.
- [bug-h235-former-holder-on-a-backup.md](bug-h235-former-holder-on-a-backup.md): a backup's mark on a log without records made a successor wait for the dead leaver.
- [bug-h1-planned-restart-during-a-move.md](bug-h1-planned-restart-during-a-move.md): a replica that joined on one grant makes itself heard by the other peer.
- [bug-h2-old-disk-after-a-move.md](bug-h2-old-disk-after-a-move.md): a peer that had not joined did not count as having records.
- [bug-h3-only-candidate-barred.md](bug-h3-only-candidate-barred.md): a leader that has stepped down is forgotten, and one that is of no use is no reason to bar another.
- [bug-h4-server-back-after-grace.md](bug-h4-server-back-after-grace.md): a stopped shard keeps the log that an absent replica will need.
- [bug-h4b-leader-without-followers.md](bug-h4b-leader-without-followers.md): an idle leader dropped the log that its absent followers needed.
- [bug-h5-waiver-after-a-crash-loop.md](bug-h5-waiver-after-a-crash-loop.md): a full verified log no longer waits for the server that a waiver replaced.
- [bug-h6-status-of-a-leaderless-shard.md](bug-h6-status-of-a-leaderless-shard.md): the status names every shard that has no leader, whatever the cause.
- [bug-h6b-backup-during-a-refill.md](bug-h6b-backup-during-a-refill.md): a backup stopped a shard during another replica's refill.
- [bug-h7-restore-after-an-eviction.md](bug-h7-restore-after-an-eviction.md): an evicted server's seat goes to another, in a restore and in a waiver.
- [bug-h8-closed-sessions.md](bug-h8-closed-sessions.md): a shard that refuses a write's session names the client's highest, and tells two writes of one number apart.
- [bug-h9-refill-thrown-away.md](bug-h9-refill-thrown-away.md): a fetch was abandoned whenever its offer lapsed.
- [bug-h10-seat-lost-during-a-refill.md](bug-h10-seat-lost-during-a-refill.md): a refill ends with its seat.
- [bug-h11-missing-and-write-only-keys.md](bug-h11-missing-and-write-only-keys.md): a write that the gateway may not read back is listed as unsure.
- [bug-h12-headers-outgrow-clients.md](bug-h12-headers-outgrow-clients.md): a receipt in a header leaves out its shard's moves once they would not fit.
- [bug-h13-follower-blames-its-absence.md](bug-h13-follower-blames-its-absence.md): a relayed call's clock stops while the follower has no leader, or is held up.
- [bug-h14-ignored-replica-gets-no-writes.md](bug-h14-ignored-replica-gets-no-writes.md): a peer that is ignored may still follow, and so confirm.
- [bug-h15-kept-behind-never-votes.md](bug-h15-kept-behind-never-votes.md): elections on a long tail are slowed, never barred, and counted by the candidate's own tail.
- [bug-h15b-pauses-run-up-while-idle.md](bug-h15b-pauses-run-up-while-idle.md): a leader that committed nothing was cleared of ending terms.
- [bug-h16-long-uncommitted-tail.md](bug-h16-long-uncommitted-tail.md): no leader can hand a follower a tail with which it could not stand.
- [bug-h16b-checkpoints-before-the-first-commit.md](bug-h16b-checkpoints-before-the-first-commit.md): timed checkpoints stopped a shard, and now do not.
- [bug-h17-large-values-on-a-fork.md](bug-h17-large-values-on-a-fork.md): storage refused the other branch's snapshot for ever.
- [bug-h17b-waits-for-what-nobody-has.md](bug-h17b-waits-for-what-nobody-has.md): a replica waited for ever for versions or strides that nobody had.
- [bug-h18-reports-stall-a-server.md](bug-h18-reports-stall-a-server.md): a firm's servers get half of the main goroutine while others want it.
- [bug-h18b-log-of-a-leaver-never-released.md](bug-h18b-log-of-a-leaver-never-released.md): a server with no seat is reminded of a lost stream too.
- [bug-h19-descending-marks.md](bug-h19-descending-marks.md): a parcel's receipts are sorted in together.
- [bug-h20-follower-kept-out.md](bug-h20-follower-kept-out.md): a leader that leaves a follower out is passed over by both.
- [bug-h20b-refill-without-end.md](bug-h20b-refill-without-end.md): an offer that nobody supplied, or a trickle of parts, kept a follower out.
- [bug-h21-successor-keeps-to-a-lost-root.md](bug-h21-successor-keeps-to-a-lost-root.md): it never turned from a root that its supplier had given up.
- [bug-h22-true-receipts-given-up.md](bug-h22-true-receipts-given-up.md): a displaced stream is followed to its end, and a request for a history is looked up.
- [bug-h22b-deposed-leader-gives-up-writes.md](bug-h22b-deposed-leader-gives-up-writes.md): a witness took itself for caught up, and gave up writes that it had yet to get.
- [bug-h23-receipts-wait-after-refills.md](bug-h23-receipts-wait-after-refills.md): a report pays for reading each version only once.
- [bug-h24-recovery-on-full-machines.md](bug-h24-recovery-on-full-machines.md): run again on one machine, recovery keeps its limits; the audit takes minutes if processors are full.
- [bug-h118-slow-return-on-full-machines.md](bug-h118-slow-return-on-full-machines.md): open; on full machines a server that returns can take over a minute to catch up and to lead.
- [bug-h119-handover-waits-for-the-next-second.md](bug-h119-handover-waits-for-the-next-second.md): a server was switched off before it had been asked to hand over.
- [bug-h125-leaver-falls-behind.md](bug-h125-leaver-falls-behind.md): while a committed move waited, the shard was on two copies.
- [bug-h126-news-is-slow-to-a-retired-server.md](bug-h126-news-is-slow-to-a-retired-server.md): a drained server that still ran learnt of a move ten seconds late.
- [bug-h127-leaver-on-an-old-disk-keeps-its-log.md](bug-h127-leaver-on-an-old-disk-keeps-its-log.md): a leaver that had gone back to an old disk kept its log for ever.
- [bug-h128-grace-counted-twice.md](bug-h128-grace-counted-twice.md): after two amendments, a wait of up to `grace` could last twice as long.
- [bug-h129-arbiter-misses-a-holder-that-it-has-met.md](bug-h129-arbiter-misses-a-holder-that-it-has-met.md): a seat stayed empty because the arbiter asked only once a second.
- [bug-h130-stream-number-zero-stops-a-witness.md](bug-h130-stream-number-zero-stops-a-witness.md): a rogue could make a server that had just started panic.
- [bug-h131-no-waiver-for-the-last-copy.md](bug-h131-no-waiver-for-the-last-copy.md): `status` named no waiver that could seat the last copy, and the simulator excused a stop without end.
- [bug-h229-simulator-demands-service-of-two-rogues.md](bug-h229-simulator-demands-service-of-two-rogues.md): the simulator blamed the store for a shard that two rogues kept slow.
- [bug-h25-receipts-of-a-lost-branch.md](bug-h25-receipts-of-a-lost-branch.md): a witness waited for a commit that a leaver had made on a lost branch.
- [bug-h26-waiver-spent-by-an-old-request.md](bug-h26-waiver-spent-by-an-old-request.md): a join request from before a waiver spent it, and a lost disk then never joined.
- [bug-h30-distant-client-after-an-outage.md](bug-h30-distant-client-after-an-outage.md): only calls that were about to expire were sent, so no reply ever named the leader in time.
- [bug-h40-no-waiver-named.md](bug-h40-no-waiver-named.md): H40 and H41; a status waited for a shunned peer's word, or for a leaver's refill.
- [bug-h42-stream-number-goes-back.md](bug-h42-stream-number-goes-back.md): a witness waited for a stream that a waiver had left behind.
- [bug-h43-successor-ready-with-nothing.md](bug-h43-successor-ready-with-nothing.md): that there were no records was taken on one holder's word.
- [bug-h31-receipts-of-a-dead-signer.md](bug-h31-receipts-of-a-dead-signer.md): a witness waited for ever for the log of a server that had left and died.
- [bug-h32-log-of-a-stopped-shard.md](bug-h32-log-of-a-stopped-shard.md): a shard with no leader logs what it refuses. It now drops that if two of its replicas are up on their own disks, and clients soon stop calling it; the rest is open.
- [bug-h46-move-waits-for-a-former-arbiter.md](bug-h46-move-waits-for-a-former-arbiter.md): a seat stayed empty for `grace`, for the sake of an arbiter that had left before its roster was made.
- [bug-h49-old-disk-waits-to-hand-over.md](bug-h49-old-disk-waits-to-hand-over.md): an old disk was kept for the sake of a version that no peer could take.
- [bug-h51-one-seat-keeps-another-from-home.md](bug-h51-one-seat-keeps-another-from-home.md): the wait before a seat goes home again is now that seat's, and not the shard's.
- [bug-h62-allowance-spent-by-a-stranger.md](bug-h62-allowance-spent-by-a-stranger.md): others' signatures in a firm's logs have an allowance of their own.
- [bug-h96-lookups-take-minutes.md](bug-h96-lookups-take-minutes.md): lookups have their own allowance, and share their walks.
- [bug-h220-conflicts-on-a-much-written-key.md](bug-h220-conflicts-on-a-much-written-key.md): the lookup of a conflict goes back only to a point that its client had seen before it signed.
- [bug-h221-reads-crowded-out-by-a-crash-loop.md](bug-h221-reads-crowded-out-by-a-crash-loop.md): a run that is crowded out of a verified log is kept for clients.
- [bug-h222-restarts-renew-a-wait.md](bug-h222-restarts-renew-a-wait.md): open. A replica that restarts within every `grace` never ends its wait for a silent arbiter.
- [bug-h223-conflict-with-no-recent-point.md](bug-h223-conflict-with-no-recent-point.md): open. A client with no recent point can still have a true conflict given up.
- [bug-h228-reads-behind-hundreds-of-streams.md](bug-h228-reads-behind-hundreds-of-streams.md): open; a stream that is crowded out of the overflow too has its reads given up.
- [bug-h97-lookups-have-a-rate.md](bug-h97-lookups-have-a-rate.md): open; that allowance pays for only so many.
- [bug-h98-reports-hold-up-inheriting.md](bug-h98-reports-hold-up-inheriting.md): inheriting has its own allowance.
- [bug-h52-forged-point-by-another-server.md](bug-h52-forged-point-by-another-server.md): a follower's false point counted if another server brought it.
- [bug-h53-records-pile-up-for-a-full-disk.md](bug-h53-records-pile-up-for-a-full-disk.md): copies of receipts waited in memory for a failing disk, until the client stopped.
- [bug-h57-stranded-move.md](bug-h57-stranded-move.md): open; a rogue stayer stops a shard whose move is committed; `status` names the waiver.
- [bug-h58-relays-shaken-off.md](bug-h58-relays-shaken-off.md): a follower keeps relayed calls when a term ends.
- [bug-h59-ready-with-an-empty-root.md](bug-h59-ready-with-an-empty-root.md): an empty root needed no supplier, and so only one holder's word.
- [bug-h60-loss-that-a-rogue-denies.md](bug-h60-loss-that-a-rogue-denies.md): a sound replica says that both its peers have lost data.
- [bug-h61-checkpoint-ends-a-candidacy.md](bug-h61-checkpoint-ends-a-candidacy.md): a candidate forgets at a checkpoint that it stands, and any client can bring one on.
- [bug-h34b-slow-replicas-keep-no-leader.md](bug-h34b-slow-replicas-keep-no-leader.md): with round trips of 1.4 s, term followed term. The waits of an election now follow the round trip.
- [bug-h85-late-answer-lengthens-waits.md](bug-h85-late-answer-lengthens-waits.md): a rogue's late answer was the only measure of a round trip.
- [bug-h86-quick-rogue-beside-slow-replicas.md](bug-h86-quick-rogue-beside-slow-replicas.md): a quick rogue kept the waits of two slow replicas short.
- [bug-h135-spoilt-elections-among-slow-replicas.md](bug-h135-spoilt-elections-among-slow-replicas.md): open; the first turns of pairing off are too short for slow replicas.
- [bug-h64-feigned-doubt.md](bug-h64-feigned-doubt.md): followers ask the arbiter themselves about a leader's doubt.
- [bug-h65-receipts-wait-for-lost-versions.md](bug-h65-receipts-wait-for-lost-versions.md): a witness waited for a gap in its history that nobody could fill.
- [bug-h66-silent-arbiter-after-a-lost-disk.md](bug-h66-silent-arbiter-after-a-lost-disk.md): open; the price of L27's fix.
- [bug-h67-restore-from-disks-far-apart.md](bug-h67-restore-from-disks-far-apart.md): an old copy could not tell a much newer disk from a fork, and the shard stopped.
- [bug-h69-a-point-from-the-future.md](bug-h69-a-point-from-the-future.md): a point that is borne out late was held against calls that began earlier.
- [bug-h72-empty-disk-waits-for-the-long-gone.md](bug-h72-empty-disk-waits-for-the-long-gone.md): two firms tell an empty disk which amendments are old.
- [bug-h73-one-shard-asked-many-times.md](bug-h73-one-shard-asked-many-times.md): a small `RosterAsk` could cost a tenth of a second.
- [bug-h74-advice-to-a-missed-successor.md](bug-h74-advice-to-a-missed-successor.md): how a union of four goes on from a copy that a waiver has missed.
- [bug-h70-two-empty-disks-beside-an-exposed-server.md](bug-h70-two-empty-disks-beside-an-exposed-server.md): `status` took that loss for a failed election.
- [bug-h76-ready-with-an-old-root.md](bug-h76-ready-with-an-old-root.md): a rogue named an old root, and a successor was ready with that.
- [bug-h77-gone-under-an-old-roster.md](bug-h77-gone-under-an-old-roster.md): a witness that had yet to hear of a move had true reads given up.
- [bug-h78-a-kept-move-holds-up-another.md](bug-h78-a-kept-move-holds-up-another.md): a rogue kept its seat by bringing the arbiter a move that it had withheld.
- [bug-h79-restore-with-no-attestation.md](bug-h79-restore-with-no-attestation.md): an old copy now follows the prints back from the newest disk; open if that has none.
- [bug-h80-prints-go-with-a-refill.md](bug-h80-prints-go-with-a-refill.md): partly open; a refill deleted the prints, and a rogue can still withhold a stretch.
- [bug-h83-one-row-spoils-an-answer.md](bug-h83-one-row-spoils-an-answer.md): a rogue could slow the fetching of prints to a row at a time.
- [bug-h84-asks-that-are-passed-on.md](bug-h84-asks-that-are-passed-on.md): another firm could take a client's statements about a point, and have any number signed.
- [bug-h116-silence-cost-a-true-receipt.md](bug-h116-silence-cost-a-true-receipt.md): a witness that heard no prints for half a minute gave a true receipt up.
- [bug-h158-waiver-keeps-an-exposed-holder.md](bug-h158-waiver-keeps-an-exposed-holder.md): the waiver that `status` names for a missed move unseated an honest holder before an exposed one.
- [bug-h171-secret-move-and-a-reboot.md](bug-h171-secret-move-and-a-reboot.md): open; a rogue successor that a waiver has missed stops the shard once a stayer has rebooted.
- [bug-h173-holder-starts-with-the-second-waiver.md](bug-h173-holder-starts-with-the-second-waiver.md): a holder that was down for the waiver which seats the last copy never gave way to it.
- [bug-h174-former-arbiter-names-a-lost-process.md](bug-h174-former-arbiter-names-a-lost-process.md): after a drained arbiter and a lost disk, no seat moved for a day.
- [bug-h184-left-out-rogue-stops-a-shard.md](bug-h184-left-out-rogue-stops-a-shard.md): open; a rogue that is left out can claim the last copy.
- [bug-h172-crash-loop-after-a-replacement.md](bug-h172-crash-loop-after-a-replacement.md): a holder that restarted 256 times after a dead one was replaced could not join again.
- [bug-h207-shelf-too-small-for-a-former-witness.md](bug-h207-shelf-too-small-for-a-former-witness.md): so it was if the dead one had also missed over 128 restarts.
- [bug-h208-serving-without-peers.md](bug-h208-serving-without-peers.md): not a bug; `status` counts a shard that has lost two holders for a few seconds more.
- [bug-h164-messages-expire-before-their-segment.md](bug-h164-messages-expire-before-their-segment.md): a server never caught up if each segment took over five seconds.
- [bug-h200-two-evicted-holders.md](bug-h200-two-evicted-holders.md): no waiver was named for a shard with two evicted holders.
- [bug-h201-handover-moves-no-seat.md](bug-h201-handover-moves-no-seat.md): no seat moved for a day after an arbiter had handed over.
- [bug-h205-former-after-the-fact.md](bug-h205-former-after-the-fact.md): a move made a server that was long switched off a former arbiter.
- [bug-h210-named-waiver-is-refused.md](bug-h210-named-waiver-is-refused.md): `publish` refused the waiver that `status` named for two evicted holders.
- [bug-h211-advance-handover-is-not-passed-on.md](bug-h211-advance-handover-is-not-passed-on.md): a handover in advance was lost with a holder's disk.
- [bug-h226-end-of-a-leavers-stream.md](bug-h226-end-of-a-leavers-stream.md): true histories were given up, though their leader came back soon after its seat had moved.
- [bug-h240-leaver-that-shows-no-stream.md](bug-h240-leaver-that-shows-no-stream.md): a leaver could renew a new witness's wait for it for ever, and stay trusted.
- [bug-h90-passed-over-copy-keeps-a-seat-away.md](bug-h90-passed-over-copy-keeps-a-seat-away.md): open; a server that keeps a copy for the firms takes no seat of that shard.
- [bug-h91-floor-on-a-tail-that-is-cut.md](bug-h91-floor-on-a-tail-that-is-cut.md): under a waiver, a replica cuts its tail before it names a floor.
- [bug-h92-doubts-that-wait-in-a-circle.md](bug-h92-doubts-that-wait-in-a-circle.md): after a power cut, a marked move and a former arbiter wait for each other.
- [bug-h93-arbiter-waits-for-a-later-holder.md](bug-h93-arbiter-waits-for-a-later-holder.md): a successor that never answered the arbiter kept its seat for `grace`.
- [bug-h94-first-waiver-leaves-two-branches.md](bug-h94-first-waiver-leaves-two-branches.md): open; an old disk of another branch takes a second waiver, which `status` now names.
- [bug-h95-waiver-waits-for-a-dead-holder.md](bug-h95-waiver-waits-for-a-dead-holder.md): open; the price of waiting for those old holders.
- [bug-h34-elections-spoilt-in-turn.md](bug-h34-elections-spoilt-in-turn.md): when terms keep ending, each replica heeds one peer at a time.
- [bug-h36-last-commit-of-a-run-dropped.md](bug-h36-last-commit-of-a-run-dropped.md): a witness gave up reads that it had replayed and committed, when their server lost its disk.
- [bug-h37-dropped-before-it-was-confirmed.md](bug-h37-dropped-before-it-was-confirmed.md): a witness dropped its verified log at `retention`, though its confirmation still waited for a peer.
- [bug-h38-lag-outlasts-itself.md](bug-h38-lag-outlasts-itself.md): a client kept a witness's worst figure for its lag for 10 s after that had ended.
- [bug-h99-blamed-for-its-own-disk.md](bug-h99-blamed-for-its-own-disk.md): a challenge's time ran while it waited for its sender's disk.
- [bug-h100-two-answers-a-batch.md](bug-h100-two-answers-a-batch.md): a slow server needed a sync for every two challengers.
- [bug-h101-dropped-before-the-next-report.md](bug-h101-dropped-before-the-next-report.md): true reads were given up if a report was a little late.
- [bug-h102-reads-of-a-lost-stream.md](bug-h102-reads-of-a-lost-stream.md): open; a read whose log is lost is confirmed only if its key has not changed.
- [bug-h103-streams-that-a-witness-missed.md](bug-h103-streams-that-a-witness-missed.md): a witness that was down follows a replaced line through its restarts.
- [bug-h104-idle-client-hears-no-news.md](bug-h104-idle-client-hears-no-news.md): only a call made a client look for a newer charter everywhere.
- [bug-h105-displaced-stream-never-caught.md](bug-h105-displaced-stream-never-caught.md): a busy displaced process was not followed, and its reads were given up.
- [bug-h106-lost-write-of-a-recurring-value.md](bug-h106-lost-write-of-a-recurring-value.md): an import did not make up for a lost write of a recurring value.
- [bug-h107-reads-of-a-stream-that-a-stayer-never-saw.md](bug-h107-reads-of-a-stream-that-a-stayer-never-saw.md): open; true reads are given up if a leaver had restarted as planned, unseen by one stayer.
- [bug-h227-leaver-that-returns-late.md](bug-h227-leaver-that-returns-late.md): open; true histories are given up if their leader loses its seat and returns late.
- [bug-h255-dead-signers-reads-wait-for-a-round.md](bug-h255-dead-signers-reads-wait-for-a-round.md): the reads that a dead server had signed waited too long for the third replica's word.
- [bug-h280-holder-pins-a-leavers-copy.md](bug-h280-holder-pins-a-leavers-copy.md): open; one holder can keep a leaver from freeing its copy.
- [bug-h281-named-waiver-keeps-an-unstopped-holder.md](bug-h281-named-waiver-keeps-an-unstopped-holder.md): the named waiver kept the one holder that would not give way.
- [bug-h282-two-firms-change-keys-in-place.md](bug-h282-two-firms-change-keys-in-place.md): `amend` let several firms change their servers' keys in place at once.
- [bug-h283-nine-writers-with-one-key.md](bug-h283-nine-writers-with-one-key.md): open; over eight writers with one key close each other's sessions.
- [bug-h284-expired-bundles-void-fresh-reads.md](bug-h284-expired-bundles-void-fresh-reads.md): open in part; a bundle of receipts that expires can void a fresh read.
- [bug-h285-read-shown-after-it-was-shelved.md](bug-h285-read-shown-after-it-was-shelved.md): a read that was shown late still counted when its bundle was given up.
- [bug-h286-seatless-server-forgets-handovers.md](bug-h286-seatless-server-forgets-handovers.md): a server with no seat forgot handovers at every waiver.
- [bug-h290-held-txn-keeps-its-turn.md](bug-h290-held-txn-keeps-its-turn.md): a Txn that waited for confirmation held up plain ones on its key.
- [bug-h291-confirmed-txn-starves.md](bug-h291-confirmed-txn-starves.md): open; a confirmed Txn that compares the value does not apply on a busy key.
- [bug-h292-a-lie-fails-conditional-writes.md](bug-h292-a-lie-fails-conditional-writes.md): after any proof, conditional writes were refused.
- [bug-h256-reads-of-a-waived-signer.md](bug-h256-reads-of-a-waived-signer.md): true reads that a waived server had signed were given up.
- [bug-h270-third-replica-with-no-note.md](bug-h270-third-replica-with-no-note.md): open; they still are if the third replica was behind, or restarts.
- [bug-h241-suspected-leaver-that-keeps-talking.md](bug-h241-suspected-leaver-that-keeps-talking.md): a suspected leaver that kept talking held up its last receipts until it was evicted.
- [bug-h265-feigned-doubt-after-a-waiver.md](bug-h265-feigned-doubt-after-a-waiver.md): open; a leader that feigns a doubt after a waiver holds up `Confirm`.
- [bug-h112-replayed-reads-given-up.md](bug-h112-replayed-reads-given-up.md): an admission of loss cost reads that lacked only a signature.
- [bug-h113-steady-feed-hid-a-stall.md](bug-h113-steady-feed-hid-a-stall.md): a replay that was stuck asked for nothing while its feed kept coming.
- [bug-h145-a-witness-that-puts-a-client-off.md](bug-h145-a-witness-that-puts-a-client-off.md): a rogue witness kept an idle client from asking others for news.
- [bug-h3580-an-upgrade-beside-unstarted-servers.md](bug-h3580-an-upgrade-beside-unstarted-servers.md): open: an upgrade needs most timekeepers
- [bug-h3581-drainers-stay-unsure.md](bug-h3581-drainers-stay-unsure.md): open: a rolling restart of servers that all drain stops writes.
- [bug-h3563-writes-wait-out-an-outage-again.md](bug-h3563-writes-wait-out-an-outage-again.md): idle survivors claimed a time that they had not used
- [bug-h3460-a-kept-leap-is-waited-out.md](bug-h3460-a-kept-leap-is-waited-out.md): open: writes wait out a leap that two servers have kept
- [bug-h3040-a-time-that-not-all-members-have.md](bug-h3040-a-time-that-not-all-members-have.md): a restarted member lacked the others' time (also W3041, L3005, H3001).

## Accountability and security (A)

- [bug-a1-new-key-on-an-old-disk.md](bug-a1-new-key-on-an-old-disk.md): a directory is labelled with its key, and not only its name.
- [bug-a2-proof-that-no-file-holds.md](bug-a2-proof-that-no-file-holds.md): one set of bounds says what convicts, in memory and in a file alike, and proofs are kept on disk. It is open that one can pass 8 MiB.
- [bug-a3-lie-forgotten.md](bug-a3-lie-forgotten.md): a message expires, but its signature stays.
- [bug-a4-lie-forgotten-at-restart.md](bug-a4-lie-forgotten-at-restart.md): signatures that wait are on disk.
- [bug-a5-backdated-lie.md](bug-a5-backdated-lie.md): partly open; a client suspects the server for a false result, but a false message leaves no trace.
- [bug-a6-fork-in-hand.md](bug-a6-fork-in-hand.md): every signature is compared with the strays.
- [bug-a7-slow-jobs-take-all-workers.md](bug-a7-slow-jobs-take-all-workers.md): a firm has half of the workers, and one more only answers challenges.
- [bug-a8-relayed-audits.md](bug-a8-relayed-audits.md): a client takes up an audit challenge only on the word of several firms' servers.
- [bug-a9-strays-starve-the-gap.md](bug-a9-strays-starve-the-gap.md): the reasons to challenge a server take turns.
- [bug-a10-fork-with-a-witness-cut-off.md](bug-a10-fork-with-a-witness-cut-off.md): witnesses compare the signatures that they could not verify, too.
- [bug-a11-revoked-keys-still-served.md](bug-a11-revoked-keys-still-served.md): one check of the sender's standing comes before every handler.
- [bug-a12-check-before-a-switch.md](bug-a12-check-before-a-switch.md): a status no longer shows that a switch of rules is spreading, and `fetch` does not spread one.
- [bug-a13-imported-history-replaced.md](bug-a13-imported-history-replaced.md): an import believes a history only from a client that has had the right to write its key.
- [bug-a14-fork-whose-witness-is-evicted.md](bug-a14-fork-whose-witness-is-evicted.md): a successor inherits what the leaver has yet to compare, and an evicted witness is still compared with.
- [bug-a15-signatures-in-another-log.md](bug-a15-signatures-in-another-log.md): the senders' signatures in a segment or a feed are compared too.
- [bug-a16-strides-dropped-on-a-feed.md](bug-a16-strides-dropped-on-a-feed.md): strides are dropped only up to a commit that each peer has signed.
- [bug-a17-verified-mark-forgotten.md](bug-a17-verified-mark-forgotten.md): each batch stores all that it has verified, and not only what it acts on.
- [bug-a18-waiver-on-one-holders-word.md](bug-a18-waiver-on-one-holders-word.md): `status` asks for a waiver only if two holders are amiss.
- [bug-a19-unpublished-amendment-spreads.md](bug-a19-unpublished-amendment-spreads.md): a member does not spread what its file marks as unpublished.
- [bug-a20-fork-in-a-clients-hand.md](bug-a20-fork-in-a-clients-hand.md): a client compares its receipts with each other.
- [bug-a21-fork-buried-under-answered-strays.md](bug-a21-fork-buried-under-answered-strays.md): strays that were answered for could be crowded out.
- [bug-a23-a-restore-took-the-mark-off.md](bug-a23-a-restore-took-the-mark-off.md): an unpublished amendment lost its mark.
- [bug-a26-survey-called-off.md](bug-a26-survey-called-off.md): a client asks the witnesses however silent a holder has been.
- [bug-a27-long-invented-run.md](bug-a27-long-invented-run.md): the rogue chooses how long a trace takes, so it is suspected while that is overdue.
- [bug-a43-a-true-run-traced-for-ever.md](bug-a43-a-true-run-traced-for-ever.md): a rogue could have an honest server's run traced again and again, and so keep it suspected.
- [bug-a38-displaced-process-taken-for-a-liar.md](bug-a38-displaced-process-taken-for-a-liar.md): only a result with no acknowledgement at all counts as backdated.
- [bug-a39-lie-before-a-true-reply.md](bug-a39-lie-before-a-true-reply.md): a client hands over every result that lacks a second signature before it gives it up.
- [bug-a48-proof-leaves-after-a-revocation.md](bug-a48-proof-leaves-after-a-revocation.md): a proof that waited for a sync still went to a client that was revoked meanwhile.
- [bug-a63-answer-built-after-a-revocation.md](bug-a63-answer-built-after-a-revocation.md): a challenge that had waited for its turn was answered although its asker was revoked.
- [bug-a64-signatures-oldest-first.md](bug-a64-signatures-oldest-first.md): a rogue could double the time that an honest server's trace takes.
- [bug-a82-words-that-nobody-gathered.md](bug-a82-words-that-nobody-gathered.md): an unanswered audit challenge could fail to reach any gateway.
- [bug-a90-admission-after-a-resumed-copy.md](bug-a90-admission-after-a-resumed-copy.md): open; a leaver that goes back to its copy admits a loss.
- [bug-a49-challenge-for-a-handover-that-is-reached.md](bug-a49-challenge-for-a-handover-that-is-reached.md): a witness challenged for a range with nothing in it.
- [bug-a50-invented-versions-merged.md](bug-a50-invented-versions-merged.md): a firm with the right to a key could crowd out its true history.
- [bug-a51-fetch-spreads-after-a-silence.md](bug-a51-fetch-spreads-after-a-silence.md): servers that were silent for three seconds were taken to be gone.
- [bug-a52-revoked-client-guesses.md](bug-a52-revoked-client-guesses.md): a witness's verdict told whether a made-up reply was true.
- [bug-a53-survey-nearly-out-of-date.md](bug-a53-survey-nearly-out-of-date.md): a rogue held its answer back until the position was released.
- [bug-a54-false-refusal-in-a-gone-span.md](bug-a54-false-refusal-in-a-gone-span.md): what a client did not accept is given up one by one.
- [bug-a58-result-held-until-its-release.md](bug-a58-result-held-until-its-release.md): a true result that is late still has another firm's signature.
- [bug-a59-lie-behind-thousands-of-refusals.md](bug-a59-lie-behind-thousands-of-refusals.md): open; a witness takes 64 signatures from a firm at a time.

## Crashes (C)

- [bug-c1-evidence-takes-gigabytes.md](bug-c1-evidence-takes-gigabytes.md): a replay is of one segment and makes a bounded number of nodes, and a member judges one supposed proof at a time.
- [bug-c2-set-aside-overflows-a-batch.md](bug-c2-set-aside-overflows-a-batch.md): a batch has a bound in bytes, and a shard gives up its log only while there is room.
- [bug-c3-padded-feeds.md](bug-c3-padded-feeds.md): a replay copies what it keeps of a feed.
- [bug-c4-one-receipt-keeps-its-parcel.md](bug-c4-one-receipt-keeps-its-parcel.md): such a parcel counts in full, until the last of it is settled.
- [bug-c5-marks-keep-the-spool.md](bug-c5-marks-keep-the-spool.md): a record that lingers is written again, and lets go of its file.
- [bug-c6-export-with-a-heavy-charter.md](bug-c6-export-with-a-heavy-charter.md): an export's charter is looked at before it is built.
- [bug-c16-overlapping-trails.md](bug-c16-overlapping-trails.md): inherited trails may overlap only so much.
- [bug-c28-answer-written-while-encoded.md](bug-c28-answer-written-while-encoded.md): a data race, on an answer that was asked for again.
- [bug-c25-room-between-trails.md](bug-c25-room-between-trails.md): the gap between two trails counted as room.
- [bug-c26-result-without-its-value.md](bug-c26-result-without-its-value.md): a leader could fill a client's memory with copies of one true result.
- [bug-c31-values-beyond-the-limit-on-memory.md](bug-c31-values-beyond-the-limit-on-memory.md): the values of a batch, and the sum of all firms' frames, follow `--memory-mib`.
- [bug-c32-values-read-ahead.md](bug-c32-values-read-ahead.md): values that were read ahead were bounded only by their number.
- [bug-c41-appends-kept-for-an-absent-server.md](bug-c41-appends-kept-for-an-absent-server.md): appends to a paused server took its peers beyond their limit on memory.
- [bug-c42-limit-on-memory-ignores-seats.md](bug-c42-limit-on-memory-ignores-seats.md): a server with many seats accepted a limit on memory that it could not keep.
- [bug-c43-small-value-keeps-its-frame.md](bug-c43-small-value-keeps-its-frame.md): an unanswered append of one byte kept the whole frame that it came in.
- [bug-c44-more-seats-than-fit.md](bug-c44-more-seats-than-fit.md): open; a running server that gains too many seats only warns.
- [bug-c50-sound-row-taken-for-damaged.md](bug-c50-sound-row-taken-for-damaged.md): a read ahead that met a blank opening stopped the server.

## Limits of a promise, numbered by the promise (P)

- [bug-p5-liar-hides-its-log.md](bug-p5-liar-hides-its-log.md): open, as no proof can exist; the liar ends suspected, or with an admission on its record.
- [bug-p10-audit-traffic-at-a-light-load.md](bug-p10-audit-traffic-at-a-light-load.md): open; with processors to spare, auditing adds more than is promised.
- [bug-p14-crash-while-another-is-down.md](bug-p14-crash-while-another-is-down.md): open, and why two replicas cannot serve after a crash while the third is down.
- [bug-p16-two-old-disks.md](bug-p16-two-old-disks.md): open, and why two old disks cannot always be noticed.
- [bug-p29-witness-that-confirms-nothing.md](bug-p29-witness-that-confirms-nothing.md): open, and why a client cannot do without a silent witness.

## Tests that hid things (T)

- [bug-t1-attacks-that-returned-early.md](bug-t1-attacks-that-returned-early.md): they now demand each step, and read the data back.
- [bug-t2-tests-that-were-dropped.md](bug-t2-tests-that-were-dropped.md): the tests of a witness's restart and of a flooded batch are back.
- [bug-t3-the-simulators-excuses.md](bug-t3-the-simulators-excuses.md): a receipt is given up only for a cause, no proof excuses confirmed results, and leaders and audits must recover.
- [bug-t4-runs-that-the-simulator-lacked.md](bug-t4-runs-that-the-simulator-lacked.md): no honest server may erase the last copy of a write, in long runs in which seats come and go.
- [bug-t5-the-black-box-checks-allowances.md](bug-t5-the-black-box-checks-allowances.md): a lost disk may cost only reads, and rogues are judged while they are at work.
- [bug-t6-no-fork-undid-a-write.md](bug-t6-no-fork-undid-a-write.md): a rogue in the lab whose fork really undoes an acknowledged write.
- [bug-t7-snapshots-in-the-model.md](bug-t7-snapshots-in-the-model.md): the model loses a confirmed write without any part of the rule of descent, and none with it.
- [bug-t8-what-ci-left-out.md](bug-t8-what-ci-left-out.md): CI plays a part of the black-box check, seeks planted bugs, and takes nothing from the cache.
- [bug-t9-simulator-blames-the-waiver-for-the-last-copy.md](bug-t9-simulator-blames-the-waiver-for-the-last-copy.md): the oracle demanded an unconfirmed write that the waiver for a last copy must undo.

## Shared rules, and smaller mends

- [limits-reviewed.md](limits-reviewed.md): which limits of the threat model were bugs, why the others stay, and where each figure was measured.
- [checks-before-publishing.md](checks-before-publishing.md): late waivers, and evictions of a needed copy, are refused before they spread.
- [crawling-witness.md](crawling-witness.md): it asks for the feed from before a checkpoint whose signature it lacks.
- [strays.md](strays.md): the rule behind A3, A4, A6 and A10: what a witness cannot check at once goes on its disk.
- [writes-across-a-waiver.md](writes-across-a-waiver.md): a client's write from before a waiver ended as unknown if a later one overtook it.
- [the-middle-clock.md](the-middle-clock.md): why one slow clock no longer backdates writes (K4, W2202).
- [the-unions-time.md](the-unions-time.md): what rests on clocks, and why the time runs by timers.
- [verdicts-under-rules-4.md](verdicts-under-rules-4.md): each promise as it stood at 6230474f, with the only independent verdicts on rows 101 to 158.
