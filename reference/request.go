package reference

import (
	"quayside.example/ledgerwatch/charter"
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
	Transact // a [Step] of a transaction
	Add      // changes an amount; it is only an [Action], and never a request
)

// String returns the operation's name.
func (op Op) String() string {
	if op < Get || op > Add {
		return "no operation"
	}
	return [...]string{Get: "get", Put: "put", Delete: "delete", GetHeads: "heads", GetClock: "clock", Transact: "step", Add: "add"}[op]
}

// A Request is one operation on one key. A read has only the first five fields, and a step only the first four and Step.
type Request struct {
	Op     Op
	Client charter.ID
	// Era is the shard's, as the client knows it. A write applies in no other.
	Era int
	// Nonce is fresh and random in every request. So no answer can precede a read, and nobody who
	// sees a request's digest in a Merkle path can test a guess at its key.
	Nonce [16]byte
	Key   []byte

	// Time is a write's floor, which its revision exceeds. Before the fifth rules it was the client's wall clock.
	Time Time
	// Session and Seq name a write, so that it applies at most once. A process draws its session at random,
	// and numbers its writes to each shard from 0. Done says that it will never again send a write numbered
	// below that. It is at most Seq, and above Seq - Window.
	Session, Seq, Done uint64
	// If makes a write depend on the key's revision being Expect; 0 is absent. See also [StillAbsent] and [Untouched].
	If     bool
	Expect uint64
	// Value is the digest of a Put's value, which travels beside it, and Size the length of its data.
	Value wire.Hash
	Size  uint32
	// Idempotency is zero, unless the caller gave an idempotency key.
	Idempotency Idempotency
	// Signature is a write's Merkle path and its client's signature on the root.
	Signature []byte

	Step *Step // nil unless Op is Transact
}

// Shard returns the shard that the request is for.
func (q *Request) Shard(c *charter.Charter) charter.Shard {
	if q.Op == Transact {
		return q.Step.Shard
	}
	return c.ShardOf(q.Key)
}

// StillAbsent plus a revision is a condition too: that a key was deleted at that revision, or was never
// written if that is 0, and has not been written since. Unlike plain absence it cannot come true again,
// so a write that arrives late undoes no delete.
const StillAbsent = EndOfTime

// IsStillAbsent reports whether a condition is of the kind that [StillAbsent] makes.
func IsStillAbsent(expect uint64) bool { return expect/StillAbsent == 1 }

// Expected returns the revision that a write's condition asks a caller to see, which is 0 for an absent key.
func (q *Request) Expected() uint64 {
	if !q.If || IsStillAbsent(q.Expect) || IsUntouched(q.Expect) {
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
func (q *Request) IsRead() bool { return q.Op != Put && q.Op != Delete && q.Op != Transact }

// SetValue makes the request name the value of a Put.
func (q *Request) SetValue(v Value) { q.Value, q.Size = v.Digest(), uint32(len(v.Data())) }

// ValueSize returns the length of the value that belongs beside the request, salt included.
func (q *Request) ValueSize() int {
	if q.Op == Transact {
		return q.Step.valueSize()
	}
	if q.Op != Put {
		return 0
	}
	return SaltSize + int(q.Size)
}

// Carries reports whether v is the value that belongs beside the request.
func (q *Request) Carries(v Value) bool {
	if q.Op == Transact {
		return q.Step.carries(v)
	}
	if q.Op != Put {
		return len(v) == 0
	}
	return v.matches(q.Value, q.Size)
}

// AppendBody appends everything but the signature.
func (q *Request) AppendBody(b []byte) []byte {
	b = wire.AppendCount(wire.AppendUint(append(b, byte(q.Op)), q.Client), q.Era)
	if b = append(b, q.Nonce[:]...); q.Op == Transact {
		return q.Step.appendBody(b)
	}
	if b = wire.AppendBytes(b, q.Key); q.IsRead() {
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
	if q.Op < Get || q.Op > Transact {
		r.Fail("an unknown operation")
	}
	if r.Fill(q.Nonce[:]); q.Op == Transact {
		q.Step = new(Step)
		q.Step.readBody(r)
		return
	}
	if q.Key = readKey(r); q.IsRead() {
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

func readKey(r *wire.Reader) []byte {
	key := r.Bytes(MaxKey)
	if len(key) == 0 {
		r.Fail("an empty key")
	}
	return key
}

// Append appends the request's encoding.
func (q *Request) Append(b []byte) []byte {
	if b = q.AppendBody(b); q.IsRead() {
		return b
	}
	return q.appendTail(b)
}

// appendTail appends what a write or a step has after its body.
func (q *Request) appendTail(b []byte) []byte {
	if q.Op == Transact {
		return q.Step.appendAdded(b)
	}
	return wire.AppendBytes(b, q.Signature)
}

// Read decodes the request, which shares the reader's memory.
func (q *Request) Read(r *wire.Reader) {
	if q.ReadBody(r); q.Op == Transact {
		q.Step.readAdded(r)
	} else if !q.IsRead() {
		q.Signature = r.Bytes(maxSignature)
	}
}

// Digest returns the hash of the body: what a client signs, and what a result names.
func (q *Request) Digest() wire.Hash {
	if q.Op == Transact {
		return q.stepDigest()
	}
	var buf [256]byte
	return merkle.Leaf(q.AppendBody(buf[:0]))
}

// stepDigest has room on its stack for the usual receipts. It begins with the byte 0, as any Merkle leaf does.
func (q *Request) stepDigest() wire.Hash {
	var buf [6 << 10]byte
	return wire.Sum(q.AppendBody(buf[:1]))
}
