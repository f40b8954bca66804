# What one rogue firm can still do

> **Current.**

Independent, model-run tests of ead48d02 left leads on the council and on proofs, most of them from reading only. A list of known limits went with them. This page gives each a verdict.
"By reading" means that nothing was run for it.

## Leads

| The lead | Verdict |
|---|---|
| A peer's costly frames keep pausing a server, and each pause restarts its waits | **Confirmed and [mended](bugs/bug-pauses-restart-every-wait.md)** |
| Bad receipts in an entry that waits are checked again at each step | **Mended** with that |
| A rogue survivor begins an era with a watermark far ahead | **Confirmed and [mended](bugs/bug-forced-into-a-block.md)** under rules 6 |
| A rogue proposer forces an amendment that stops the time | The same |
| A claim on the ledger of an earlier epoch needs too large a proof | **Mended** under rules 6, by [the roll](bugs/bug-stale-listing-goes-unproven.md) |
| A valid block of two million transactions, and a term that never ends | [Mended](bugs/bug-slow-blocks-stop-the-council.md) before |
| A decoy vouch hides a ledger from a restarted member or a restore | [Mended](bugs/bug-decoy-vouch-stops-shards.md) before: all use the one look-up |
| A longer base holds up a successor's founding | [Mended](bugs/bug-longer-base-blocks-a-founding.md) before: `MayFollow` holds for any epoch 0. By reading |
| A follower of the decider races the answer to an inquiry | [Mended](bugs/bug-stale-votes-keep-a-lock.md) before: nobody can guess the nonce. By reading |
| A challenger whose wall clock is slow suspects honest servers | [Mended](bugs/bug-clock-jump-leaves-honest-suspected.md) before |
| One dispute in half a second shields other lies | [Mended](bugs/bug-false-listing-behind-a-cut.md) before: the others are kept |
| A rogue stops a shard at will, and names it as a decider. Which `recover` mends that stall? | Both known ways to stop one are mended, and none needs a `recover`. A shard that has stopped for other reasons is [K23](bugs/bug-k23-one-firm-slows-others.md) |
| A leader pads a parcel, which its followers log whole | True, and no new power. Each statement must come with its entry, and the leader could as well send entries of a megabyte, which are kept as long. The threat model has that limit. By reading |
| The rogue's stamp counts if an honest member has none | True, and no fix. Of two stamps the lower may be the rogue's, which would backdate a commit. The higher can only delay or abort a transaction on the rogue's own shard, as its silence can. A member that lacks the time is replaced. By reading |
| A rogue holds a councillor's fetch of the table for 8 s | **Mended** for up to 4,095 shards: only a full page restarts the wait, so the rogue gets 2 s, as by its silence (`TestAnEmptyPageOfTheTableRestartsNoWait`) |
| One firm's word has a frozen copy emptied | True, and no fix. A lone survivor needs those servers as stand-ins, so two firms' word may never come. The salvage file then takes the whole copy, so no write is lost. By reading |
| A repeat's receipt says that it repeats a transaction which committed, where the payer made that another | True, and open. It also says that this one did nothing itself, and shows no write. The digest of the body is keyed by the idempotency key, which the shard never sees. By reading |
| A member raises a lifted fence again | True, and open. It lasts only to the end that its client has signed, as if that had died, and a leader can get the same by dropping the lift. To keep lifted fences would use up the firm's room for them. By reading |

## Limits

| The limit | Verdict |
|---|---|
| Two colluders' false listing | **[Mended](bugs/bug-a3501-two-colluders-false-listing.md)** for a reader of up to 20 pages a second that keeps running. Otherwise open |
| A rogue holds up a drain | **[Mended](bugs/bug-h3401-a-slanderer-holds-up-a-drain.md)** for one that has lost its seat. Open for one that keeps it |
| A lie goes unproven under a `retention` of a second | **[Mended](bugs/bug-a-doubt-outlasts-its-ledger.md)** |
| The test of a handed-in lie about another ledger fails on a crowded machine | A [flaw of the test](changed-fault-tests.md) that would explain it is mended |
| A fork whose followers are apart, or away beyond `retention` | [Mended](bugs/bug-a560-fork-beyond-the-retention.md) before. The limit was quoted from an older entry |
| A false root in an epoch's first entry, or with a process's first results there | No fix: see below |
| A fork of seals that are over 128 apart | Open, and not tried again. [Each design](bugs/bug-k12-fork-of-seals.md) keeps every seal for as long as a fork is to be caught, and misses a rogue that skips numbers |
| An invented ledger and a plea of loss; a resumed machine; silence, censoring, false times and double votes | No fix: an honest server [can sign the same bytes](no-fix-arguments.md) |
| A fork of reads whose follower crashes at once | No fix: a witness can crash before it has stored anything. That side has no receipt |
| A lie about entries older than `retention`, or behind 16,384 versions; a false vouch in a flood | Open, as the price of bounded disks, proofs and queues. None of these lies is believed |
| Two colluders' results beside a stand-in, if the client restarts or has too many | Open, like their listings |
| Three colluders; two that spoil a third's fill; a quorum of stolen keys | No fix: no honest member has the true state, or the true charter |
| A home leader keeps garbage from expiring | Open. It loses the lead each time, and cannot be proven, since nobody can check its timer |
| A rogue proposer uses a `recover` five minutes after it has lapsed | Open. A block is judged by the log's time, so that all judge alike. The hour so becomes 65 minutes |
| A proof shows a shard's keys and amounts to every server | No fix: a proof must be replayed by whoever is to believe it |
| A ledger is shown to an outsider, in the successor of a union from before rules 4 | Open. [To refuse was tried](bugs/bug-l563-ledger-shown-to-outsiders.md), and lost writes |
| A server can read in any client's name | Open. A member has those records anyway, and the read changes nothing |

**Why a first root convicts nobody.** A process may begin on a state that it has fetched, and two colluders can give any root a receipt. So for any root, some honest process could sign it as its first, with the results that follow from it.
We looked at two ways out under rules 6. If an epoch's first entry were never a checkpoint, the liar would name an invented older root instead. If each vouch had to name the receipt that its root came from,
the liar would name a hash that opens to nothing, and nobody can prove that. What is left is the challenge, which it cannot answer.
