package frame

import (
	"bytes"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// sealedAcks returns copies of the follower's acknowledgement at several positions, under one seal.
func (s *scene) sealedAcks(first uint64, n int) (items []Item) {
	genuine := s.result()
	stream, seal := genuine.Ack.Authenticator.Stream, new(chain.Parcel)
	for i := range uint64(n) {
		seal.Points = append(seal.Points, chain.Point{Number: stream.Number, Position: first + i, Digest: wire.Sum(genuine.Ack.Entry)})
	}
	s.Signer(stream.Server).Seal(stream.Incarnation, []*chain.Parcel{seal})
	for i := range n {
		item := genuine
		item.Ack = &evidence.Ack{Authenticator: seal.Authenticator(i), Entry: genuine.Ack.Entry}
		items = append(items, item)
	}
	return items
}

// parcelOfAcks returns results whose acknowledgements take every form.
func (s *scene) parcelOfAcks() *Parcel {
	a, b := s.sealedAcks(10, 2), s.sealedAcks(20, 1)
	return s.parcel(nil, a[0], a[0], s.item(s.reply, value), a[0], b[0], a[1], a[0])
}

func (s *scene) expectReceiptsToArrive(t *testing.T, sent *Parcel) {
	t.Helper()
	f, err := s.carry(sent)
	if err != nil {
		t.Fatal(err)
	}
	for i := range sent.Items {
		got := f.(*Parcel).Receipt(i)
		if !bytes.Equal(got.Append(nil), sent.Receipt(i).Append(nil)) {
			t.Fatalf("receipt %d changes on its way", i)
		}
		if _, err := got.Check(s.Checker); got.Ack != nil && err != nil {
			t.Fatalf("receipt %d: %v", i, err)
		}
	}
}

func TestAcknowledgementsArriveInEveryForm(t *testing.T) {
	s := newScene(t)
	s.expectReceiptsToArrive(t, s.parcelOfAcks())
	for _, between := range []int{sharedSeals - 1, sharedSeals, sharedSeals + 1} {
		shared := s.sealedAcks(10, 2)
		items := []Item{shared[0]}
		for i := range between {
			items = append(items, s.sealedAcks(uint64(100+i), 1)...)
		}
		s.expectReceiptsToArrive(t, s.parcel(nil, append(items, shared[1])...))
	}
}

func TestASharedAcknowledgementOrSealIsSentOnce(t *testing.T) {
	s := newScene(t)
	items := s.sealedAcks(10, 2)
	b, _ := Encode(s.Checker, s.parcel(nil, items[0], items[0], items[1], items[1]))
	if seals, entries := bytes.Count(b, items[0].Ack.Authenticator.Signature[:]), bytes.Count(b, replica.AppendShortAck(nil, items[0].Ack.Entry)); seals != 1 || entries != 2 {
		t.Errorf("one seal is sent %d times, and two acknowledgements %d times", seals, entries)
	}
}

func TestASiblingThatAcknowledgementsShareIsSentOnce(t *testing.T) {
	s := newScene(t)
	items := s.sealedAcks(10, 8)
	p := s.parcel(nil, items[:4]...)
	s.expectReceiptsToArrive(t, p)
	b, _ := Encode(s.Checker, p)
	if top := items[0].Ack.Authenticator.Path.Siblings[2]; bytes.Count(b, top[:]) != 1 {
		t.Errorf("it is sent %d times", bytes.Count(b, top[:]))
	}
}

// Each false result follows a true one, whose check it must not inherit.
func TestAnAcknowledgementCountsOnlyForItsOwnReply(t *testing.T) {
	s := newScene(t)
	genuine := s.result()
	for name, spoil := range map[string]func(*Item){
		"another reply": func(item *Item) {
			reply, _ := replica.ParseReply(item.Entry)
			reply.Index++
			item.Entry = reply.Append(nil)
		},
		"another path": func(item *Item) { item.Path = chain.Path{Siblings: []wire.Hash{{1}}} },
		"a false signature": func(item *Item) {
			item.Ack = new(*item.Ack)
			item.Ack.Authenticator.Position++
		},
		"the leader's own signature": func(item *Item) {
			item.Ack = &evidence.Ack{Entry: item.Ack.Entry}
			item.Ack.Authenticator = s.Signer(s.leader).Authenticate(s.loss().Stream, 9, wire.Hash{}, wire.Sum(item.Ack.Entry))
		},
	} {
		spoilt := genuine
		spoil(&spoilt)
		f, err := s.carry(s.parcel(nil, genuine, spoilt, genuine))
		if err != nil {
			t.Fatalf("%s spoils the parcel: %v", name, err)
		}
		if items := f.(*Parcel).Items; items[0].Ack == nil || items[1].Ack != nil || items[2].Ack == nil || Sound(f) {
			t.Errorf("with %s, the items arrive as %+v", name, items)
		}
	}
	p := s.parcel(nil, genuine, genuine)
	p.Seal = &chain.Parcel{Points: p.Seal.Points}
	p.Seal.Points[1].Number++
	s.Signer(s.leader).Seal(s.loss().Stream.Incarnation, []*chain.Parcel{p.Seal})
	if f, err := s.carry(p); err != nil || f.(*Parcel).Items[1].Ack != nil {
		t.Errorf("an acknowledgement counts in another of the leader's streams (%v)", err)
	}
}

func TestAClientRelaysOnlyItsOwnCalls(t *testing.T) {
	s := newScene(t)
	b, _ := Encode(s.Checker, &Relay{Call: Call{Request: s.get}})
	if _, err := Decode(s.Checker, s.client, s.follower, b); err != nil {
		t.Error(err)
	}
	if _, err := Decode(s.Checker, s.Client(1), s.follower, b); err == nil {
		t.Error("a client can read in another's name")
	}
}

// Signatures keep FuzzDecode from most of the coder, so this goes round them.
func FuzzAckCoder(f *testing.F) {
	encode := func(items []Item) (b []byte) {
		var c ackCoder
		for i := range items {
			b = c.append(b, &items[i])
		}
		return b
	}
	f.Add(encode(newScene(f).parcelOfAcks().Items))
	f.Add([]byte{sameAck, 0})
	f.Add([]byte{newAck + 1})
	f.Fuzz(func(t *testing.T, b []byte) {
		var c ackCoder
		var items []Item
		r := wire.NewReader(b)
		for len(r.Rest()) > 0 && r.Err() == nil {
			items = append(items, Item{})
			c.read(r, &items[len(items)-1], chain.Stream{})
		}
		if r.Done() == nil && !bytes.Equal(encode(items), b) {
			t.Fatal("acknowledgements have two encodings")
		}
	})
}

// Whatever a rogue leader does to the bytes after its replies, an acknowledgement that decoding lets
// through completes a receipt that the verifier accepts.
func TestNoDamagedAcknowledgementCompletesAReceipt(t *testing.T) {
	s := newScene(t)
	sound, _ := Encode(s.Checker, s.parcelOfAcks())
	for i := range sound {
		for _, b := range []byte{sound[i] + 1, sound[i] - 1, sameAck, newAck + 1} {
			damaged := bytes.Clone(sound)
			damaged[i] = b
			f, _ := s.decode(damaged)
			p, _ := f.(*Parcel)
			for k := 0; p != nil && k < len(p.Items); k++ {
				if p.Items[k].Ack == nil {
					continue
				}
				if _, err := p.Receipt(k).Check(s.Checker); err != nil {
					t.Fatalf("with byte %d as %d, receipt %d is let through: %v", i, b, k, err)
				}
			}
		}
	}
}
