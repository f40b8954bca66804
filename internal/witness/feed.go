package witness

import (
	"bytes"
	"encoding/binary"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A feed lists a stream's inputs only, since replay makes the outputs, and points
// to whatever the witness already has. It is unsigned and need not be true: the
// witness believes nothing until the chain that results meets an authenticator.
//
// A run is the position before its first item, and then the items. An item's
// first byte holds its form (2 bits), a seat (2 bits), and how far its position
// is beyond the last one (4 bits; 0 says that a number follows).
const (
	// A verified message from the stream that the server hears of that seat: its position there. That is
	// a difference from the run's last pointer to the seat, if it is not below it.
	formPointer = iota
	// A verified message from any stream: the stream's ID and the position there. Either
	// pointer is followed by four bytes of check, unless the message is the witness's own.
	formFarPointer
	// Requests. The seat bits are their number, or 0 if that follows. A write is
	// either inlined, or a 0 and where to find it in an append to this witness. A read
	// is inlined, or is recentRead plus its key's slot, and then its client and nonce.
	formRequests
	// Any input, inlined. A message is followed by its sender's signature.
	formLiteral
)

// recentRead is above every operation, which is what a request begins with.
const recentRead = 256 - recentSlots

// checkOf returns the check on a pointer to the entry with a hash. The salt keeps the entry's
// server from making two that have the same check.
func checkOf(salt uint32, hash wire.Hash) [4]byte {
	var b [4 + len(hash)]byte
	binary.BigEndian.PutUint32(b[:], salt)
	copy(b[4:], hash[:])
	sum := wire.Sum(b[:])
	return [4]byte(sum[:])
}

// A Source says how the witness can come by the parts of an input.
type Source struct {
	// Current says that a message was from the stream that the replica heard of its seat before the step.
	Current bool
	// Hash is that of the message's entry in its sender's chain.
	Hash wire.Hash
	// Sender is set if the witness is unlikely to have the message to point to.
	Sender *evidence.Sender
	// Keys are the stream's before the input, if they are known.
	Keys RecentKeys
}

// A Feed gathers a stream's inputs for one witness.
type Feed struct {
	// Salt goes with the runs, in their parcels.
	Salt uint32

	run      []byte
	salted   bool
	last     uint64
	pointers [replica.NoSeat]uint64
}

// Empty reports whether nothing was added since the last Take.
func (f *Feed) Empty() bool { return len(f.run) == 0 }

// Salted reports whether the run so far has a check in it, and so needs the salt.
func (f *Feed) Salted() bool { return f.salted }

// Take returns the run so far, and starts another.
func (f *Feed) Take() []byte {
	run := f.run
	*f = Feed{Salt: f.Salt}
	return run
}

// Add adds the input at a position, for the witness in a seat. outputs are those of
// its step.
func (f *Feed) Add(witness replica.Seat, position uint64, in *replica.Input, from Source, outputs []replica.Output) {
	if f.Empty() {
		f.last = position - 1
		f.run = wire.AppendUint(make([]byte, 0, 64), f.last)
	}
	begin := func(form, seat byte) {
		if gap := position - f.last; gap < 16 {
			f.run = append(f.run, form<<6|seat<<4|byte(gap))
		} else {
			f.run = wire.AppendUint(append(f.run, form<<6|seat<<4), gap)
		}
		f.last = position
	}
	check := func() {
		if in.Seat != witness {
			sum := checkOf(f.Salt, from.Hash)
			f.run, f.salted = append(f.run, sum[:]...), true
		}
	}
	switch {
	case from.Sender != nil:
		begin(formLiteral, 0)
		f.run = from.Sender.Append(wire.AppendBytes(f.run, in.Append(nil)))
	case in.Kind == replica.KindReceive && from.Current && in.Position >= f.pointers[in.Seat]:
		begin(formPointer, byte(in.Seat))
		f.run = wire.AppendUint(f.run, in.Position-f.pointers[in.Seat])
		f.pointers[in.Seat] = in.Position
		check()
	case in.Kind == replica.KindReceive:
		begin(formFarPointer, byte(in.Seat))
		f.run = wire.AppendUint(in.Stream.Append(f.run), in.Position)
		check()
	case in.Kind == replica.KindRequests:
		if n := len(in.Requests); n < 4 {
			begin(formRequests, byte(n))
		} else {
			begin(formRequests, 0)
			f.run = wire.AppendCount(f.run, n)
		}
		for i := range in.Requests {
			f.addRequest(&in.Requests[i], witness, from.Keys, outputs)
		}
	default:
		begin(formLiteral, 0)
		f.run = wire.AppendBytes(f.run, in.Append(nil))
	}
}

func (f *Feed) addRequest(q *replica.Request, witness replica.Seat, keys RecentKeys, outputs []replica.Output) {
	if slot := slotOf(q.Key); q.IsPlainGet() && bytes.Equal(keys.at(slot), q.Key) {
		f.run = binary.BigEndian.AppendUint64(wire.AppendUint(append(f.run, recentRead+slot), q.Client), q.Nonce)
		return
	}
	start := len(f.run)
	if f.run = q.Append(f.run); q.Op == replica.Get {
		return
	}
	for after, out := range outputs {
		if out.Message == nil || out.Message.Seat != witness {
			continue
		}
		for i, e := range out.Message.Entries {
			if bytes.Equal(e.Write, f.run[start:]) {
				f.run = wire.AppendCount(wire.AppendCount(append(f.run[:start], 0), after), i)
				return
			}
		}
	}
}

// A fed input is one item of a feed.
type fed struct {
	position uint64
	form     byte
	batched  bool          // see checkTogether
	admitted bool          // the gate is known to admit it
	check    [4]byte       // of a pointer to the third replica's message
	salt     uint32        // of that
	input    replica.Input // as far as the feed has it
	writes   []writePointer
	reads    []keyPointer
	sender   *evidence.Sender // of a message that is inlined, until it is checked

	// Most inputs of requests have one, and need no more memory than this.
	request [1]replica.Request
	write   [1]writePointer
	read    [1]keyPointer
}

// itemBytes is about the size of one.
const itemBytes = 512

// A writePointer says that a request is an entry of the append at a position.
type writePointer struct {
	request, entry int
	position       uint64
}

// A keyPointer says that a read is of one of the [RecentKeys].
type keyPointer struct{ request, slot byte }

// parseRun fills an empty slice with the items of a run that is for the witness in a seat, up to the first that is
// malformed or for which there is no room, and about how much memory they keep alive.
func parseRun(items []fed, run []byte, witness replica.Seat, salt uint32, room int) (_ []fed, size int) {
	p := newRunParser(run, witness, salt)
	items, size = p.parse(items, room-len(run))
	return items, len(run) + size
}

// A runParser parses a run a part at a time, since its items take many times as much memory as its bytes.
type runParser struct {
	reader   wire.Reader
	witness  replica.Seat
	salt     uint32
	position uint64
	pointers [replica.NoSeat + 1]uint64
}

func newRunParser(run []byte, witness replica.Seat, salt uint32) runParser {
	p := runParser{reader: *wire.NewReader(run), witness: witness, salt: salt}
	p.position = p.reader.UintBelow(chain.MaxPosition)
	return p
}

// parse is parseRun for the next items, and does not count the run itself. There are none after one that is malformed.
func (p *runParser) parse(items []fed, room int) (_ []fed, size int) {
	r, pointers := &p.reader, &p.pointers
	for len(r.Rest()) > 0 && size < room {
		first := r.Byte()
		gap, seat := uint64(first&15), replica.Seat(first>>4&3)
		if gap == 0 {
			gap = r.UintBelow(1 << 20)
		}
		p.position += gap
		if len(items) == cap(items) {
			items = append(make([]fed, 0, max(2*len(items), spareLength)), items...)
		}
		item := &items[:len(items)+1][len(items)]
		*item = fed{position: p.position, form: first >> 6, salt: p.salt}
		in := &item.input
		switch item.form {
		case formPointer, formFarPointer:
			*in = replica.Input{Kind: replica.KindReceive, Seat: seat, Verified: true}
			if item.form == formPointer {
				pointers[seat] += r.Uint()
				in.Position = pointers[seat]
			} else {
				in.Stream.Read(r)
				in.Position = r.Uint()
			}
			if seat != p.witness {
				r.Fill(item.check[:])
			}
		case formRequests:
			item.readRequests(r, int(seat))
		case formLiteral:
			item.readLiteral(r)
		}
		if malformed := gap == 0 || in.Kind == 0 || in.Seat == replica.NoSeat; malformed || r.Err() != nil {
			*r = wire.Reader{}
			break
		}
		if size += itemBytes + 256*len(in.Requests); in.Message != nil {
			size += 32 * len(in.Message.Entries)
		}
		items = items[:len(items)+1]
	}
	return items, size
}

func (item *fed) readLiteral(r *wire.Reader) {
	// A replay keeps parts of its inputs, which must not keep the whole run alive.
	if literal, err := replica.ParseInput(bytes.Clone(r.Bytes(replica.MaxEntry))); err == nil {
		item.input = *literal
	}
	if item.input.Kind == replica.KindReceive {
		item.sender = new(evidence.Sender)
		item.sender.Read(r)
	}
}

func (item *fed) readRequests(r *wire.Reader, n int) {
	if n == 0 {
		n = r.Count(replica.MaxRequests)
	}
	item.input = replica.Input{Kind: replica.KindRequests, Requests: item.request[:]}
	item.writes, item.reads = item.write[:0], item.read[:0]
	if n != 1 {
		item.input.Requests = make([]replica.Request, n)
	}
	for i := range n {
		switch q, rest := &item.input.Requests[i], r.Rest(); {
		case len(rest) > 0 && rest[0] == 0:
			r.Byte()
			item.writes = append(item.writes, writePointer{
				request: i, position: item.position + 1 + r.UintBelow(1<<20), entry: int(r.UintBelow(replica.MaxRequests)),
			})
		case len(rest) > 0 && rest[0] >= recentRead:
			var nonce [8]byte
			item.reads = append(item.reads, keyPointer{request: byte(i), slot: r.Byte() - recentRead})
			q.Op, q.Client = replica.Get, charter.ID(r.Uint32())
			r.Fill(nonce[:])
			q.Nonce = binary.BigEndian.Uint64(nonce[:])
		default:
			q.Read(r)
			q.Key, q.Signature = bytes.Clone(q.Key), bytes.Clone(q.Signature) // as in readLiteral
		}
	}
}
