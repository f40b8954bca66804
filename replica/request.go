package replica

import (
	"encoding/binary"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// An Op is what a client asks for.
type Op byte

// The operations. Compare-and-swap and create-if-absent are a Put with a condition.
const (
	Get Op = 1 + iota
	Put
	Delete
)

// String returns "get", "put" or "delete".
func (op Op) String() string {
	if op < Get || op > Delete {
		return "no operation"
	}
	return [...]string{Get: "get", Put: "put", Delete: "delete"}[op]
}

// A Request is one operation on one key.
type Request struct {
	Op Op
	// Heads makes a Get ask for the key's [Heads], in place of its record and value.
	Heads  bool
	Client charter.ID
	Key    []byte

	// Nonce makes a Get unpredictable, so no quorum round can precede it (R4).
	Nonce uint64

	// Time is the client's own clock, in milliseconds since 1970, for a write or with Heads.
	// Nothing depends on it, and nobody checks it.
	Time uint64

	// Session and Seq name a write, so that it applies at most once (R3). Done
	// says that the session will never again send a write numbered below it.
	Session, Seq, Done uint64
	// If makes a write depend on the key's revision being Expect; 0 is absent. See also [StillAbsent].
	If     bool
	Expect uint64
	// Value and Size describe the value of a Put, which travels beside it.
	Value wire.Hash
	Size  uint32
	// Signature is a write's Merkle path and its client's signature on the root.
	Signature []byte
}

// StillAbsent plus a revision is a condition too: that a key was deleted at that revision, or was never written if that is 0,
// and has not been written since. Unlike plain absence it cannot come true again, so a write that arrives late undoes no delete.
const StillAbsent = 1 << 61

// IsStillAbsent reports whether a condition is of the kind that [StillAbsent] makes.
func IsStillAbsent(expect uint64) bool { return expect/StillAbsent == 1 }

// Expected returns the revision that a write's condition asks a caller to see, which is 0 for an absent key.
func (q *Request) Expected() uint64 {
	if IsStillAbsent(q.Expect) {
		return 0
	}
	return q.Expect
}

// MayFollow reports whether a write's condition, if it has one, holds after its key's newest version. That is at revision 0 if there is none.
func (q *Request) MayFollow(revision uint64, exists bool) bool {
	switch {
	case !q.If:
		return true
	case exists:
		return q.Expect == revision
	}
	return q.Expect == 0 || q.Expect == StillAbsent+revision
}

// opHeads begins a Get with Heads. It follows on from the first bytes of orders.
const opHeads = opMark + 1

// SetTime sets Time, as nearly as it can be encoded.
func (q *Request) SetTime(unixMilli int64) { q.Time = uint64(min(max(unixMilli, 0), maxTime)) }

// IsPlainGet reports whether the request is a Get without Heads, which has no Time.
func (q *Request) IsPlainGet() bool { return q.Op == Get && !q.Heads }

const maxSignature = 1 + writePath*len(wire.Hash{}) + 2 + len(keys.Signature{})

// AppendBody appends everything but the signature: what a client signs, and what
// a reply repeats.
func (q *Request) AppendBody(b []byte) []byte {
	op := q.Op
	if q.Heads {
		op = opHeads
	}
	b = wire.AppendUint(append(b, byte(op)), q.Client)
	b = wire.AppendBytes(b, q.Key)
	if !q.IsPlainGet() {
		b = wire.AppendUint(b, q.Time)
	}
	if q.Op == Get {
		return binary.BigEndian.AppendUint64(b, q.Nonce)
	}
	b = wire.AppendUint(b, q.Session)
	b = wire.AppendUint(b, q.Seq)
	b = wire.AppendUint(b, q.Seq-q.Done)
	if b = wire.AppendBool(b, q.If); q.If {
		b = wire.AppendUint(b, q.Expect)
	}
	if q.Op == Put {
		b = wire.AppendUint(append(b, q.Value[:]...), q.Size)
	}
	return b
}

func (q *Request) readBody(r *wire.Reader) {
	q.Op = Op(r.Byte())
	if q.Heads = q.Op == opHeads; q.Heads {
		q.Op = Get
	} else if q.Op < Get || q.Op > Delete {
		r.Fail("an unknown operation")
	}
	q.Client = charter.ID(r.Uint32())
	if q.Key = r.Bytes(MaxKey); len(q.Key) == 0 {
		r.Fail("an empty key")
	}
	if !q.IsPlainGet() {
		q.Time = r.UintBelow(maxTime + 1)
	}
	if q.Op == Get {
		var nonce [8]byte
		r.Fill(nonce[:])
		q.Nonce = binary.BigEndian.Uint64(nonce[:])
		return
	}
	q.Session = r.UintBelow(maxNumber)
	q.Seq = r.UintBelow(maxNumber)
	q.Done = q.Seq - r.UintBelow(min(Window, q.Seq+1))
	if q.If = r.Bool(); q.If {
		q.Expect = r.Uint()
	}
	if q.Op == Put {
		q.Value = r.Hash()
		q.Size = uint32(r.UintBelow(MaxValue + 1))
	}
}

// Append appends the request's encoding, which for a write is also its Raft entry.
func (q *Request) Append(b []byte) []byte {
	if b = q.AppendBody(b); q.Op == Get {
		return b
	}
	return wire.AppendBytes(b, q.Signature)
}

// Read decodes the request.
func (q *Request) Read(r *wire.Reader) {
	if q.readBody(r); q.Op != Get {
		q.Signature = r.Bytes(maxSignature)
	}
}

// Carries reports whether value is the one that belongs beside the request.
func (q *Request) Carries(value []byte) bool {
	if q.Op != Put {
		return len(value) == 0
	}
	return len(value) == int(q.Size) && (!chain.Accountable || wire.Sum(value) == q.Value)
}

func (q *Request) leaf() wire.Hash {
	var buf [160]byte
	return chain.Leaf(q.AppendBody(buf[:0]))
}

// Signed reports whether a write has its client's signature.
func (q *Request) Signed(c *chain.Checker) bool {
	var path chain.Path
	var signature keys.Signature
	r := wire.NewReader(q.Signature)
	path.Read(r)
	r.Fill(signature[:])
	return r.Done() == nil && c.Signed(q.Client, keys.ForRequests, path.Root(q.leaf()), signature)
}

// SignWrites gives each write its signature, at one Ed25519 operation for every
// few hundred.
func SignWrites(s chain.Signer, writes []*Request) {
	for chain.Accountable && len(writes) > 0 {
		batch := writes[:min(len(writes), 1<<writePath)]
		writes = writes[len(batch):]
		leaves := make([]wire.Hash, len(batch))
		for i, q := range batch {
			leaves[i] = q.leaf()
		}
		tree := chain.NewTree(leaves)
		signature := s.Sign(keys.ForRequests, tree.Root())
		for i, q := range batch {
			path := tree.Path(i)
			q.Signature = append(path.Append(make([]byte, 0, 68+32*len(path.Siblings))), signature[:]...)
		}
	}
}

// Accompany reports whether values are the ones that belong beside the requests,
// one for each.
func Accompany(requests []Request, values [][]byte) bool {
	if len(values) != len(requests) {
		return false
	}
	for i := range requests {
		if !requests[i].Carries(values[i]) {
			return false
		}
	}
	return true
}
