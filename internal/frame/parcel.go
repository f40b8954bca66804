package frame

import (
	"cmp"
	"encoding/binary"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Parcel carries one seal's messages or replies to one receiver, behind the
// feeds that explain them. It may hold feeds alone, and is then unsigned, and names its incarnation only in part: see [Parcel.FeedsAreOf].
type Parcel struct {
	Feeds []Feed
	Salt  uint32 // of the checks in the feeds, if they have any; only the sender and the receiver know it
	Seal  *chain.Parcel
	Items []Item // one for each of the seal's points
}

// Bounds on a parcel.
const (
	MaxFeeds = 1 << 14
	MaxItems = 1 << 12
)

// A Feed is a run of one stream's inputs, in compact form.
type Feed struct {
	Shard  charter.Shard
	Number uint64 // of the stream
	Run    []byte
}

// An Item is an output with the values beside it. One with no Entry is a mark: an
// authenticator alone, so that a witness can check a feed.
type Item struct {
	Entry  []byte
	Values [][]byte // one for each write of an append, or that of a reply

	// With a result: the acknowledgement that completes its receipt, and the path to the root
	// in that. Decoding leaves Ack nil unless it is genuine and of this reply.
	Ack  *evidence.Ack
	Path chain.Path
	// With a join grant: the last authenticator that its issuer has verified of the third
	// replica's stream. Once decoded it is genuine.
	Third *chain.Authenticator

	// The entry, decoded; nil if it is malformed.
	Message *replica.Message
	Reply   *replica.Reply
	// Decoding sets these. Input is what the receiver may log: nil unless the gate
	// admits it and its values match. Whole says that a reply's value matches.
	Input *replica.Input
	Whole bool

	badAck *evidence.Ack // one that came with the reply and does not cover it, kept so that the item encodes as it came
}

func (*Parcel) kind() kind { return kindParcel }

// shortIncarnation is how many bytes of its sender's incarnation a parcel of feeds alone has. Those are most
// of a lightly loaded union's audit traffic. A feed need not be true, so one that is taken for another process's only has to be fetched again.
const shortIncarnation = 2

// FeedsAreOf reports whether the parcel's feeds may be from an incarnation.
func (f *Parcel) FeedsAreOf(i chain.Incarnation) bool {
	if len(f.Items) == 0 {
		return [shortIncarnation]byte(i[:]) == [shortIncarnation]byte(f.Seal.Incarnation[:])
	}
	return i == f.Seal.Incarnation
}

// CarriesEntry reports whether the parcel holds more than feeds and marks.
func (f *Parcel) CarriesEntry() bool {
	for i := range f.Items {
		if f.Items[i].Entry != nil {
			return true
		}
	}
	return false
}

// Size returns about how many bytes the item takes in a frame.
func (item *Item) Size() int {
	n := 80 + len(item.Entry)
	for _, value := range item.Values {
		n += 3 + len(value)
	}
	if item.Ack != nil || item.Third != nil {
		n += 640
	}
	return n
}

// Receipt returns item i, a reply, with its signatures.
func (f *Parcel) Receipt(i int) *evidence.Receipt {
	item := &f.Items[i]
	return &evidence.Receipt{Authenticator: f.Seal.Authenticator(i), Entry: item.Entry, Ack: item.Ack, Path: item.Path}
}

// UncheckedReceipt is Receipt with whatever acknowledgement came with the reply, genuine or not.
func (f *Parcel) UncheckedReceipt(i int) *evidence.Receipt {
	receipt := f.Receipt(i)
	receipt.Ack = cmp.Or(receipt.Ack, f.Items[i].badAck)
	return receipt
}

func (f *Parcel) size() int {
	n := 32 * len(f.Seal.Path.Siblings)
	for _, feed := range f.Feeds {
		n += 8 + len(feed.Run)
	}
	for i := range f.Items {
		n += f.Items[i].Size()
	}
	return n
}

func (f *Parcel) append(b []byte, c *coder) []byte {
	start := len(b)
	count := func(class *uint64) {
		*class += uint64(len(b) - start)
		start = len(b)
	}
	b = f.appendFeeds(b)
	count(&c.tally.Audit)
	if b = wire.AppendCount(append(b, f.Seal.Incarnation[:shortIncarnation]...), len(f.Items)); len(f.Items) == 0 {
		return b
	}
	b = append(b, f.Seal.Incarnation[shortIncarnation:]...)
	count(&c.tally.Commitment)
	var acks ackCoder
	for i := range f.Items {
		item, point := &f.Items[i], &f.Seal.Points[i]
		if b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, point.Shard), point.Number), point.Position); chain.Accountable {
			b = append(b, point.Prev[:]...)
		}
		if item.Entry == nil {
			b = append(append(b, 0), point.Digest[:]...)
			count(&c.tally.Audit)
			continue
		}
		count(&c.tally.Commitment)
		b = wire.AppendStrings(wire.AppendBytes(b, item.Entry), item.Values)
		start = len(b)
		if replica.KindOf(item.Entry) == replica.KindReply {
			b = acks.append(b, item)
			count(&c.tally.Commitment)
		} else if isGrant(item.Entry) {
			if b = wire.AppendBool(b, item.Third != nil); item.Third != nil {
				b = item.Third.Append(b)
			}
			count(&c.tally.Audit)
		}
		if item.Message != nil {
			for _, e := range item.Message.Entries {
				if e.IsWrite() {
					q, _ := replica.ParseWrite(e.Write)
					c.tally.Commitment += uint64(len(q.Signature))
				}
			}
		}
	}
	if chain.Accountable {
		b = append(f.Seal.Path.Append(b), f.Seal.Signature[:]...)
		count(&c.tally.Commitment)
	}
	return b
}

// A feed is often a few bytes, so its framing counts. The number of feeds has a bit that says whether
// a salt follows, and each feed's shard has one that says whether a number does, unlike the last.
func withBit(n uint64, bit bool) uint64 {
	if bit {
		return n<<1 | 1
	}
	return n << 1
}

func (f *Parcel) appendFeeds(b []byte) []byte {
	if b = wire.AppendUint(b, withBit(uint64(len(f.Feeds)), f.Salt != 0)); f.Salt != 0 {
		b = binary.BigEndian.AppendUint32(b, f.Salt)
	}
	var number uint64
	for _, feed := range f.Feeds {
		if b = wire.AppendUint(b, withBit(uint64(feed.Shard), feed.Number != number)); feed.Number != number {
			b, number = wire.AppendUint(b, feed.Number), feed.Number
		}
		b = wire.AppendBytes(b, feed.Run)
	}
	return b
}

func (f *Parcel) readFeeds(r *wire.Reader, c *coder) {
	head := r.UintBelow(2 * (MaxFeeds + 1))
	if head&1 == 1 {
		var salt [4]byte
		r.Fill(salt[:])
		if f.Salt = binary.BigEndian.Uint32(salt[:]); f.Salt == 0 {
			r.Fail("a salt of zeros, spelt out")
		}
	}
	n, number := int(head>>1), uint64(0)
	f.Feeds = slices.Grow(f.Feeds, min(n, 256))
	for ; n > 0 && r.Err() == nil; n-- {
		shard := r.UintBelow(2 * uint64(c.checker.Charter().Shards()))
		if before := number; shard&1 == 1 {
			if number = chain.ReadNumber(r); number == before {
				r.Fail("a stream's number that is spelt out again")
			}
		}
		// Feeds and entries outlive the frame, and must not keep its values alive.
		f.Feeds = append(f.Feeds, Feed{Shard: charter.Shard(shard >> 1), Number: number, Run: slices.Clone(r.Bytes(transport.MaxFrame))})
	}
}

func (f *Parcel) read(r *wire.Reader, c *coder) {
	f.readFeeds(r, c)
	var acks ackCoder
	f.Seal = &chain.Parcel{Server: c.from}
	r.Fill(f.Seal.Incarnation[:shortIncarnation])
	ahead := *r
	f.Seal.Points = make([]chain.Point, 0, min(ahead.Count(MaxItems), 256))
	f.Items = wire.ReadList(r, MaxItems, func(item *Item, r *wire.Reader) {
		if len(f.Seal.Points) == 0 {
			r.Fill(f.Seal.Incarnation[shortIncarnation:])
		}
		point := chain.Point{Shard: readShard(r, c), Number: chain.ReadNumber(r), Position: chain.ReadPosition(r)}
		if chain.Accountable {
			point.Prev = r.Hash()
		}
		if entry := r.Bytes(replica.MaxEntry / 2); len(entry) == 0 {
			point.Digest = r.Hash()
		} else {
			if item.Entry = slices.Clone(entry); chain.Accountable {
				point.Digest = wire.Sum(entry)
			}
			item.Values = r.Strings(replica.MaxRequests, replica.MaxValue)
		}
		if replica.KindOf(item.Entry) == replica.KindReply {
			acks.read(r, item, chain.Stream{Server: c.from, Incarnation: f.Seal.Incarnation, Shard: point.Shard, Number: point.Number})
		} else if isGrant(item.Entry) && r.Bool() {
			item.Third = new(chain.Authenticator)
			item.Third.Read(r)
			must(r, func() error { return item.Third.Check(c.checker) })
		}
		f.Seal.Points = append(f.Seal.Points, point)
	})
	if len(f.Items) == 0 {
		return
	}
	if chain.Accountable {
		f.Seal.Path.Read(r)
		r.Fill(f.Seal.Signature[:])
	}
	if must(r, func() error { return f.Seal.Check(c.checker) }); r.Err() != nil {
		return
	}
	// A signed entry that is no good does not spoil the parcel: its authenticator
	// must still be compared with its sender's log (R7).
	for i := range f.Items {
		switch item := &f.Items[i]; replica.KindOf(item.Entry) {
		case replica.KindMessage:
			item.admit(f.Seal, &f.Seal.Points[i], c)
		case replica.KindReply:
			item.readReply()
			if item.Ack != nil && !acks.check(c.checker, item, f.Seal.Stream(i)) {
				item.Ack, item.badAck = nil, item.Ack
			}
		}
	}
}

func isGrant(entry []byte) bool {
	return len(entry) > 1 && replica.KindOf(entry) == replica.KindMessage && replica.Type(entry[1]) == replica.JoinGrant
}

func (item *Item) readReply() {
	if item.Reply, _ = replica.ParseReply(item.Entry); item.Reply != nil {
		item.Whole = !item.Reply.Found() || len(item.Values) == 1 && (!chain.Accountable || wire.Sum(item.Values[0]) == item.Reply.Record.Value)
	}
}

// admit sets Input, if the receiver may log the message.
func (item *Item) admit(seal *chain.Parcel, point *chain.Point, c *coder) {
	item.Message, _ = replica.ParseMessage(item.Entry)
	gate, err := replica.NewGate(c.checker, point.Shard, c.self)
	if item.Message == nil || err != nil {
		return
	}
	// One of another roster than the receiver's would only be refused.
	roster := c.checker.Charter().Roster(point.Shard)
	seat := slices.Index(roster.Seats[:], seal.Server)
	if seat < 0 || item.Message.Roster != roster.Number || roster.Seats[item.Message.Seat] != c.self {
		return
	}
	in := &replica.Input{
		Kind: replica.KindReceive, From: seal.Server, Seat: replica.Seat(seat), Stream: chain.StreamID{Number: point.Number, Incarnation: seal.Incarnation},
		Position: point.Position, Prev: point.Prev, Message: item.Message,
	}
	if gate.Input(in) == nil && replica.Accompany(item.Message.AppendWrites(make([]replica.Request, 0, 4)), item.Values) {
		item.Input = in
	}
}
