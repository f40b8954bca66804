package hostiletest

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"sync"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// receipt returns a genuine receipt of the victim's, for a write of the largest value.
func (s *siege) receipt() (key, value []byte, revision uint64, receipt *evidence.Receipt) {
	c := s.Client("c2")
	shards := s.shards(false)
	key = s.key(shards[slices.IndexFunc(shards, func(shard charter.Shard) bool { return s.Charter.Seats(shard)[0] == s.victim.ID })])
	for value = s.noise(replica.MaxValue); receipt == nil || receipt.Authenticator.Stream.Server != s.victim.ID; {
		r, err := c.Put(labtest.Context(s), key, value)
		s.Must(err)
		item, err := evidence.Decode(s.Charter.Union(), r.Receipt())
		s.Must(err)
		revision, receipt = r.Index, item.(*evidence.Receipt)
	}
	return key, value, revision, receipt
}

// frames returns well-formed frames of all sorts, with fresh and often absurd contents.
func (a *attacker) frames(genuine *evidence.Receipt) []frame.Frame {
	c := a.Charter
	shard, server := charter.Shard(a.IntN(c.Shards())), c.Servers()[a.IntN(len(c.Servers()))]
	stream := chain.StreamOf(server, shard, a.stream())
	if a.IntN(2) == 0 {
		stream = genuine.Authenticator.Stream
	}
	position := 1 + a.Uint64N(1<<a.IntN(40))
	own := a.Authenticate(chain.StreamOf(a.Member, shard, a.stream()), position, wire.Hash{}, wire.Hash{})
	audit := &evidence.Challenge{Accused: a.victim.ID, Shard: genuine.Authenticator.Stream.Shard,
		Audit: &evidence.AuditDemand{Target: genuine.Authenticator, From: a.Uint64N(genuine.Authenticator.Position)}}
	read := replica.Request{Op: replica.Get, Client: c.Named("c1").ID, Key: a.key(shard), Nonce: a.Uint64()}
	send := &evidence.Challenge{Accused: server, Shard: shard, Send: &evidence.SendDemand{
		Entry: (&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{read}}).Append(nil), Values: [][]byte{nil}}}
	audit.Sign(a.Signer)
	send.Sign(a.Signer)
	write := replica.Request{Op: replica.Delete, Client: a.Member, Key: read.Key, Session: a.Uint64N(1 << 62), Seq: position, Done: position}
	replica.SignWrites(a.Signer, []*replica.Request{&write})
	loss := evidence.NewLoss(a.Signer, own.Stream, position)
	certificates := []evidence.Certificate{
		evidence.NewCertificate(a.Signer, stream, chain.Head{Position: position}, true),
		evidence.NewCertificate(a.Signer, genuine.Authenticator.Stream, chain.Head{Position: position}, false),
	}
	summary := frame.Summary{Servers: []frame.Standing{{Server: server, Exposed: true, Suspected: true, Losses: a.Uint32()}}}
	move := charter.Move{Shard: shard, From: c.Roster(shard), Seat: a.IntN(charter.Seats), To: server}
	move.Signatures = [2]keys.Signature{a.Sign(keys.ForConsent, move.Digest()), a.Sign(keys.ForMoved, move.Digest())}
	return []frame.Frame{
		&frame.Requests{Calls: []frame.Call{{Request: read}}},
		&frame.Requests{Calls: []frame.Call{{Request: write}}},
		&frame.Parcel{Seal: own.Parcel(), Items: []frame.Item{{}}, Feeds: []frame.Feed{{Shard: shard, Number: own.Stream.Number, Run: a.noise(a.IntN(200))}}},
		&frame.Ping{Incarnation: a.incarnation(), Hears: true},
		&frame.StatusAsk{},
		&frame.Status{Summary: summary},
		&frame.Report{Streams: []frame.Sighting{{Stream: stream, Positions: []uint64{position}}}},
		&frame.Verdicts{Verdicts: []frame.Verdict{frame.Differs}},
		&frame.Receipts{Receipts: []evidence.Receipt{*genuine}},
		&frame.Receipts{Receipts: []evidence.Receipt{{Authenticator: own}}},
		&frame.Evidence{Item: audit},
		&frame.Evidence{Item: send},
		&frame.Evidence{Item: loss},
		&frame.Evidence{Item: genuine},
		&frame.Evidence{Item: &evidence.Answer{Challenge: send.ID(), Loss: loss}},
		&frame.Evidence{Item: &evidence.Fork{A: evidence.TrailOf(genuine.Authenticator), B: evidence.TrailOf(own)}},
		&frame.Evidence{Item: &evidence.Answer{Challenge: audit.ID(), Loss: loss}},
		&summary,
		&frame.Want{Summary: summary},
		&frame.Certificates{Certificates: certificates},
		&frame.Tip{Why: frame.Why(a.IntN(3)), Authenticator: own},
		&frame.Tip{Why: frame.Why(a.IntN(3)), Authenticator: genuine.Authenticator},
		&frame.HeadAsk{Server: server, Shard: shard},
		&frame.SnapshotAsk{Shard: shard, Want: a.noise(a.IntN(80))},
		&frame.SnapshotPart{Shard: shard, Part: a.noise(a.IntN(80))},
		&frame.ValueAsk{Shard: shard, Key: read.Key, Revision: position},
		&frame.Value{Value: a.noise(100)},
		&frame.Busy{Batch: position},
		&frame.Relay{Call: frame.Call{Request: read}},
		&frame.Relay{Call: frame.Call{Request: write}},
		&frame.Relayed{Receipt: *genuine},
		&frame.Relayed{Receipt: evidence.Receipt{Authenticator: own}},
		&frame.FeedAsk{Stream: stream, From: position},
		&frame.FeedAsk{Stream: genuine.Authenticator.Stream, From: position},
		&frame.SegmentAsk{Stream: stream, Need: position},
		&frame.SegmentAsk{Stream: genuine.Authenticator.Stream, Need: position, HaveStream: a.stream(), Have: position / 2, AnyCertificate: true},
		&frame.Segment{Segment: &evidence.Segment{End: own}, Certificate: &certificates[0], Openings: []frame.Opening{{Handover: position, Stream: a.stream()}}},
		&frame.Reminder{Authenticator: own},
		&frame.Reminder{Authenticator: genuine.Authenticator},
		&frame.CharterAsk{Version: a.Uint64N(2), Moves: []frame.MoveCount{{Shard: shard, Count: a.Uint32()}}, Mutual: true},
		&frame.News{Amendments: [][]byte{a.noise(a.IntN(80))}},
		&frame.News{Moves: []charter.Move{move}},
		&frame.Consent{Move: move},
		&frame.Invite{Shard: shard, Roster: move.From.Number, Seat: move.Seat, Leads: true, Index: position * replica.RootEvery, Root: wire.Hash(a.noise(32))},
		&frame.Progress{Shard: shard, Ready: true},
	}
}

// flood sends frames of every sort, both whole and damaged, and noise under every type.
func flood(t *testing.T, rounds int) {
	s := newSiege(t)
	_, _, _, genuine := s.receipt()
	for _, name := range []string{"c1", "s1"} {
		a := s.as(name, nil)
		for round := range rounds {
			for _, f := range a.frames(genuine) {
				b := a.encode(f)
				a.sendBytes(b)
				if _, ask := f.(*frame.StatusAsk); !ask {
					b = slices.Clone(b)
					b[1+a.IntN(len(b)-1)] ^= 1 << a.IntN(8)
					a.sendBytes(b)
					a.sendBytes(b[:a.IntN(len(b))])
				}
			}
			a.sendBytes(append([]byte{byte(round % 64), 0}, a.noise(1+a.IntN(1<<a.IntN(16)))...))
		}
		a.barrier()
		s.withstood("every sort of frame from " + name)
	}
}

func TestFloods(t *testing.T) { flood(t, 300) }

func TestLongFloods(t *testing.T) {
	labtest.Long(t)
	flood(t, 3000)
}

// A few bytes can ask for a megabyte, and their sender need not read the answers.
func TestLongAskingForMuchAndReadingNothing(t *testing.T) {
	labtest.Long(t)
	s := newSiege(t)
	key, value, revision, genuine := s.receipt()
	a := s.as("c1", nil)
	reads := new(frame.Requests)
	for range frame.MaxCalls {
		reads.Calls = append(reads.Calls, frame.Call{Request: replica.Request{Op: replica.Get, Client: a.Member, Key: key, Nonce: s.Uint64()}})
	}
	ask := &frame.ValueAsk{Shard: genuine.Authenticator.Stream.Shard, Key: key, Revision: revision, Digest: wire.Sum(value)}
	for f, times := range map[frame.Frame]int{reads: 1, ask: 2048} {
		b := a.encode(f)
		c := s.dialAs("c1")
		_, err := c.Write(bytes.Repeat(append(binary.AppendUvarint(nil, uint64(len(b))), b...), times))
		s.Must(err)
		_, err = io.CopyN(io.Discard, c, replica.MaxValue) // so the answers have begun
		s.Must(err)
	}
	a.barrier()
	s.withstood("asking for 6 GiB")
}

// One client makes all the connections that its key may. On each it asks for much, begins a frame, and reads nothing. A thousand
// strangers stop in mid-handshake meanwhile. The figure that this test logs is that of the threat model.
func TestLongManyConnectionsThatReadNothing(t *testing.T) {
	labtest.Long(t)
	const limit, conns, strangers, begun = 512, 256, 1000, 256 << 10
	s := newSiegeOf(t, 4, limit)
	key, value, revision, genuine := s.receipt()
	ask, _ := frame.Encode(s.checker, &frame.ValueAsk{Shard: genuine.Authenticator.Stream.Shard, Key: key, Revision: revision, Digest: wire.Sum(value)})
	flood := bytes.Repeat(append(binary.AppendUvarint(nil, uint64(len(ask))), ask...), 16)
	flood = append(binary.AppendUvarint(flood, begun), make([]byte, begun-1)...)
	var writers sync.WaitGroup
	for range conns {
		c := s.dialAs("c1")
		writers.Go(func() { _, _ = c.Write(flood) }) // the victim may hang up
	}
	hello := append([]byte{22, 3, 1, 0x40, 0, 1, 0, 0xff, 0xff}, make([]byte, 16<<10-4)...) // the first quarter of one
	for range strangers {
		_, _ = s.dial().Write(hello)
	}
	writers.Wait()
	_, err := s.Client("c2").Put(labtest.Context(s), key, []byte("another firm's"))
	s.Must(err)
	s.expectPeaksUnder(limit, "amid those connections", "s2")
}
