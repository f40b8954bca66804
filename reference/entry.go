package reference

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/wire"
)

// An Entry is a batch of inputs to a shard. It remembers its hashes: once Point or Digest has been called,
// neither it nor a copy may change, and until then it is for one goroutine.
type Entry struct {
	Shard charter.Shard
	Index uint64    // from 1
	Prev  wire.Hash // the ledger's hash before it

	// With a Time of 0 the entry has the time, charter and era of the one before, and the next four
	// fields do not count. A time, charter or era below the ledger's changes nothing.
	Time        Time
	Charter     int // the version that it goes by
	CharterHash wire.Hash
	Era         int
	Roll        []byte // of its epoch, or nil (roll.go)

	Requests []Request
	Values   []Value // one for each request, nil but for a Put; not hashed

	digests []wire.Hash // of the requests
	digest  wire.Hash
	point   Point
}

// Before returns the end of the ledger that the entry extends.
func (e *Entry) Before() Point { return Point{e.Index - 1, e.Prev} }

// Point returns the end of the ledger with the entry.
func (e *Entry) Point() Point {
	e.hash()
	return e.point
}

// Digest returns the hash of all but Prev. A trail of digests links two points: see [Point.Next].
func (e *Entry) Digest() wire.Hash {
	e.hash()
	return e.digest
}

// RequestDigest returns Requests[i].Digest(), which the entry remembers.
func (e *Entry) RequestDigest(i int) wire.Hash {
	e.hash()
	return e.digests[i]
}

func (e *Entry) hash() {
	if e.point != (Point{}) {
		return
	}
	e.digests = make([]wire.Hash, len(e.Requests))
	for i := range e.Requests {
		e.digests[i] = e.Requests[i].Digest()
	}
	e.hashDigests()
}

func (e *Entry) hashDigests() {
	var buf [2048]byte
	b := wire.AppendCount(e.appendHead(append(buf[:0], 'D')), len(e.Requests))
	for i := range e.Requests {
		q := &e.Requests[i]
		b = append(wire.AppendBool(b, !q.IsRead()), e.digests[i][:]...)
		if !q.IsRead() {
			b = q.appendTail(b)
		}
	}
	e.digest = wire.Sum(b)
	e.point = e.Before().Next(e.digest)
}

// NeedsSync reports whether a member must sync the entry before its vouch counts. One that need not
// changes no state, and is never a checkpoint.
func (e *Entry) NeedsSync() bool { return e.Time != 0 || e.Index%syncEvery == 0 || e.HasWrites() }

// HasWrites reports whether any of its requests is more than a read.
func (e *Entry) HasWrites() bool {
	for i := range e.Requests {
		if !e.Requests[i].IsRead() {
			return true
		}
	}
	return false
}

// KnownTo reports whether c has the version of the charter that the entry names, if it names one, and that version has its era.
// A server must take no other entry. No machine can run one that names an invented version, and by naming
// an old one a leader could keep an era from beginning.
func (e *Entry) KnownTo(c *charter.Charter) bool {
	return e.Time == 0 || e.Era <= e.Charter && hasVersion(c, e.Charter, e.CharterHash) && (e.Roll == nil || HasRolls(c.At(e.Charter)))
}

// Size returns about the length of the entry's encoding with its values.
func (e *Entry) Size() int {
	size := 96 + len(e.Roll)
	for i := range e.Requests {
		q := &e.Requests[i]
		size += 24 + len(q.Key)
		if !q.IsRead() {
			size += 80 + len(q.Signature) + q.Step.Size() + q.ValueSize()
		}
	}
	return size
}

// StepBytes returns the sum of [Step.Size]. Whoever decodes many entries must bound it, since it can be forty times their length.
func (e *Entry) StepBytes() (n int) {
	for i := range e.Requests {
		n += e.Requests[i].Step.Size()
	}
	return n
}

func (e *Entry) valueBytes() (n int) {
	for i := range e.Requests {
		n += e.Requests[i].ValueSize()
	}
	return n
}

func (e *Entry) appendHead(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, e.Shard), e.Index)
	if b = wire.AppendUint(b, e.Time); e.Time == 0 {
		return b
	}
	if b = append(wire.AppendCount(b, e.Charter), e.CharterHash[:]...); e.Roll == nil {
		return wire.AppendCount(b, e.Era)
	}
	return append(wire.AppendUint(b, uint64(e.Era)+hasRoll), e.Roll...)
}

func (e *Entry) readHead(r *wire.Reader) {
	*e = Entry{Shard: charter.Shard(r.Uint32()), Index: r.UintBelow(maxNumber), Time: Time(r.UintBelow(EndOfTime))}
	if e.Index == 0 {
		r.Fail("an entry at index 0")
	}
	if e.Time == 0 {
		return
	}
	e.Charter, e.CharterHash = int(r.UintBelow(maxCharter)), r.Hash()
	era := r.UintBelow(2 * hasRoll)
	if e.Era = int(era % hasRoll); era >= hasRoll {
		e.Roll = r.Fixed(rollSize)
		r.NoteRules(charter.SixthRules)
	}
}

// Append appends the entry's encoding, without values.
func (e *Entry) Append(b []byte) []byte {
	return wire.AppendList(append(e.appendHead(b), e.Prev[:]...), e.Requests, (*Request).Append)
}

// Read decodes what Append wrote. The entry shares the reader's memory, and its Values are nil.
func (e *Entry) Read(r *wire.Reader) {
	e.readHead(r)
	e.Prev = r.Hash()
	e.Requests = wire.ReadList(r, MaxRequests, (*Request).Read)
	if e.valueBytes() > MaxValues || e.StepBytes() > MaxSteps {
		r.Fail("an entry with too many bytes of values or of steps")
	}
}

// AppendWhole appends the entry's encoding, and then its values, whose lengths the requests give.
func (e *Entry) AppendWhole(b []byte) []byte {
	b = e.Append(b)
	for _, v := range e.Values {
		b = append(b, v...)
	}
	return b
}

// ReadWhole decodes what AppendWhole wrote, and checks each value against its digest.
func (e *Entry) ReadWhole(r *wire.Reader) {
	if e.Read(r); len(e.Requests) == 0 {
		return
	}
	e.Values = make([]Value, len(e.Requests))
	for i := range e.Requests {
		if q := &e.Requests[i]; q.ValueSize() > 0 {
			if e.Values[i] = r.Fixed(q.ValueSize()); !q.Carries(e.Values[i]) {
				r.Fail("a value that does not match its digest")
			}
		}
	}
}

// AppendAbridged is Append, but with a flag before each request that says whether it is a write, and only
// the digest of each read. That is enough for the entry's hash and for [Machine.Pass].
func (e *Entry) AppendAbridged(b []byte) []byte {
	b = wire.AppendCount(append(e.appendHead(b), e.Prev[:]...), len(e.Requests))
	for i := range e.Requests {
		q, digest := &e.Requests[i], e.RequestDigest(i)
		if b = wire.AppendBool(b, !q.IsRead()); q.IsRead() {
			b = append(b, digest[:]...)
		} else {
			b = q.Append(b)
		}
	}
	return b
}

// ReadAbridged decodes what AppendAbridged wrote. Each read is the zero Request.
func (e *Entry) ReadAbridged(r *wire.Reader) {
	e.readHead(r)
	e.Prev = r.Hash()
	e.Requests = wire.ReadList(r, MaxRequests, func(q *Request, r *wire.Reader) {
		if isWrite := r.Bool(); !isWrite {
			e.digests = append(e.digests, r.Hash())
			return
		}
		if q.Read(r); q.IsRead() {
			r.Fail("a read that is not abridged")
		}
		e.digests = append(e.digests, q.Digest())
	})
	if e.StepBytes() > MaxSteps {
		r.Fail("an entry with too many bytes of steps")
	}
	if r.Err() == nil {
		e.hashDigests()
	}
}

// AbridgedSize is at least the length of what AppendAbridged appends.
func (e *Entry) AbridgedSize() int {
	size := maxHead + len(e.Roll)
	for i := range e.Requests {
		if q := &e.Requests[i]; q.IsRead() {
			size += 1 + len(wire.Hash{})
		} else {
			size += 1 + MaxRequest - MaxKey + len(q.Key) + q.Step.Size()
		}
	}
	return size
}
