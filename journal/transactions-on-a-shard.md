# Transactions on a shard

> **Partly superseded** by [bug-h1340-all-reports-at-once.md](bugs/bug-h1340-all-reports-at-once.md): reports are now gathered later, and a few at a time.

**The problem.** A payment changes two balances and a record, on three shards. Made of swaps, 884 payments and three killed gateways made 100 units out of nothing.
In a model of the protocol, locks alone gave 46 payments a second among eight accounts, and adds that share a lock gave 8,900. This entry is about the shard's side, and [another](coordinator.md) about the coordinator.
Only the options that have a measurement below were built. The rest were ruled out on paper.

## Decisions

- **One path.** A transaction within one shard is a step whose only participant prepares and commits at once. The plan had it under a session, like a put.
  But a session's decision has 256 bytes, and cannot repeat 128 gets. The price is that it has a deadline, and that an answer which is lost for over ten seconds is unknown.
- **A lock lies in its record's item of the trie.** As an item of its own it would cost every get and put a second lookup.
  `BenchmarkShard/peak` makes 309 allocations of 82,754 bytes before transactions, and 308 of 83,103 after. Its time, on a crowded machine, was 24.6, 32.9, 26.8 and 32.5 µs a call before, and 27.0, 38.5, 26.9 and 32.2 after.
- **The leader puts a balance into the entry.** The reference sees only digests, and an add needs the number. It could have asked the store, but then every builder of a proof needs old values too, on forks as well.
  It could have kept every amount in the trie, but then any proof shows its neighbours' balances. Now an amount is under the root only while adds are under way. A wrong or missing one gives `Busy`, of which followers complain.
  **A proof of a wrong result still shows the balances in its segment,** since no floor can be judged without them.
- **A key's adds are one list, decoded once for each segment.** Sums alone cannot give the highest floor once its debit has ended. A linked list of items needs up to 4,096 lookups to move one add to its revision.
  The list's items share a path in the trie, and a shard has at most 32,768 locks. So the proof for a shard that is full of them has 1.7 MB, of the 16 MB allowed.
- **The id is a Merkle root over the body and each action.** A version with the whole body would show a payee the payer's other keys, and an add that waits has no body at hand.
  One with only the id would have no signature of its writer. With a path it has the signature, and shows only its own action.
- **A get takes no lock on a busy account.** As a patient reader it would abort every payment there for a round. Instead its result says how far the key is settled, and the client asks again until that covers what it may have seen elsewhere.
- **A server asks for an outcome without knowing the other shard's epoch.** The member that answers sends the receipt back as a step. Otherwise each server would come to follow all 2,000 shards.
  Followers ask too, three seconds later, so a leader that lets no lock end is replaced.
- **Reports are gathered late.** With a million accounts two shards seldom meet twice, so a report for each transaction would double the receipts that are logged.
  A shard waits 0.3 s for each shard of the union, or until it keeps 16 records for each. By arithmetic that is about three reports a second, or one for 16 transactions.
  The records form one queue, so a stopped shard holds up all forgetting on those that have committed with it.
- **Prepared values stay in memory,** and are written only if their transaction is unfinished at a checkpoint. A fill fetches those last.
- **Receipts are checked where frames are decoded,** and remember under which charter. The reference checks again only if its ledger goes by another.

## What a payment costs

`BenchmarkAHotAccount` gives 60 to 79 µs for each payment and member. Four copies fewer took its allocations from 78 to 72, and its time nowhere that the noise let us see.
Eight servers on four shared cores, at 1,000 payments a second with six receipts each, spent 2.8 ms and wrote 69 kB on a payment. Of that time the reference took 22%, checking receipts 10%, signatures 9% and decoding bodies 5%.
We had guessed that receipts would take most of it. They are about half of the bytes.

## Wrong turns

- An account was kept only while some add had reserved on it. If all its holders had been refused, a checkpoint dropped it, and the next add was told that it held no number. Now a refused add holds it too.
- A shard took any participant's word for a commit. So the colluding members of one shard could have broken a floor on another, or given two versions one revision. Now a commit must follow from the shard's own vote.
- After a `recover`, a shard called a transaction that it had lost *aborted*, for ten seconds past its deadline. A coordinator would have paid again.
- A step was counted by its length. An action of four bytes takes 160 once it is decoded, so a frame could have taken forty times its size.

All four were found by reading, before any release.

## What the simulator shows

With `--payments`, coordinators give up half way, repeat payments, sign two bodies with one nonce, and replay steps. Seeds 1 to 60, and 432 more with readers too, broke no promise.
It judges no books after a `recover` that has lost entries. Each planted bug was noticed within seventeen seeds.
