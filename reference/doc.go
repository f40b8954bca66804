// Package reference says what a shard's ledger means: entries go in, and results come out.
// Servers run it to serve, and the verifier runs it to judge them. It does no I/O, and has no
// clock and no randomness. Every sequence of entries has a meaning: a bad request is a refusal.
//
// # Formats
//
// In the shapes of package wire, with optional parts in brackets:
//
//	point      = index hash[32]
//	checkpoint = index root[32]
//	value      = salt[16] data                              its digest is its SHA-256
//	body       = op client era nonce[16] key [write]        its digest is its Merkle leaf
//	write      = time session seq (seq - done) if [expect] [value's digest, size: a put] idempotent [name[16] body[16]]
//	request    = body [signature: a write]
//	signature  = a string: the Merkle path from the body's digest, and the client's signature on the root
//	head       = shard index time [charter hash[32] era [roll[96]: if 2³¹ is added to the era]: unless the time is 0]
//	entry      = head prev[32] list of requests
//	link       = revision [index position hash[32]: unless the revision is 0]
//	record     = link [writer version [created value[32] size: unless the version is 0]: unless the link is zero]
//	result     = 'R' request[32] status clock era, then 0 | 1 record | 2 link link | 3 revision before repeated
//	version    = 'V' revision index position created count (link of the key) (link of the shard) request
//	summary    = 'S' point clock checkpoint [running[32]: unless it is zero]
//
// Transactions add these. A request whose op is a step has a step in place of its key and write, and what the leader adds in place of a signature.
//
//	action     = else op key [value's digest, size: a put] [by floor: an add]
//	txn        = 'T' client nonce[16] time deadline manner [birth, deciding key, [seniority]: from rules 5 on] [list of consents] idempotency, list of (key field relation number), list of actions
//	consent    = 'C' client for terms[32] era expires nonce[16] signature[64]
//	own        = 'A' client time nonce[16] action             the id is the Merkle root over txn and each action's own
//	step       = shard (0 | 1 txn signature | 2 fence signature) prepare, list of the actions that have values, list of (result proof)
//	fence      = client nonce[16] from until, list of (from bound)    what is signed is the Merkle leaf of 'F' and this
//	added      = contested, list of amounts
//	verdict    = state cause revision else (fault action) (fault action)
//	part       = own path signature, list of shards, an op for each [sum's digest, size: an add]    in a version, for the request
//
// A step's result has the form 5 id[32] verdict (0 | 1 findings' hash[32] | 2: it gives way). That of a read which meets a pending write has 6 ahead before its form.
// From rules 4 on, that of a write which has reached its session has 7 there. That of a step with no transaction has 4 settled, or once the shard has an age, 8 settled age.
//
// An entry's digest is the SHA-256 of 'D', its head, and a list that has 0 digest[32] for each read and
// 1 digest[32] signature for each write. The ledger's hash is the SHA-256 of 'H' prev[32] digest[32].
// The root of an entry's outcome is that of a Merkle tree over its results, its versions and its summary.
//
// New operations, statuses, forms of result and kinds of state take new numbers, and change none of these.
//
// # State
//
// All state is in one trie. The first nibble of an item's key is its kind:
//
//	0 the header    point clock charter hash[32] era link (first, next and oldest of the queue) [oldest proposal, and the same of kind 10 [leapt [opened [restored [inherited [fences]]]]]]
//	  the horizon   values versions since late earlier turned: from the fourth rules on, under the key that begins with the byte 1 (expiry.go)
//	  reservations  rank id deadline firm keys, for each: under the fourth rules, under the key that begins with the byte 2 (reservations.go)
//	  the visits    first next leapt: likewise, with the byte 3
//	  the age       age txns memos sessions values versions forgotten: from the fifth rules on, with the byte 4 (age.go)
//	  milestones    age clock, for each, less those of the one before: likewise, with the byte 5
//	  fences        fence awaited, for each: likewise, with the byte 6 (fence.go)
//	  the roll      index roll[96]: from the sixth rules on, with the byte 7 (roll.go)
//	  running       the running hash of all versions[32]: likewise, with the byte 15 (running.go)
//	1 a record      record [mode holders settled [awaited until]: if it is locked]
//	2 a session     done next swept [latest: if it began under rules 4]
//	3 a decision    seq fingerprint[8] decision [the rest of the digest[24]: from rules 4 on]
//	4 a memo        body[16] (decision | 'T' verdict); or 'C', for a consent that is spent; or a revision, for the mark of a record (marks.go)
//	5 the queue     time, and the key of a memo ['P': if that is a mark]
//	6 a transaction verdict proposal [who has voted, or else who shares its doubt[16]: if it is prepared [its era then: at the decider]]
//	7 unfinished    for each transaction that holds locks: proposal deadline body[32] decided locks bytes
//	8 an account    salt[16] amount, and for each add under way: proposal (revision - proposal) low high floor (decided | 2 ceiling | 3 next end number)
//	9 a waiting add [revision: in a run] part
//	10 kept         id[32], or from rules 5 on the key of its item of kind 6, deadline [revision, list of shards: if it is committed]
//	11 a report     the revision through which another shard is settled
//	12 a blind sum  what one firm has added to a key that it may not read (blind.go)
//	13 a usage      lasting, and for values and for versions: period latest earlier (quota.go); or from rules 6 on the stamp of a lease: revision renewed sealed (leases.go)
//	14 futile       how many sessions a client has begun in vain (quota.go)
//	15 a visit      due session[32] client next counts; or the time below which a client's writes are refused (idlesessions.go)
//
// where decision = status revision before repeated. The trie advances only at a checkpoint. The entries
// from one checkpoint to the next are a segment, whose changes a [Machine] keeps in memory. Kinds 7 to 10 may take several items (long.go).
//
// # Transactions
//
// A [Txn] commits in two phases, and nobody need trust its coordinator: each participant votes (prepare.go), and one of them works out
// the outcome from all their receipts, whoever brings them (decider.go). Before rules 5 each did so for itself (commit.go).
// One that meets a lock waits for it (awaited.go). Adds share a key, and become versions in order of revision (adds.go).
// One that deletes a range does so behind a fence, which keeps new keys out (fence.go).
package reference
