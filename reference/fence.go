package reference

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// A transaction names its keys, so by itself it cannot delete all of a range: a key may be created between the listing and the commit.
// From the fifth rules on, its client therefore first raises a fence around the range on each of the range's shards. It waits for the transactions
// that those had prepared, lists the range at a revision that their clocks have reached, and commits no later than the fence ends (model/fences).
//
// Attack: a client keeps others from creating keys. Defence: it needs the right to write them all, and a fence ends by itself.
// Once a fence has held up a write, no younger one is raised on its range until a rest after its end, in which the write goes through.
//
// Attack: a leader holds its clock back, so that a key is created below the delete after the fence is lifted. Defence: the lifting moves the clock.

const (
	// MaxFenceLife bounds the time for which a fence stands.
	MaxFenceLife = 2 * MaxLife
	// MaxFence bounds the bytes of a fence's spans.
	MaxFence = 8 << 10

	// fenceRest is long enough for a leader to order a write again.
	fenceRest = Time(150 * time.Millisecond)
	// These bound the bytes of a shard's fences, and so what a proof needs of them.
	fencesOfFirm, fencesOfShard = 2 * MaxFence, 32 * MaxFence
	// fenceOverhead is at least what a fence takes besides its spans.
	fenceOverhead = 64
)

// A Fence keeps keys from being created in some spans at any revision through Until. It lets the records of leases pass.
// With no spans, it lifts its client's fence that has the same nonce.
type Fence struct {
	Client charter.ID
	Nonce  [16]byte
	Spans  []Span
	// From is a time to which the shard's clock rises. It also says which of two fences is older.
	From, Until Time
	Signature   []byte
}

const fenceTag = 'F'

// Step returns the request that brings the fence to a shard.
func (f *Fence) Step(s charter.Shard) Request {
	return Request{Op: Transact, Client: f.Client, Step: &Step{Shard: s, Fence: f}}
}

// Size is at least the length of the fence's encoding without its signature.
func (f *Fence) Size() int {
	size := fenceOverhead
	for _, s := range f.Spans {
		size += fenceOverhead + len(s.From) + len(s.To)
	}
	return size
}

func (f *Fence) digest() wire.Hash { return merkle.Leaf(f.appendBody([]byte{fenceTag})) }

// Sign gives the fence its client's signature.
func (f *Fence) Sign(s charter.Signer) {
	signAll(s, []*Fence{f}, (*Fence).digest, func(f *Fence, signature []byte) { f.Signature = signature })
}

// Counts reports whether a client has signed the fence, and the checker's rules have fences.
func (f *Fence) Counts(c *charter.Checker) bool {
	terms := c.Charter()
	return terms.Rules() >= charter.FifthRules && terms.Is(f.Client, charter.Client) && hasSigned(c, f.Client, f.digest(), f.Signature)
}

// IsAllowed reports whether the access rules let the fence's client write all of its spans.
func (f *Fence) IsAllowed(terms *charter.Charter) bool {
	for _, span := range f.Spans {
		for _, part := range span.Divide(terms) {
			if !terms.RulesGrant(f.Client, charter.Write, []byte(part.From)) {
				return false
			}
		}
	}
	return true
}

func (f *Fence) overlaps(other Span) bool {
	return slices.ContainsFunc(f.Spans, func(s Span) bool { return max(s.From, other.From) < min(s.To, other.To) })
}

func (f *Fence) appendBody(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(append(wire.AppendUint(b, f.Client), f.Nonce[:]...), f.From), f.Until)
	return wire.AppendList(b, f.Spans, (*Span).append)
}

func (f *Fence) readBody(r *wire.Reader) {
	f.Client = charter.ID(r.Uint32())
	r.Fill(f.Nonce[:])
	f.From, f.Until = Time(r.UintBelow(EndOfTime)), Time(r.UintBelow(EndOfTime))
	f.Spans = wire.ReadList(r, MaxFence/fenceOverhead, (*Span).read)
	if f.Size() > MaxFence || f.Until > f.From+Time(MaxFenceLife) {
		r.Fail("a fence that is too large, or stands too long")
	}
}

func (f *Fence) append(b []byte) []byte { return wire.AppendBytes(f.appendBody(b), f.Signature) }

func (f *Fence) read(r *wire.Reader) {
	r.NoteRules(charter.FifthRules)
	f.readBody(r)
	f.Signature = r.Bytes(maxSignature)
}

// A raisedFence is one in a shard's state. It has no signature there, and lifting it brings its end forward.
type raisedFence struct {
	Fence
	isAwaited bool // it has held up a write
}

// keptUntil returns when the fence ceases to matter.
func (f *raisedFence) keptUntil() Time {
	if f.isAwaited {
		return f.Until + fenceRest
	}
	return f.Until
}

var fencesKey = kindHeader.mark(wire.Hash{6})

// fences returns those that still matter, and forgets the others.
func (m *Machine) fences() (list []raisedFence) {
	if m.header.fences == 0 {
		return nil
	}
	r := wire.NewReader(m.state.getLong(fencesKey))
	for len(r.Rest()) > 0 {
		var f raisedFence
		f.readBody(r)
		if f.isAwaited = r.Bool(); f.keptUntil() > m.header.clock {
			list = append(list, f)
		}
	}
	if m.state.fail(r.Err()); uint64(len(list)) != m.header.fences {
		m.setFences(list)
	}
	return list
}

func (m *Machine) setFences(list []raisedFence) {
	var b []byte
	for i := range list {
		b = wire.AppendBool(list[i].appendBody(b), list[i].isAwaited)
	}
	m.state.setLong(fencesKey, b)
	m.header.fences = uint64(len(list))
}

// takeFence raises or lifts a fence. If the status is OK and it has been raised, no key of its spans is created from now through its end,
// but by a transaction that is already prepared.
func (m *Machine) takeFence(f *Fence) Status {
	switch {
	case !f.Counts(m.underTerms):
		return Unsigned
	case !m.hasRoomAbove(f.From):
		return Busy
	case !f.IsAllowed(m.terms):
		return Denied
	}
	m.header.clock = max(m.header.clock, f.From)
	list := m.fences()
	own := slices.IndexFunc(list, func(other raisedFence) bool { return other.Client == f.Client && other.Nonce == f.Nonce })
	switch isLifting := len(f.Spans) == 0; {
	case isLifting && own >= 0:
		list[own].Until = min(list[own].Until, m.header.clock)
		m.setFences(list)
	case isLifting, own >= 0, f.Until <= m.header.clock:
	case mustYield(f, list) || !m.hasRoomForFence(f, list):
		return Locked
	default:
		m.setFences(append(list, raisedFence{Fence: *f}))
		for _, span := range f.Spans {
			m.leaveTrace(ofPrefix, Span{span.From[:min(len(span.From), longestTraced)], span.To}.sharedPrefix())
		}
	}
	return OK
}

// mustYield reports whether an older fence on some of the same keys has held up a write. As only the younger waits, no two wait for each other.
func mustYield(f *Fence, list []raisedFence) bool {
	return slices.ContainsFunc(list, func(other raisedFence) bool {
		return other.isAwaited && other.From < f.From && slices.ContainsFunc(other.Spans, f.overlaps)
	})
}

func (m *Machine) hasRoomForFence(f *Fence, list []raisedFence) bool {
	firm, ofFirm, ofShard := m.terms.Member(f.Client).Firm, f.Size(), f.Size()
	for i := range list {
		ofShard += list[i].Size()
		if client := m.terms.Member(list[i].Client); client != nil && client.Firm == firm {
			ofFirm += list[i].Size()
		}
	}
	return ofFirm <= fencesOfFirm && ofShard <= fencesOfShard
}

// holdAtFence reports whether a fence keeps a key from being created now, and marks each that does as awaited.
func (m *Machine) holdAtFence(key []byte) (isHeld bool) {
	if m.header.fences == 0 || m.terms.IsLeaseRecord(key) {
		return false
	}
	if record, err := ParseRecord(m.state.get(RecordKey(key))); err != nil || record.Exists() {
		m.state.fail(err)
		return false
	}
	list, hasChanged := m.fences(), false
	for i := range list {
		if f := &list[i]; m.header.clock < f.Until && f.overlaps(Only(key)) {
			isHeld, hasChanged, f.isAwaited = true, hasChanged || !f.isAwaited, true
		}
	}
	if hasChanged {
		m.setFences(list)
	}
	return isHeld
}

// holdTxnAtFence is [Machine.holdAtFence] for each key that a transaction may put on this shard.
func (m *Machine) holdTxnAtFence(t *turn) bool {
	for i := 0; m.header.fences > 0 && i < len(t.stakes); i++ {
		for _, a := range t.actions(&t.stakes[i]) {
			if a.Op == Put && m.holdAtFence(a.Key) {
				return true
			}
		}
	}
	return false
}
