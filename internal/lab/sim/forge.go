package sim

import (
	"math/rand/v2"
	"reflect"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A rogue holds its key, so it can sign anything. It finds things to sign by altering
// one field of something genuine, by reflection, so that a new field is attacked too.

// alter changes one exported field of what target points to, at any depth.
func alter(random *rand.Rand, target any) {
	fields := fieldsOf(random, reflect.ValueOf(target), nil)
	if len(fields) == 0 {
		return
	}
	switch v := fields[random.IntN(len(fields))]; {
	case v.Kind() == reflect.Bool:
		v.SetBool(!v.Bool())
	case v.CanUint():
		n := v.Uint()
		choices := []uint64{n + 1, n + 1, max(n, 1) - 1, n + random.Uint64N(100), 0, random.Uint64N(16), random.Uint64() >> random.IntN(64), 1<<61 - 1}
		v.SetUint(choices[random.IntN(len(choices))])
	case v.Kind() == reflect.Slice:
		v.SetLen(random.IntN(v.Len()))
	}
}

// fieldsOf appends the numbers, booleans and lists within v. Of a list it enters one element.
func fieldsOf(random *rand.Rand, v reflect.Value, fields []reflect.Value) []reflect.Value {
	switch v.Kind() {
	case reflect.Pointer, reflect.Interface:
		if !v.IsNil() {
			return fieldsOf(random, v.Elem(), fields)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			if v.Type().Field(i).IsExported() {
				fields = fieldsOf(random, v.Field(i), fields)
			}
		}
	case reflect.Slice, reflect.Array:
		if v.Len() == 0 {
			break
		}
		if v.Kind() == reflect.Slice && v.CanSet() {
			fields = append(fields, v)
		}
		return fieldsOf(random, v.Index(random.IntN(v.Len())), fields)
	default:
		if v.CanSet() && (v.Kind() == reflect.Bool || v.CanUint()) {
			return append(fields, v)
		}
	}
	return fields
}

func (t *twins) startForging() {
	w := t.w
	t.conduct.forging, t.conduct.victims = pick(w, 0, 0.01, 0.05, 0.3, 1), some(w, 0.6, pick(w, w.members, w.clients))
}

// forge alters a frame that went from one member to another, and signs what it can anew.
// It returns the frame unchanged if the result has no encoding.
func (p *process) forge(from, to charter.ID, b []byte) (forged []byte) {
	f, err := frame.Decode(p.checker, from, to, slices.Clone(b))
	if err != nil {
		return b
	}
	defer func() {
		if recover() != nil {
			forged = b
		}
	}()
	if parcel, ok := f.(*frame.Parcel); ok && len(parcel.Items) > 0 {
		p.forgeParcel(parcel)
	} else {
		alter(p.w.rand, f)
	}
	if e, ok := f.(*frame.Evidence); ok {
		if ch, ok := e.Item.(*evidence.Challenge); ok && p.w.chance(0.8) {
			ch.Tried = nil
			ch.Sign(p.signer())
		}
	}
	p.w.count("frames forged")
	forged, _ = frame.Encode(p.checker, f)
	return forged
}

// forgeParcel alters a message or a reply, or else anything in the parcel, and seals it again.
func (p *process) forgeParcel(f *frame.Parcel) {
	w := p.w
	i := w.rand.IntN(len(f.Items))
	item, point := &f.Items[i], &f.Seal.Points[i]
	switch {
	case item.Message != nil && w.chance(0.8):
		alter(w.rand, item.Message)
		item.Entry = item.Message.Append(nil)
	case item.Reply != nil && item.Reply.Found() && w.chance(0.3):
		item.Values = [][]byte{[]byte("invented")}
		item.Reply.Record.Value = wire.Sum(item.Values[0])
		item.Entry = item.Reply.Append(nil)
	case item.Reply != nil && w.chance(0.8):
		alter(w.rand, item.Reply)
		item.Entry = item.Reply.Append(nil)
	default:
		alter(w.rand, f)
	}
	if item.Entry != nil {
		point.Digest = wire.Sum(item.Entry)
	}
	if item.Reply != nil && item.Ack != nil && w.chance(0.5) {
		p.forgeAck(item)
	}
	// At a position that its log never reaches, a forgery contradicts nothing that the rogue has signed.
	point.Position += pick[uint64](w, 0, 0, 1, 1000)
	p.signer().Seal(f.Seal.Incarnation, []*chain.Parcel{f.Seal})
}

// forgeAck has any rogue server give the second signature that a reply needs.
func (p *process) forgeAck(item *frame.Item) {
	ack, err := replica.ParseMessage(item.Ack.Entry)
	if err != nil {
		return
	}
	ack.Results = item.Path.Root(replica.ResultLeaf(item.Entry))
	entry, genuine := ack.Append(nil), &item.Ack.Authenticator
	parcel := &chain.Parcel{Points: []chain.Point{{
		Shard: genuine.Stream.Shard, Number: genuine.Stream.Number, Position: genuine.Position, Prev: genuine.Prev, Digest: wire.Sum(entry),
	}}}
	accomplice := pick(p.w, slices.DeleteFunc(slices.Clone(p.w.servers), func(m *member) bool { return !m.rogue })...)
	accomplice.signer().Seal(genuine.Stream.Incarnation, []*chain.Parcel{parcel})
	item.Ack = &evidence.Ack{Authenticator: parcel.Authenticator(0), Entry: entry}
}

// tamper has a process alter its next few steps, so that its own log holds the result.
func (t *twins) tamper() {
	p, steps := t.anyProcess(), pick(t.w, 1, 1, 5)
	p.do(func() { p.apply(func(q *process) { q.tampering = steps }) })
}

// tamperedStep is the reference, until the rogue tampers with it. Another local event in
// place of the true one may give a correct run, though no honest server would make it.
func (p *process) tamperedStep(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
	if p.tampering == 0 {
		return r.Step(state, in)
	}
	random := rand.New(p.random)
	if in.Kind == replica.KindLocalEvent {
		p.tampering--
		in.Event, in.Seat = replica.LocalEvent(1+random.IntN(int(replica.Canvass))), replica.Seat(random.IntN(charter.Seats))
		return r.Step(state, in)
	}
	outputs, err := r.Step(state, in)
	if err != nil || len(outputs) == 0 || random.IntN(8) > 0 {
		return outputs, err
	}
	p.tampering--
	outputs = slices.Clone(outputs)
	out := &outputs[random.IntN(len(outputs))]
	if m, err := replica.ParseMessage(slices.Clone(out.Entry)); err == nil {
		alter(random, m)
		out.Message, out.Entry = m, m.Append(nil)
	} else if reply, err := replica.ParseReply(slices.Clone(out.Entry)); err == nil {
		alter(random, reply)
		out.Reply, out.Entry = reply, reply.Append(nil)
	}
	return outputs, nil
}

// loot is what the rogue firms have been sent. They pool it, and use it to play the
// witness and the client falsely.
type loot struct {
	frames   []stolenFrame
	receipts []evidence.Receipt // of replies, and of messages between replicas
}

type stolenFrame struct {
	from, to charter.ID
	frame    frame.Frame
	encoded  []byte
}

// maxLoot bounds each kind. Beyond it a new item takes a random one's place, so
// some stay until long after their segments are dropped.
const maxLoot = 256

func hoard[T any](w *world, list *[]T, item T) {
	if len(*list) < maxLoot {
		*list = append(*list, item)
	} else if w.chance(0.2) {
		(*list)[w.rand.IntN(maxLoot)] = item
	}
}

func (w *world) plunder(from, to *member, f frame.Frame, b []byte) {
	switch f := f.(type) {
	case *frame.Ping, *frame.StatusAsk, *frame.Status:
	case *frame.Parcel:
		if len(f.Items) > 0 && !from.rogue {
			i := w.rand.IntN(len(f.Items))
			receipt := evidence.Receipt{Authenticator: f.Seal.Authenticator(i)}
			if len(f.Items[i].Entry) <= evidence.MaxReply {
				receipt.Entry = f.Items[i].Entry
			}
			hoard(w, &w.loot.receipts, receipt)
		}
	default:
		if !isProof(f) {
			hoard(w, &w.loot.frames, stolenFrame{from.ID, to.ID, f, b})
		}
	}
}

func (t *twins) meddle() {
	p := t.anyProcess()
	for range 10 {
		p.after(t.w.between(0, t.gap), p.meddle)
	}
}

// meddle sends one frame that no honest member would.
func (p *process) meddle() {
	w, l := p.w, &p.w.loot
	if len(l.receipts) == 0 || len(l.frames) == 0 {
		return
	}
	w.count("frames of mischief")
	receipt := pick(w, l.receipts...)
	a := receipt.Authenticator
	to := pick(w, pick(w, w.servers...), w.member(a.Stream.Server), pick(w, w.seats(a.Stream.Shard)...))
	out := frame.Outgoing{To: transport.Peer{Member: to.ID}}
	switch w.rand.IntN(8) {
	case 0:
		receipt.Entry = pick(w, receipt.Entry, receipt.Entry, pick(w, l.receipts...).Entry)
		out.Frame = &frame.Receipts{Receipts: []evidence.Receipt{receipt}}
	case 1:
		out.Frame = &frame.Tip{Why: pick(w, frame.ToCompare, frame.ToSpot, frame.ToRelease), Authenticator: a}
	case 2:
		head := chain.Head{Position: a.Position + pick[uint64](w, 0, 1<<20), Hash: a.Hash()}
		out.Frame = &frame.Certificates{Certificates: []evidence.Certificate{evidence.NewCertificate(p.signer(), a.Stream, head, w.chance(0.5))}}
	case 4:
		out.Frame = &frame.Reminder{Roster: p.checker.Charter().Roster(a.Stream.Shard).Number, Authenticator: a}
	case 3:
		from := pick(w, 0, a.Position-1, w.rand.Uint64N(a.Position), a.Position)
		ch := &evidence.Challenge{Accused: a.Stream.Server, Shard: a.Stream.Shard, Audit: &evidence.AuditDemand{Target: a, From: from}}
		ch.Sign(p.signer())
		out.Frame = &frame.Evidence{Item: ch}
	default:
		stolen := pick(w, l.frames...)
		b := stolen.encoded
		if segment := segmentIn(stolen.frame); segment != nil && w.chance(0.5) {
			p.accuseWith(segment, to)
			return
		}
		if w.chance(0.6) {
			b = p.forge(stolen.from, stolen.to, b)
		}
		out.Frame = stolen.frame
		p.transmit(out, b)
		return
	}
	b, _ := frame.Encode(p.checker, out.Frame)
	p.transmit(out, b)
}

func segmentIn(f frame.Frame) *evidence.Segment {
	switch f := f.(type) {
	case *frame.Segment:
		return f.Segment
	case *frame.Evidence:
		if answer, ok := f.Item.(*evidence.Answer); ok {
			return answer.Segment
		}
	}
	return nil
}

// accuseWith alters one of the last entries of a genuine segment, and offers that as a proof.
func (p *process) accuseWith(genuine *evidence.Segment, to *member) {
	w, doctored := p.w, *genuine
	doctored.Entries = slices.Clone(genuine.Entries)
	if n := len(doctored.Entries); n > 0 {
		entry := &doctored.Entries[n-1-w.rand.IntN(min(n, 4))]
		*entry = slices.Clone(*entry)
		alter(w.rand, entry)
	}
	if w.chance(0.5) {
		doctored.Full = nil
	}
	out := frame.Outgoing{To: transport.Peer{Member: to.ID}, Frame: &frame.Evidence{Item: &doctored}}
	b, _ := frame.Encode(p.checker, out.Frame)
	p.transmit(out, b)
}
