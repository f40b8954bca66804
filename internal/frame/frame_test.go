package frame

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

var union = replicatest.NewUnion("test", 4)

// A scene is a shard whose leader has replicated one write and answered one read.
type scene struct {
	*replicatest.Shard
	leader, follower, client charter.ID
	put, get                 replica.Request
	append, reply            uint64 // positions in the leader's log
}

var value = []byte("a value")

func newScene(t testing.TB) *scene {
	h := union.Elected(t, 0)
	s := &scene{Shard: h, leader: h.Servers[0].Member, follower: h.Servers[1].Member, client: h.Client(0)}
	s.put, s.get = h.Put(h.Key(0, 0), string(value)), h.Get(h.Key(0, 0))
	h.Servers[0].Serve(s.put)
	s.append = h.Flight[slices.IndexFunc(h.Flight, func(e replicatest.Envelope) bool { return e.Message.Seat == 1 })].Position
	h.Settle()
	h.Servers[0].Serve(s.get)
	h.Settle()
	s.reply = h.Replies[len(h.Replies)-1].Position
	return s
}

func (s *scene) item(position uint64, values ...[]byte) Item {
	item := Item{Entry: s.Servers[0].Entries[position-1].Bytes, Values: values}
	item.Message, _ = replica.ParseMessage(item.Entry)
	return item
}

// parcel seals the items as the leader, along with another receiver's parcel.
func (s *scene) parcel(feeds []Feed, items ...Item) *Parcel {
	seal := &chain.Parcel{Server: s.leader}
	for i, item := range items {
		seal.Points = append(seal.Points, chain.Point{Number: 1, Position: uint64(100 + i), Prev: wire.Hash{1}, Digest: wire.Sum(item.Entry)})
	}
	if len(items) > 0 {
		s.Signer(s.leader).Seal(s.Servers[0].Stream().Incarnation, []*chain.Parcel{seal, {Points: []chain.Point{{Position: 1}}}})
	}
	return &Parcel{Feeds: feeds, Seal: seal, Items: items}
}

func (s *scene) challenge() *evidence.Challenge {
	l := s.Servers[0]
	ch := &evidence.Challenge{Accused: s.leader, Audit: &evidence.AuditDemand{Target: l.Authenticator(s.reply)}}
	ch.Sign(s.Signer(s.client))
	return ch
}

func (s *scene) loss() *evidence.Loss {
	return evidence.NewLoss(s.Signer(s.leader), s.Servers[0].Authenticator(1).Stream, 0)
}

// result returns the leader's reply, with the acknowledgement that completes its receipt.
func (s *scene) result() Item {
	item, receipt := s.item(s.reply, value), s.Servers[0].Receipt(s.reply)
	item.Ack, item.Path = receipt.Ack, receipt.Path
	return item
}

// grant returns a join grant that comes with an authenticator of the third replica's.
func (s *scene) grant(third chain.Authenticator) Item {
	m := &replica.Message{Type: replica.JoinGrant, Seat: 1, Third: third.Stream.ID()}
	return Item{Entry: m.Append(nil), Message: m, Third: &third}
}

func (s *scene) certificate(by charter.ID, release bool) evidence.Certificate {
	a := s.Servers[0].Authenticator(2)
	return evidence.NewCertificate(s.Signer(by), a.Stream, a.Head(), release)
}

// frames returns a frame of every kind for the follower. All but Requests are from the leader.
func (s *scene) frames() []Frame {
	l, feeds := s.Servers[0], []Feed{{Shard: 0, Number: 1, Run: []byte("run")}, {Shard: 3, Number: 300, Run: []byte("another")}}
	a, ch := l.Authenticator(s.reply), s.challenge()
	summary := Summary{Servers: []Standing{{Server: 1, Exposed: true}, {Server: 4, Suspected: true, Losses: 300}}}
	nextShard, nextServer := a.Stream, a.Stream
	nextShard.Shard, nextServer.Server = 3, 5
	return []Frame{
		&Requests{Calls: []Call{{Request: s.put, Value: value}, {Request: s.get, Value: []byte{}}}},
		s.parcel(feeds, s.item(s.append, value), Item{}, s.item(s.reply, value)),
		s.parcel(feeds),
		s.parcel(nil, s.result(), s.item(s.reply, value), s.grant(s.Servers[2].Authenticator(2))),
		s.parcelOfAcks(),
		s.parcel(nil, Item{}),
		&Ping{Incarnation: l.Stream().Incarnation, Hears: true},
		&Ping{Behind: true},
		&Busy{Batch: 300},
		&StatusAsk{Round: 300},
		&Status{Round: 1, Leads: 2, Waiting: 3, LogBytes: 4, AuditLag: time.Second, CPU: time.Hour, Sent: transport.Tally{Data: 5, Commitment: 6, Audit: 7, Ping: 8}, Summary: summary},
		&Status{Stalls: []Stall{{Shard: 2, For: 70, Cause: NotJoined, Damaged: true, Waived: true, OldBranch: 3}}, Served: 9, Charter: wire.Hash{12}, DiskFree: 10, DiskSize: 11, Waits: []Wait{{Shard: 3, For: 5, Lost: true}}, Moves: []Wait{{Shard: 1, For: 4}}, Summary: summary},
		&Status{Empty: []EmptyLog{{Shard: 2, Founder: true}}, Summary: summary},
		&Report{Salt: 1 << 63, Streams: []Sighting{
			{Stream: a.Stream, Positions: []uint64{1, 2, 1000}, Digest: [8]byte{1}},
			{Stream: nextShard, Positions: []uint64{chain.MaxPosition - 1}},
			{Stream: nextServer, Positions: []uint64{7}},
		}},
		&Verdicts{Salt: 9, Verdicts: []Verdict{Confirmed, Found, Gone, Ahead, Differs, Later, Exposed}, Rosters: []charter.Lineage{{Number: 1 << 32, Past: 5}}, Spans: []Span{{1, 7, 0}, {9, chain.MaxPosition, 3}}, Version: 2},
		&Receipts{Receipts: []evidence.Receipt{*l.Receipt(s.reply)}},
		&Evidence{Item: l.Branch(s.reply, []byte("a lie")).Segment(2, s.reply+1)},
		&Evidence{Item: ch},
		&Evidence{Item: s.loss()},
		&summary,
		&Want{summary},
		&Tip{Why: ToRelease, Authenticator: a},
		&HeadAsk{Server: 5, Shard: 3},
		&FeedAsk{Stream: a.Stream, From: 7},
		&BackfillAsk{FeedAsk: FeedAsk{Stream: a.Stream, From: 7}, Start: true},
		&Backfill{From: 7, Run: []byte{6, 1}, Salt: 3, End: a, Start: [][]byte{{1}, {2}}, Before: chain.Head{Position: 2, Hash: wire.Hash{4}}},
		&FeedAsk{Stream: a.Stream, From: 7, Inline: true},
		&SegmentAsk{Stream: a.Stream, Need: 300},
		&SegmentAsk{Stream: a.Stream, Need: 300, HaveStream: a.Stream.ID(), Have: 7, Reach: 1536, AnyCertificate: true},
		&Segment{Segment: l.Full(2, s.reply), After: 5},
		&Segment{Segment: l.Full(2, s.reply), Certificate: new(s.certificate(s.follower, false)), Openings: []Opening{{Handover: 7, Stream: a.Stream.ID()}}},
		&Reminder{Roster: 1 << 32, Authenticator: a},
		&Certificates{Certificates: []evidence.Certificate{s.certificate(s.follower, false), s.certificate(s.follower, true)}},
		&Relay{Call: Call{Request: s.put, Value: value}},
		&Relayed{Receipt: *l.Receipt(s.reply), Values: [][]byte{value}},
		&SnapshotAsk{Shard: 3, Want: []byte("want")},
		&SnapshotPart{Shard: 3, Part: []byte("part")},
		&ApprovalAsk{Move: charter.Move{Shard: 3, From: charter.Roster{Number: 2, Seats: [charter.Seats]charter.ID{1, 2, 3}}, To: 4}},
		&CharterAsk{Version: 2, Mutual: true, Moves: []MoveCount{{Shard: 3, Count: 1}}},
		&News{Amendments: [][]byte{{1}}, Moves: []charter.Move{{Shard: 3, To: 4}}},
		&Invite{Shard: 3, Roster: 1, Seat: 2, Leads: true, Index: 128},
		&MoveAsk{Shard: 3, Move: wire.Hash{1}, Token: 9, Process: Process{chain.Incarnation{2}, a.Stream.ID()}},
		&MoveAnswer{Shard: 3, Token: 9, Stream: 2, HandedOver: 4},
		&Progress{Shard: 3, Ready: true},
		&Progress{Shard: 3, Unseconded: true},
		&Consent{Move: charter.Move{Shard: 3, To: 4}},
		&Consent{Move: charter.Move{Shard: 3, To: 4, Mark: wire.Hash{1}, Cut: a.Place()}, Cut: &a},
		&TrailAsk{Stream: a.Stream, Before: 7},
		&Trail{Ask: TrailAsk{Stream: a.Stream}, Awaited: []charter.ID{a.Stream.Server}, Part: evidence.TrailOf(a)},
		&StridesAsk{Shard: 3, From: 512, To: 128},
		&Strides{Shard: 3, From: 512, Strides: [][]byte{{1, 2}}},
		&Strides{Shard: 3, From: 512, Attestations: []Attestation{*Attest(s.Signer(s.follower), 3, 2, replica.Point{Index: 512})}},
		&AttestationAsk{Shard: 3},
		Attest(s.Signer(s.leader), 3, 2, replica.Point{Index: 256, Hash: wire.Hash{1}}, chain.Incarnation{1}),
		&PointAsk{ID: 7, Shard: 3, Point: replica.ShortPoint{Index: 300, Print: replica.Print{1}}, Detour: true},
		&PointStatement{PointAnswer: PointAnswer{ID: 7, Finding: Passes}, Holder: 2},
		&PrintsAsk{Shard: 3, From: 256, To: 128},
		&Prints{Shard: 3, Rows: [][]byte{make([]byte, replica.PrintRowSize)}},
		&PointAnswer{ID: 7, Finding: Misses},
		&RosterAsk{Asker: chain.Incarnation{1}, Rosters: []RosterNumber{{Shard: 3, Number: 2, InDoubt: true, Doubted: []chain.Authenticator{a}}}},
		&RosterAsk{Rosters: []RosterNumber{{Shard: 3, Joined: chain.StreamID{Number: 4, Incarnation: chain.Incarnation{2}}}}},
		&RosterAnswer{Asker: chain.Incarnation{1}, Settled: 5, Rosters: []RosterNumber{{Shard: 3, Number: 2, HasMore: true, InAdvance: []charter.ID{2}, Noted: []Process{{Asker: chain.Incarnation{2}}}}}},
		&HoldingAsk{Shard: 3, Roster: 2, Nonce: 7, Newest: replica.Link{Revision: 300, Hash: wire.Hash{1}}, LastWrite: replica.ShortPoint{Index: 302, Print: replica.Print{3}}},
		&HoldingAsk{Shard: 3, Confirmable: replica.Link{Revision: 299, Hash: wire.Hash{2}}},
		&Holding{Shard: 3, HasConfirmable: true},
		&Holding{Shard: 3, Awaited: true},
		&Holding{Shard: 3, Nonce: 7, Copy: CopySound, HasNewest: true, HasLastWrite: true, Lacks: replica.Link{Revision: 9, Hash: wire.Hash{2}}, LacksAbove: 4, Wants: true},
		&VersionsAsk{ID: 9, Shard: 3, From: replica.Link{Revision: 300, Hash: wire.Hash{1}}, Along: replica.AlongShard, Above: 7, Limit: MaxVersions, Replaced: true},
		&PageAsk{ID: 9, Shard: 3, Ask: export.Ask{Part: export.Changes, Links: []replica.Link{{Revision: 300, Hash: wire.Hash{1}}}, Above: 7, Values: true, Prefix: []byte("k")}},
		&Page{ID: 9, Page: value},
		&DiscardedAsk{ID: 9, Shard: 3, Skip: 300},
		&Versions{ID: 9, Shard: 3, Versions: [][]byte{value}, ByHash: map[wire.Hash][]byte{wire.Sum(value): value}},
		&ValueAsk{Key: []byte("k"), Shard: 3, Revision: 300, Digest: wire.Sum(value)},
		&Value{Value: value, Digest: wire.Sum(value)},
	}
}

func (s *scene) decode(b []byte) (Frame, error) {
	if len(b) > 0 && kind(b[0]) == kindRequests {
		return Decode(s.Checker, s.client, s.follower, b)
	}
	return Decode(s.Checker, s.leader, s.follower, b)
}

func (s *scene) carry(f Frame) (Frame, error) {
	b, _ := Encode(s.Checker, f)
	return s.decode(b)
}

func TestRoundTrips(t *testing.T) {
	s, seen := newScene(t), map[kind]bool{}
	for _, f := range s.frames() {
		seen[f.kind()] = true
		b, tally := Encode(s.Checker, f)
		got, err := s.decode(b)
		if err != nil {
			t.Fatalf("%T: %v", f, err)
		}
		if again, same := Encode(s.Checker, got); !bytes.Equal(again, b) || same != tally {
			t.Errorf("%T changes on its way", f)
		}
		switch f.(type) {
		case *Parcel, *Evidence, *Segment, *Receipts, *Relayed: // decoding adds to these, or makes an empty path nil
		default:
			if !reflect.DeepEqual(got, f) {
				t.Errorf("%+v arrives as %+v", f, got)
			}
		}
		checkTally(t, f, b, tally)
		for n := range b {
			if _, err := s.decode(b[:n]); err == nil {
				t.Errorf("%T decodes from %d of its %d bytes", f, n, len(b))
			}
		}
		if _, err := s.decode(append(b, 0)); err == nil {
			t.Errorf("%T decodes with a byte more", f)
		}
	}
	if len(seen) != len(kinds) {
		t.Errorf("only %d of %d kinds are tested", len(seen), len(kinds))
	}
}

func checkTally(t *testing.T, f Frame, b []byte, tally transport.Tally) {
	// The sum alone would also hold if one class had wrapped round.
	if n := uint64(len(b)); tally.Total() != n || max(tally.Data, tally.Commitment, tally.Audit, tally.Ping) > n {
		t.Errorf("the %d bytes of a %T count as %+v", n, f, tally)
	}
}

// What each part adds to a frame is counted in that part's class and in no other.
func TestClasses(t *testing.T) {
	s := newScene(t)
	count := func(f Frame) transport.Tally { _, tally := Encode(s.Checker, f); return tally }
	item, signature := s.item(s.append, value), uint64(len(s.put.Signature))
	plain := count(s.parcel(nil, item))
	want := transport.Tally{
		Data:       uint64(1+len(wire.AppendBytes(nil, item.Entry))+2+len(value)) - signature,
		Commitment: 17 + 35 + 34 + 64 + signature, // incarnation and count, point, path, the seal's signature, the client's
		Audit:      1,                             // an empty list of feeds
	}
	if plain != want {
		t.Errorf("a message counts as %+v, want %+v", plain, want)
	}
	if want.Audit += 103; count(s.parcel([]Feed{{Number: 1, Run: make([]byte, 100)}}, item)) != want {
		t.Error("a feed is not all audit")
	}
	if want.Audit = 1 + 68; count(s.parcel(nil, item, Item{})) != want {
		t.Error("a mark is not all audit")
	}
	for _, f := range s.frames() {
		tally, class := count(f), kinds[f.kind()].class
		if p, ok := f.(*Parcel); ok && !p.CarriesEntry() {
			class = audit
		}
		if _, ok := f.(*Requests); ok && tally.Commitment != signature {
			t.Errorf("requests count as %+v", tally)
		}
		if class == audit && tally.Audit != tally.Total() || class == ping && tally.Ping != tally.Total() {
			t.Errorf("a %T counts as %+v", f, tally)
		}
	}
}

// Whoever handles a frame believes it, so decoding must refuse all of these.
func TestRefusals(t *testing.T) {
	s := newScene(t)
	l := s.Servers[0]
	unsigned := l.Authenticator(3)
	unsigned.Signature[0]++
	forged, others, elsewhere := s.put, s.get, s.get
	forged.Seq++
	others.Client++
	for shard := range charter.Shard(4) {
		if _, holds := s.Charter().SeatOf(shard, s.follower); !holds {
			elsewhere.Key = union.New(t, shard).Key(0, 0)
		}
	}
	tampered, stolen := s.parcel(nil, s.item(s.reply, value)), s.parcel(nil, s.item(s.reply, value))
	tampered.Items[0].Entry = s.item(s.append).Entry
	s.Signer(s.Servers[2].Member).Seal(l.Stream().Incarnation, []*chain.Parcel{stolen.Seal})
	reversed, disowned := s.challenge(), s.loss()
	reversed.Audit.From = 1000
	reversed.Sign(s.Signer(s.client))
	promoted, alone, astray := s.certificate(s.follower, false), *l.Receipt(s.reply), *l.Receipt(s.reply)
	promoted.Release, alone.Ack, astray.Path = true, nil, chain.Path{Siblings: []wire.Hash{{1}}}
	disowned.Kept++
	sighting := func(stream chain.Stream, positions ...uint64) Frame {
		return &Report{Streams: []Sighting{{Stream: stream, Positions: positions}}}
	}

	for name, f := range map[string]Frame{
		"a wrong value":                      &Requests{Calls: []Call{{Request: s.put, Value: bytes.ToUpper(value)}}},
		"a forged write":                     &Requests{Calls: []Call{{Request: forged, Value: value}}},
		"a read in another's name":           &Requests{Calls: []Call{{Request: others}}},
		"a shard held elsewhere":             &Requests{Calls: []Call{{Request: elsewhere}}},
		"an entry that was not sealed":       tampered,
		"another server's seal":              stolen,
		"a feed for no shard":                s.parcel([]Feed{{Shard: 4, Number: 1}}),
		"a fork whose sides agree":           &Evidence{Item: &evidence.Fork{A: evidence.TrailOf(l.Authenticator(2)), B: evidence.TrailOf(l.Authenticator(2))}},
		"an invalid challenge":               &Evidence{Item: reversed},
		"an unsigned loss":                   &Evidence{Item: disowned},
		"a server's own certificate":         &Certificates{Certificates: []evidence.Certificate{s.certificate(s.leader, false)}},
		"a certificate made a release":       &Certificates{Certificates: []evidence.Certificate{promoted}},
		"a segment with a false certificate": &Segment{Segment: l.Full(2, s.reply), Certificate: &promoted},
		"an unsigned reminder":               &Reminder{Authenticator: unsigned},
		"a grant with an unsigned entry":     s.parcel(nil, s.grant(unsigned)),
		"a relay of a forged write":          &Relay{Call: Call{Request: forged, Value: value}},
		"a relayed reply with one signature": &Relayed{Receipt: alone},
		"a relayed reply with a wrong path":  &Relayed{Receipt: astray},
		"an unsigned cut":                    &Consent{Cut: &unsigned},
		"an unsigned tip":                    &Tip{Authenticator: unsigned},
		"an unsigned receipt":                &Receipts{Receipts: []evidence.Receipt{{Authenticator: unsigned}}},
		"a summary out of order":             &Summary{Servers: []Standing{{Server: 2}, {Server: 2}}},
		"a question about one shard twice":   &RosterAsk{Rosters: make([]RosterNumber, 2)},
		"a summary of a client":              &Summary{Servers: []Standing{{Server: s.client}}},
		"an unknown verdict":                 &Verdicts{Verdicts: []Verdict{Exposed + 1}},
		"a sighting of nothing":              sighting(unsigned.Stream),
		"a sighting that goes back":          sighting(unsigned.Stream, 5, 4),
		"a sighting beyond any log":          sighting(unsigned.Stream, 5, chain.MaxPosition),
		"a report of too much":               &Report{Streams: slices.Repeat([]Sighting{{Stream: unsigned.Stream, Positions: make([]uint64, MaxPositions)}}, MaxReported/MaxPositions+1)},
		"a value larger than any value":      &Value{Value: make([]byte, replica.MaxValue+1)},
	} {
		if _, err := s.carry(f); err == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}

// A signed entry that is no good cannot be logged, but keeps its authenticator (R7).
func TestBadItemsKeepTheirAuthenticators(t *testing.T) {
	s := newScene(t)
	forged := s.put
	forged.Seq++
	m := *s.item(s.append).Message
	m.Entries = []replica.LogEntry{{Write: forged.Append(nil)}}
	f, err := s.carry(s.parcel(nil,
		s.item(s.append, value), s.item(s.reply, value),
		s.item(s.append), s.item(s.append, []byte("another")), s.item(s.append+1, value), s.item(s.reply), s.item(s.reply, []byte("another")),
		Item{Entry: m.Append(nil), Values: [][]byte{value}}, Item{Entry: []byte{byte(replica.KindMessage)}}, Item{Entry: []byte{byte(replica.KindReply)}}, Item{},
	))
	if err != nil {
		t.Fatal(err)
	}
	p := f.(*Parcel)
	for i, item := range p.Items {
		if a := p.Seal.Authenticator(i); a.Check(s.Checker) != nil || (item.Input != nil) != (i == 0) || item.Whole != (i == 1) {
			t.Errorf("item %d arrives as %+v", i, item)
		}
	}
	a := p.Seal.Authenticator(0)
	if _, err := s.Gate(1).Sender(p.Items[0].Input, a.Path, a.Signature); err != nil {
		t.Errorf("what the receiver would log cannot be shown: %v", err)
	}
}

func FuzzDecode(f *testing.F) {
	s := newScene(f)
	for _, frame := range s.frames() {
		b, _ := Encode(s.Checker, frame)
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		first, err := s.decode(b)
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > uint64(1<<20+1500*len(b)) {
			t.Fatalf("decoding %d bytes allocates %d", len(b), after.TotalAlloc-before.TotalAlloc)
		}
		if err != nil {
			return
		}
		again, tally := Encode(s.Checker, first)
		checkTally(t, first, again, tally)
		switch first.(type) {
		case *Report, *Receipts:
			// A report may name a server needlessly, and a receipt loses an entry that is not its own.
			second, err := s.decode(again)
			if err != nil {
				t.Fatal(err)
			}
			if p, ok := first.(*Report); ok && !reflect.DeepEqual(second, p) {
				t.Fatalf("%+v arrives as %+v", first, second)
			}
			b, _ = Encode(s.Checker, second)
		}
		if !bytes.Equal(again, b) {
			t.Fatalf("a %T has two encodings", first)
		}
	})
}

func TestSightingAloneIsReadAsSuch(t *testing.T) {
	sent := &Report{Streams: []Sighting{{Stream: chain.Stream{Server: 1}, Positions: []uint64{7}, Digest: [8]byte{1}, Alone: true}}}
	r, got := wire.NewReader(sent.append(nil, nil)), new(Report)
	if got.read(r, nil); r.Done() != nil || !reflect.DeepEqual(got, sent) {
		t.Fatalf("it is read as %+v (%v)", got, r.Err())
	}
}

// A call to an idle union causes two or three of these.
func TestFeedThatTravelsAloneHasLittleFraming(t *testing.T) {
	s := newScene(t)
	sent, run := s.parcel([]Feed{{Number: 1, Run: make([]byte, 12)}}), 12
	sent.Salt, sent.Seal.Incarnation = 1, chain.Incarnation{1, 2, 3}
	if b, _ := Encode(s.Checker, sent); len(b)-run > 12 {
		t.Errorf("it has %d bytes of framing", len(b)-run)
	}
	f, err := s.carry(sent)
	if err != nil || !f.(*Parcel).FeedsAreOf(sent.Seal.Incarnation) || f.(*Parcel).FeedsAreOf(chain.Incarnation{1, 3, 3}) {
		t.Errorf("it does not tell its process from another: %v", err)
	}
}
