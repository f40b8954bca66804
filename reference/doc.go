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
//	head       = shard index time [charter hash[32] era: unless the time is 0]
//	entry      = head prev[32] list of requests
//	link       = revision [index position hash[32]: unless the revision is 0]
//	record     = link [writer version [created value[32] size: unless the version is 0]: unless the link is zero]
//	result     = 'R' request[32] status clock era, then 0 | 1 record | 2 link link | 3 revision before repeated
//	version    = 'V' revision index position created count (link of the key) (link of the shard) request
//	summary    = 'S' point clock checkpoint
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
//	0 the header    point clock charter hash[32] era link (first, next and oldest of the queue)
//	1 a record      record
//	2 a session     done next swept
//	3 a decision    seq fingerprint[8] decision
//	4 a memo        body[16] decision
//	5 the queue     time, and the key of a memo
//
// where decision = status revision before repeated. The trie advances only at a checkpoint. The entries
// from one checkpoint to the next are a segment, whose changes a [Machine] keeps in memory.
package reference
