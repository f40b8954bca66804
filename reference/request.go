package reference

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// An Op is what a client asks for.
type Op byte

// The operations. Compare-and-swap and create-if-absent are a Put with a condition.
const (
	Get Op = 1 + iota
	Put
	Delete
	GetHeads // asks for the [Heads] from which a key's history is followed
	GetClock // asks how far the key's shard is settled, and needs no right to the key
)

// String returns the operation's name.
func (op Op) String() string {
	if op < Get || op > GetClock {
		return "no operation"
	}
	return [...]string{Get: "get", Put: "put", Delete: "delete", GetHeads: "heads", GetClock: "clock"}[op]
}

// A Request is one operation on one key. A read has only the first five fields.
type Request struct {
	Op     Op
	Client charter.ID
	// Era is the shard's, as the client knows it. A write applies in no other.
	Era int
	// Nonce is fresh and random in every request. So no answer can precede a read, and nobody who
	// sees a request's digest in a Merkle path can test a guess at its key.
	Nonce [16]byte
	Key   []byte

	// Time is the client's own clock. Nothing depends on it, and nobody checks it.
	Time Time
	// Session and Seq name a write, so that it applies at most once. A process draws its session at random,
	// and numbers its writes to each shard from 0. Done says that it will never again send a write numbered
	// below that. It is at most Seq, and above Seq - Window.
	Session, Seq, Done uint64
	// If makes a write depend on the key's revision being Expect; 0 is absent. See also [StillAbsent].
	If     bool
	Expect uint64
	// Value is the digest of a Put's value, which travels beside it, and Size the length of its data.
	Value wire.Hash
	Size  uint32
	// Idempotency is zero, unless the caller gave an idempotency key.
	Idempotency Idempotency
	// Signature is a write's Merkle path and its client's signature on the root.
	Signature []byte
}

// StillAbsent plus a revision is a condition too: that a key was deleted at that revision, or was never
// written if that is 0, and has not been written since. Unlike plain absence it cannot come true again,
// so a write that arrives late undoes no delete.
const StillAbsent = EndOfTime

// IsStillAbsent reports whether a condition is of the kind that [StillAbsent] makes.
func IsStillAbsent(expect uint64) bool { return expect/StillAbsent == 1 }

// Expected returns the revision that a write's condition asks a caller to see, which is 0 for an absent key.
func (q *Request) Expected() uint64 {
	if !q.If || IsStillAbsent(q.Expect) {
		return 0
	}
	return q.Expect
}

// MayFollow reports whether a write's condition, if it has one, holds after its key's newest version.
// That is at revision 0 if there is none.
func (q *Request) MayFollow(revision uint64, exists bool) bool {
	switch {
	case !q.If:
		return true
	case exists:
		return q.Expect == revision
	}
	return q.Expect == 0 || q.Expect == StillAbsent+revision
}

// IsRead reports whether the request can change nothing. A read is not signed.
func (q *Request) IsRead() bool { return q.Op != Put && q.Op != Delete }

// SetValue makes the request name the value of a Put.
func (q *Request) SetValue(v Value) { q.Value, q.Size = v.Digest(), uint32(len(v.Data())) }

// ValueSize returns the length of the value that belongs beside the request, salt included.
func (q *Request) ValueSize() int {
	if q.Op != Put {
		return 0
	}
	return SaltSize + int(q.Size)
}

// Carries reports whether v is the value that belongs beside the request.
func (q *Request) Carries(v Value) bool {
	if q.Op != Put {
		return len(v) == 0
	}
	return v.matches(q.Value, q.Size)
}

// AppendBody appends everything but the signature.
func (q *Request) AppendBody(b []byte) []byte {
	b = wire.AppendCount(wire.AppendUint(append(b, byte(q.Op)), q.Client), q.Era)
	b = wire.AppendBytes(append(b, q.Nonce[:]...), q.Key)
	if q.IsRead() {
		return b
	}
	b = wire.AppendUint(b, q.Time)
	b = wire.AppendUint(b, q.Session)
	b = wire.AppendUint(b, q.Seq)
	b = wire.AppendUint(b, q.Seq-q.Done)
	if b = wire.AppendBool(b, q.If); q.If {
		b = wire.AppendUint(b, q.Expect)
	}
	if q.Op == Put {
		b = wire.AppendUint(append(b, q.Value[:]...), q.Size)
	}
	return q.Idempotency.append(b)
}

// ReadBody decodes what AppendBody wrote.
func (q *Request) ReadBody(r *wire.Reader) {
	*q = Request{Op: Op(r.Byte()), Client: charter.ID(r.Uint32()), Era: int(r.UintBelow(maxCharter))}
	if q.Op < Get || q.Op > GetClock {
		r.Fail("an unknown operation")
	}
	r.Fill(q.Nonce[:])
	if q.Key = r.Bytes(MaxKey); len(q.Key) == 0 {
		r.Fail("an empty key")
	}
	if q.IsRead() {
		return
	}
	q.Time = Time(r.UintBelow(EndOfTime))
	q.Session = r.Uint()
	q.Seq = r.UintBelow(maxNumber)
	q.Done = q.Seq - r.UintBelow(min(Window, q.Seq+1))
	if q.If = r.Bool(); q.If {
		q.Expect = r.Uint()
	}
	if q.Op == Put {
		q.Value = r.Hash()
		q.Size = uint32(r.UintBelow(MaxValue + 1))
	}
	q.Idempotency.read(r)
}

// Append appends the request's encoding.
func (q *Request) Append(b []byte) []byte {
	if b = q.AppendBody(b); q.IsRead() {
		return b
	}
	return wire.AppendBytes(b, q.Signature)
}

// Read decodes the request, which shares the reader's memory.
func (q *Request) Read(r *wire.Reader) {
	if q.ReadBody(r); !q.IsRead() {
		q.Signature = r.Bytes(maxSignature)
	}
}

// Digest returns the hash of the body: what a client signs, and what a result names.
func (q *Request) Digest() wire.Hash {
	var buf [256]byte
	return merkle.Leaf(q.AppendBody(buf[:0]))
}

const (
	writePath    = 8 // siblings in a write's signature
	maxSignature = 1 + writePath*len(wire.Hash{}) + 2 + len(keys.Signature{})
)

// Signed reports whether a write has its client's signature.
func (q *Request) Signed(c *charter.Checker) bool { return q.signs(c, q.Digest()) }

func (q *Request) signs(c *charter.Checker, digest wire.Hash) bool {
	var path merkle.Path
	var signature keys.Signature
	r := wire.NewReader(q.Signature)
	path.Read(r)
	r.Fill(signature[:])
	return r.Done() == nil && c.Signed(q.Client, keys.ForRequests, path.Root(digest), signature)
}

// SignWrites gives each write its signature, at one Ed25519 operation for every few hundred.
func SignWrites(s charter.Signer, writes []*Request) {
	for batch := range slices.Chunk(writes, 1<<writePath) {
		leaves := make([]wire.Hash, len(batch))
		for i, q := range batch {
			leaves[i] = q.Digest()
		}
		tree := merkle.NewTree(leaves)
		signature := s.Sign(keys.ForRequests, tree.Root())
		for i, q := range batch {
			var buf [maxSignature]byte
			path := tree.Path(i)
			q.Signature = slices.Concat(path.Append(buf[:0]), signature[:])
		}
	}
}
