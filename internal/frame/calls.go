package frame

import (
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxCalls bounds the calls of one frame. A sender also starts a new frame after about [reference.MaxValues] bytes.
const MaxCalls = 1 << 12

// Requests go from a client to a shard's leader. A client that is not served sends them to both followers too,
// which pass them on to the leader in the same frame, and pass back its replies.
//
// A server that knows a newer epoch than a call names sends that in [Decisions]. It does the same when an epoch ends under
// calls that it has taken, and forgets those. The client then sends its open calls again.
//
// Decoding checks that a client sends only its own requests, that each write is signed, and that each value matches.
type Requests struct {
	Calls []Call

	HasWaited bool // set by a server's scheduler, if two rounds had no room for them
}

// A Call is one request.
type Call struct {
	Epoch   uint64 // the newest that the client knows for the shard
	Direct  bool   // a get that each member is to answer by itself, with [Answers]
	Request reference.Request
	Value   reference.Value
	// AsOf, unless it is 0, asks again for a direct read, and for no record that was written after this entry.
	AsOf uint64
	// Floor, unless it is 0, asks the leader to put an ordered get into an entry that is dated no earlier.
	Floor reference.Time
	// Left is how much longer its caller waits, or 0 for no limit. It travels in whole milliseconds. A server drops a call that has waited so long.
	Left time.Duration

	Shard charter.Shard // set by decoding
}

// Size is about the bytes of the call.
func (q *Call) Size() int { return 256 + len(q.Request.Key) + q.Request.Step.Size() + len(q.Value) }

// mostLeft stands for any longer time.
const mostLeft = time.Hour

// Spend takes a wait off the time that the call has left, and reports whether it has any more.
func (q *Call) Spend(wait time.Duration) bool {
	if q.Left == 0 {
		return true
	}
	q.Left -= wait
	return q.Left > 0
}

// IsFinishing reports whether the call takes no lock, and may release some.
func (q *Call) IsFinishing() bool {
	step := q.Request.Step
	return step != nil && step.Txn != nil && !step.Prepare
}

// A call's way is 0 for the ordered path, or for a direct read one more than AsOf. From datedWays on it is the ordered path with a Floor.
const datedWays = 1 << 63

func (q *Call) way() uint64 {
	switch {
	case q.Direct:
		return 1 + q.AsOf
	case q.Floor != 0:
		return datedWays + uint64(q.Floor)
	}
	return 0
}

func (q *Call) read(r *wire.Reader) {
	q.Epoch = r.Uint()
	switch way := r.UintBelow(datedWays + reference.EndOfTime); {
	case way > datedWays:
		q.Floor = reference.Time(way - datedWays)
	case way > 0:
		q.Direct, q.AsOf = true, way-1
	}
	q.Left = time.Duration(r.UintBelow(uint64(mostLeft.Milliseconds())+1)) * time.Millisecond
	q.Request.Read(r)
	q.Value = r.Bytes(reference.MaxValues)
}

func (*Requests) kind() kind { return kindRequests }

func (f *Requests) size() (n int) {
	for i := range f.Calls {
		n += f.Calls[i].Size()
	}
	return n
}

func (f *Requests) append(b []byte, c *coder) []byte {
	return wire.AppendList(b, f.Calls, func(q *Call, b []byte) []byte {
		c.tally.Commitment += uint64(len(q.Request.Signature))
		left := uint64((min(max(q.Left, 0), mostLeft) + time.Millisecond - 1).Milliseconds())
		b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, q.Epoch), q.way()), left)
		return wire.AppendBytes(q.Request.Append(b), q.Value)
	})
}

func (f *Requests) read(r *wire.Reader, c *coder) {
	union := c.checker.Charter()
	direct := union.Is(c.from, charter.Client)
	f.Calls = wire.ReadList(r, MaxCalls, func(q *Call, r *wire.Reader) {
		q.read(r)
		c.countSteps(r, q.Request.Step.Size())
		c.must(r, func() error {
			q.Shard = q.Request.Shard(union)
			switch {
			case direct && q.Request.Client != c.from:
				return errors.New("a request in another client's name")
			case q.Direct && (!direct || q.Request.Op != reference.Get):
				return errors.New("a direct read that is no client's get")
			case q.Floor != 0 && q.Request.Op != reference.Get:
				return errors.New("a floor beside a request that is no get")
			case union.Member(q.Request.Client) == nil:
				return charter.ErrEarly
			case !q.Request.Carries(q.Value):
				return errors.New("a value that does not match its request")
			case q.Request.Op == reference.Transact:
				return checkStep(c.checker, q.Request.Step)
			case !q.Request.IsRead() && (!union.Is(q.Request.Client, charter.Client) || !q.Request.Signed(c.checker)):
				return errors.New("a write that its client has not signed")
			}
			return nil
		})
	})
}

// checkStep refuses a step that no honest carrier sends. One may bring a receipt whose councillors have just been retired, which the shard passes over.
func checkStep(c *charter.Checker, s *reference.Step) error {
	switch {
	case int(s.Shard) >= c.Charter().Shards():
		return errors.New("a step for no shard")
	case s.Txn != nil && (c.Charter().Member(s.Txn.Client) == nil || !s.Txn.IsInRules(c.Charter())):
		return charter.ErrEarly
	case s.Txn != nil && !s.Txn.Check(c):
		return errors.New("a transaction that its client has not signed")
	case s.Fence != nil && (c.Charter().Member(s.Fence.Client) == nil || c.Charter().Rules() < charter.FifthRules):
		return charter.ErrEarly
	case s.Fence != nil && !s.Fence.Counts(c):
		return errors.New("a fence that its client has not signed")
	}
	for i := range s.Receipts {
		if err := s.Receipts[i].Check(c, notarize); err != nil && !errors.Is(err, epoch.ErrRetired) {
			return err
		}
	}
	return nil
}

// maxValue bounds a value with its salt.
const maxValue = reference.MaxValue + 16

// Replies answer [Requests]. Decoding checks that the vouches agree and are genuine, that each result is among those vouched for,
// and that each value matches. The receiver must still see that the vouches are those of a certified epoch's members.
type Replies struct {
	Replies []Reply
	// Credit says that the server has lately had room for every call of the receiver's firm.
	// However long these have taken, the client may then send as many as it has.
	Credit bool

	// Strays are set by decoding: the genuine vouches of the first reply that is no receipt. That reply and all after it are left out.
	Strays []epoch.SignedVouch
}

// A Reply is the results of one entry that go to one receiver.
type Reply struct {
	Vouches *epoch.Vouches
	Answers []Answer

	// IsUnchecked is set by [DecodeByLink]. The sender then has the first seat, and nothing but the link shows that the vouch there is its own.
	IsUnchecked bool
}

// An Answer is the result of one request, which it names by its digest.
type Answer struct {
	Encoded []byte
	Path    merkle.Path
	Value   reference.Value // if the result shows one

	Result reference.Result // set by decoding
}

// Size is about the bytes of the answer.
func (a *Answer) Size() int { return 16 + len(a.Encoded) + 32*len(a.Path.Siblings) + len(a.Value) }

// VouchesSize is about the bytes of three vouches.
const VouchesSize = 1280

func (*Replies) kind() kind { return kindReplies }

func (f *Replies) size() (n int) {
	for i := range f.Replies {
		n += VouchesSize
		for j := range f.Replies[i].Answers {
			n += f.Replies[i].Answers[j].Size()
		}
	}
	return n
}

func (f *Replies) append(b []byte, c *coder) []byte {
	return wire.AppendList(wire.AppendBool(b, f.Credit), f.Replies, func(p *Reply, b []byte) []byte {
		start := len(b)
		b = p.Vouches.Append(b, &c.seals)
		c.tally.Commitment += uint64(len(b) - start)
		return wire.AppendList(b, p.Answers, func(a *Answer, b []byte) []byte {
			c.tally.Commitment += uint64(32 * len(a.Path.Siblings))
			return wire.AppendBytes(a.Path.Append(wire.AppendBytes(b, a.Encoded)), a.Value)
		})
	})
}

func (f *Replies) read(r *wire.Reader, c *coder) {
	sound := 0
	f.Credit = r.Bool()
	f.Replies = wire.ReadList(r, MaxCalls, func(p *Reply, r *wire.Reader) {
		p.Vouches = new(epoch.Vouches)
		p.Vouches.Read(r, &c.seals)
		if c.checkShard(r, p.Vouches[0].Shard); f.Strays == nil {
			if p.IsUnchecked = r.Err() == nil && c.linkBearsOut(p.Vouches); !p.IsUnchecked {
				c.must(r, func() error { return f.check(c.checker, p.Vouches) })
			}
		}
		p.Answers = wire.ReadList(r, reference.MaxRequests, func(a *Answer, r *wire.Reader) {
			a.Encoded = r.Bytes(maxValue)
			a.Path.Read(r)
			if a.Value = r.Bytes(reference.MaxBeside); f.Strays == nil {
				c.must(r, func() error { return a.open(p.Vouches.Agreed().Results) })
			}
		})
		if p.IsUnchecked && slices.ContainsFunc(p.Answers, func(a Answer) bool { return !a.seemsGet() }) {
			if p.IsUnchecked = false; r.Err() == nil && p.Vouches[0].Check(c.checker) != nil {
				c.must(r, func() error { return f.check(c.checker, p.Vouches) })
			}
		}
		if f.Strays == nil {
			sound++
		}
	})
	f.Replies = f.Replies[:min(sound, len(f.Replies))]
}

// linkBearsOut reports whether vouches are a receipt if the first is the sender's, as it says.
// Beside a stand-in, two colluders could give a false result. Proving that takes their signatures.
func (c *coder) linkBearsOut(v *epoch.Vouches) bool {
	return c.byLink && v[0].By.Seal.Server == c.from && v[0].HasRun() && v[1].HasRun() && v[2].HasRun() &&
		v.Agree() == nil && v[1].Check(c.checker) == nil && v[2].Check(c.checker) == nil
}

// seemsGet reports whether an answer has nothing of a write's or a transaction's. Only the caller knows for sure.
func (a *Answer) seemsGet() bool {
	p := &a.Result
	return p.Status == reference.OK && !p.Changed() && p.Vote == nil
}

// check returns an error unless the vouches are a receipt, or some of them are genuine, and so may prove a lie.
func (f *Replies) check(c *charter.Checker, v *epoch.Vouches) error {
	err := v.Check(c)
	if err == nil || errors.Is(err, charter.ErrEarly) {
		return err
	}
	for i := range v {
		if v[i].Check(c) == nil {
			f.Strays, err = append(f.Strays, v[i]), nil
		}
	}
	return err
}

func (c *coder) readVouches(r *wire.Reader) *epoch.Vouches {
	v := new(epoch.Vouches)
	v.Read(r, &c.seals)
	c.checkShard(r, v[0].Shard)
	c.must(r, func() error { return v.Check(c.checker) })
	return v
}

func (a *Answer) open(root wire.Hash) error {
	if a.Path.Root(merkle.Leaf(a.Encoded)) != root {
		return errors.New("a result that is not vouched for")
	}
	r := wire.NewReader(a.Encoded)
	if a.Result.Read(r); r.Done() != nil {
		return r.Err()
	}
	return a.Result.TakeBeside(a.Value)
}

// Busy says that a server has shed some requests, which it names by their digests. Nobody vouches for that, so a write may take effect all the same.
type Busy struct {
	Requests []wire.Hash
	Reason   BusyReason
}

// A BusyReason is why a server has shed a request.
type BusyReason uint8

const (
	// Full says that too much of the firm's waits there, or that the client is slow to read. Only this asks it to send less.
	Full BusyReason = iota
	// NotNow says that a rule keeps the request out for now, as one about the time, a quota or an upgrade does. Of a direct read, it says that a sync is slow.
	NotNow
	// NotDirectly declines a direct read, which the ordered path may answer.
	NotDirectly
	// BusyReasons is how many there are.
	BusyReasons
)

func (*Busy) kind() kind { return kindBusy }

func (f *Busy) append(b []byte, _ *coder) []byte {
	return wire.AppendHashes(wire.AppendUint(b, uint64(f.Reason)), f.Requests)
}

func (f *Busy) read(r *wire.Reader, _ *coder) {
	f.Reason = BusyReason(r.UintBelow(uint64(BusyReasons)))
	f.Requests = r.Hashes(MaxCalls)
}
