package frame

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Requests is a client's batch for one server. Once decoded, every call is the
// sender's own, has passed the gate and has its value.
type Requests struct {
	Batch uint64 // the client's name for it
	Calls []Call
}

// MaxCalls bounds a batch of requests.
const MaxCalls = 4096

// A Call is a request with the value beside it.
type Call struct {
	Request replica.Request
	Value   []byte
	Shard   charter.Shard // set by decoding
}

func (*Requests) kind() kind { return kindRequests }

func (f *Requests) size() (n int) {
	for i := range f.Calls {
		call := &f.Calls[i]
		n += 80 + len(call.Request.Key) + len(call.Request.Signature) + len(call.Value)
	}
	return n
}

func (f *Requests) append(b []byte, c *coder) []byte {
	return wire.AppendList(wire.AppendUint(b, f.Batch), f.Calls, func(call *Call, b []byte) []byte { return call.append(b, c) })
}

func (call *Call) append(b []byte, c *coder) []byte {
	c.tally.Commitment += uint64(len(call.Request.Signature))
	return append(call.Request.Append(b), call.Value...)
}

func (f *Requests) read(r *wire.Reader, c *coder) {
	f.Batch = r.Uint()
	f.Calls = wire.ReadList(r, MaxCalls, func(call *Call, r *wire.Reader) { call.read(r, c, false) })
}

// read decodes a call, which only a server may relay in another member's name.
func (call *Call) read(r *wire.Reader, c *coder, relayed bool) {
	q := &call.Request
	q.Read(r)
	call.Value = r.Fixed(int(q.Size))
	must(r, func() error {
		if q.Client != c.from && !relayed || !q.Carries(call.Value) {
			return errors.New("a request in another's name, or with the wrong value")
		}
		call.Shard = c.checker.Charter().ShardOf(wire.Sum(q.Key))
		gate, err := replica.NewGate(c.checker, call.Shard, c.self)
		if err != nil {
			return err
		}
		return gate.Request(q)
	})
}

// A Relay is a call that the leader seems to ignore. A client sends it to a follower, which passes
// it on, and stops following a leader that gives no receipt for it.
type Relay struct{ Call Call }

func (*Relay) kind() kind { return kindRelay }
func (f *Relay) size() int {
	return 80 + len(f.Call.Request.Key) + len(f.Call.Request.Signature) + len(f.Call.Value)
}
func (f *Relay) append(b []byte, c *coder) []byte { return f.Call.append(b, c) }
func (f *Relay) read(r *wire.Reader, c *coder) {
	sender := c.checker.Charter().Member(c.from)
	f.Call.read(r, c, sender != nil && sender.Server)
}

// Relayed brings a client the leader's answer to a Relay. Once decoded, the receipt has both signatures.
type Relayed struct {
	Receipt evidence.Receipt
	Values  [][]byte // as beside a reply in a parcel
}

func (*Relayed) kind() kind { return kindRelayed }
func (f *Relayed) append(b []byte, _ *coder) []byte {
	return wire.AppendStrings(f.Receipt.Append(b), f.Values)
}

func (f *Relayed) read(r *wire.Reader, c *coder) {
	f.Receipt.Read(r)
	f.Receipt.Entry = slices.Clone(f.Receipt.Entry) // a client keeps it, and it must not keep the value alive
	f.Values = r.Strings(1, replica.MaxValue)
	must(r, func() error {
		if f.Receipt.Ack == nil {
			return errors.New("a relayed reply has one signature")
		}
		_, err := f.Receipt.Check(c.checker)
		return err
	})
}

// Parcel returns a decoded answer as the leader would have sent it.
func (f *Relayed) Parcel() *Parcel {
	item := Item{Entry: f.Receipt.Entry, Values: f.Values, Ack: f.Receipt.Ack, Path: f.Receipt.Path}
	item.readReply()
	return &Parcel{Seal: f.Receipt.Authenticator.Parcel(), Items: []Item{item}}
}

// PeekRequests reports whether a frame claims to be Requests, and if so its Batch
// and its number of calls.
func PeekRequests(b []byte) (batch uint64, calls int, ok bool) {
	if len(b) == 0 || kind(b[0]) != kindRequests {
		return 0, 0, false
	}
	r := wire.NewReader(b[1:])
	return r.Uint(), r.Count(MaxCalls), true
}

// Busy says that a server turned a batch of requests away unread. It is neither
// logged nor signed, so a client that keeps getting it must challenge (R11).
type Busy struct{ Batch uint64 }

func (*Busy) kind() kind                         { return kindBusy }
func (f *Busy) append(b []byte, _ *coder) []byte { return wire.AppendUint(b, f.Batch) }
func (f *Busy) read(r *wire.Reader, _ *coder)    { f.Batch = r.Uint() }

// A SnapshotAsk asks a peer replica for the next part of a snapshot.
type SnapshotAsk struct {
	Shard charter.Shard
	Want  []byte
}

// maxWant is above any real request. Asks wait in a queue, so a whole frame is too much.
const maxWant = 128 << 10

func (*SnapshotAsk) kind() kind { return kindSnapshotAsk }

func (f *SnapshotAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendBytes(wire.AppendUint(b, f.Shard), f.Want)
}

func (f *SnapshotAsk) read(r *wire.Reader, c *coder) {
	f.Shard, f.Want = readShard(r, c), r.Bytes(maxWant)
}

// A SnapshotPart answers a SnapshotAsk.
type SnapshotPart struct {
	Shard charter.Shard
	Part  []byte
}

func (*SnapshotPart) kind() kind { return kindSnapshotPart }

func (f *SnapshotPart) append(b []byte, _ *coder) []byte {
	return wire.AppendBytes(wire.AppendUint(b, f.Shard), f.Part)
}

func (f *SnapshotPart) read(r *wire.Reader, c *coder) {
	f.Shard, f.Part = readShard(r, c), r.Bytes(transport.MaxFrame)
}

// A ValueAsk asks any replica for a value that a reply named but did not bring.
type ValueAsk struct {
	Shard    charter.Shard
	Key      []byte // for the access rules
	Revision uint64
	Digest   wire.Hash
}

func (*ValueAsk) kind() kind { return kindValueAsk }

func (f *ValueAsk) append(b []byte, _ *coder) []byte {
	return append(wire.AppendUint(wire.AppendBytes(wire.AppendUint(b, f.Shard), f.Key), f.Revision), f.Digest[:]...)
}

func (f *ValueAsk) read(r *wire.Reader, c *coder) {
	f.Shard, f.Key, f.Revision, f.Digest = readShard(r, c), r.Bytes(replica.MaxKey), r.Uint(), r.Hash()
}

// A Value answers a ValueAsk.
type Value struct {
	Value  []byte
	Digest wire.Hash // set by decoding
}

func (*Value) kind() kind                         { return kindValue }
func (f *Value) append(b []byte, _ *coder) []byte { return wire.AppendBytes(b, f.Value) }

func (f *Value) read(r *wire.Reader, _ *coder) {
	f.Value = r.Bytes(replica.MaxValue)
	f.Digest = wire.Sum(f.Value)
}
