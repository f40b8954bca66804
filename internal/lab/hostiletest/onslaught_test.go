package hostiletest

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// An onslaught is s1 attacking s2, s3 and every client that calls it. It keeps reports before the two servers while it floods.
type onslaught struct {
	*attacker
	victims  []charter.ID
	streams  []*frame.Segment // blank, in a shard that s1 shares with both
	report   []byte           // on the last of those
	shown    atomic.Int32     // victims that have asked for them all
	flooding atomic.Bool
	callers  sync.Map // the clients' connections, as transport.Peer
}

const firstInvented, manyStreams = 10, 256

func newOnslaught(s *siege) *onslaught {
	o := &onslaught{attacker: &attacker{siege: s, Signer: s.signer("s1")}, victims: []charter.ID{s.victim.ID, s.Charter.Named("s3").ID}}
	shared := s.shards(true)[slices.IndexFunc(s.shards(true), func(id charter.Shard) bool { _, ok := s.Charter.SeatOf(id, o.victims[1]); return ok })]
	for i := range uint64(manyStreams) {
		state, err := trie.Open(nil)
		s.Must(err)
		segment := s.newRun(shared, firstInvented+i, state).segment()
		segment.Full = new(evidence.Full)
		segment.SignFull(o.Signer)
		o.streams = append(o.streams, &frame.Segment{Segment: segment})
	}
	positions := make([]uint64, frame.MaxReported/frame.MaxSightings)
	for i := range positions {
		positions[i] = 100 + uint64(i)
	}
	o.report = o.encode(&frame.Report{Streams: slices.Repeat([]frame.Sighting{{Stream: o.last().Stream, Positions: positions}}, frame.MaxSightings)})
	opened := make(chan struct{})
	var err error
	o.net, err = transport.Open(transport.Config{Charter: s.Charter, Key: o.Key, Receive: func(from transport.Peer, lane transport.Lane, b []byte) {
		if <-opened; slices.Contains(o.victims, from.Member) {
			o.hear(from.Member, b)
		} else if !s.Charter.Member(from.Member).Server && lane == transport.Fast {
			o.callers.Store(from, true)
		}
	}})
	close(opened)
	s.Must(err)
	s.Cleanup(func() { _ = o.net.Close() })
	return o
}

func (o *onslaught) last() *chain.Authenticator { return &o.streams[manyStreams-1].Segment.End }

func (o *onslaught) sendTo(to charter.ID, b []byte) {
	o.net.Send(transport.Peer{Member: to}, transport.Fast, b, transport.Tally{})
}

func (o *onslaught) hear(from charter.ID, b []byte) {
	switch f, _ := frame.Decode(o.checker, from, o.Member, b); f := f.(type) {
	case *frame.SegmentAsk:
		if next := max(f.HaveStream.Number+1, firstInvented) - firstInvented; f.Stream == o.last().Stream && next < manyStreams {
			if o.sendTo(from, o.encode(o.streams[next])); next == manyStreams-1 {
				o.shown.Add(1)
			}
		}
	case *frame.Verdicts:
		if o.flooding.Load() {
			o.sendTo(from, o.report)
		}
	}
}

// showStreams gives both victims' verified logs of s1 as many runs as they can have.
func (o *onslaught) showStreams() {
	o.Eventually("both servers to take in the streams", func() error {
		for _, id := range o.victims {
			o.sendTo(id, o.encode(&frame.Ping{Incarnation: o.last().Stream.Incarnation, Hears: true}))
			o.sendTo(id, o.encode(&frame.Parcel{Seal: o.last().Parcel(), Items: []frame.Item{{}}}))
		}
		if o.shown.Load() < 2 {
			return errors.New("they have not asked for all")
		}
		return nil
	})
}

// writeAmidReports writes, one call at a time, to a shard in which s1 has no seat.
func (o *onslaught) writeAmidReports(c *client.Client, lasts time.Duration) (done int, longest time.Duration) {
	const inFlight = 20
	o.flooding.Store(true)
	defer o.flooding.Store(false)
	for i := range 2 * inFlight {
		o.sendTo(o.victims[i%2], o.report)
	}
	time.Sleep(2 * time.Second)
	key, servedAt := o.key(o.shards(false)[0]), time.Now()
	for end := servedAt.Add(lasts); time.Now().Before(end); longest = max(longest, time.Since(servedAt)) {
		ctx, cancel := context.WithTimeout(o.Context(), 10*time.Second)
		_, err := c.Put(ctx, key, []byte("v"))
		if cancel(); err == nil {
			done, longest, servedAt = done+1, max(longest, time.Since(servedAt)), time.Now()
		}
	}
	return done, longest
}

// To judge a sighting a witness goes through the runs of its verified log. The rogue shows two honest servers 256
// streams in one shard, and then keeps sending them reports.
func TestLongBugReportsOfOneServerStopAShardOfThreeOthers(t *testing.T) {
	labtest.Long(t)
	o := newOnslaught(newSiegeOf(t, 4, 0))
	o.showStreams()
	done, longest := o.writeAmidReports(o.Client("c2"), 65*time.Second)
	if t.Logf("in 65 s of the flood %d writes are done, and the longest takes %v", done, longest); longest > 10*time.Second {
		t.Error("that has stopped a shard of three honest servers")
	}
}

// marks returns a parcel of the most marks, from a position down.
func (a *attacker) marks(stream chain.Stream, top uint64) *frame.Parcel {
	p := &frame.Parcel{Seal: new(chain.Parcel), Items: make([]frame.Item, frame.MaxItems)}
	for i := range uint64(frame.MaxItems) {
		p.Seal.Points = append(p.Seal.Points, chain.Point{Shard: stream.Shard, Number: stream.Number, Position: top - i})
	}
	a.Seal(stream.Incarnation, []*chain.Parcel{p.Seal})
	return p
}

// floods returns the costliest frames that we know of, for a server from s1 and from c1, and for a client from s1.
// None of them proves anything.
func (o *onslaught) floods() (ofServer, ofClient, toClient [][]byte) {
	_, value, _, genuine := o.receipt()
	stream, accomplice := o.last().Stream, o.signer("c1")
	for i := range uint64(16) {
		toClient = append(toClient, o.encode(o.marks(stream, 1<<40-i*frame.MaxItems)))
	}
	gets := bytes.Repeat([]byte("k"), 16)
	reads := new(frame.Requests)
	for range frame.MaxCalls {
		reads.Calls = append(reads.Calls, frame.Call{Shard: o.Charter.ShardOf(wire.Sum(gets)), Request: replica.Request{Op: replica.Get, Client: accomplice.Member, Key: gets, Nonce: o.Uint64()}})
	}
	ofServer, ofClient = slices.Clone(toClient), [][]byte{o.encode(reads), o.report}
	pointers := append([]byte{2<<6 | 1, 128, 1}, bytes.Repeat([]byte{0, 1, 1}, replica.MaxRequests)...)
	for i, shard := range o.shards(true) {
		p := o.parcel(stream.ID(), 1<<20, make([]byte, replica.MaxEntry/2), shard)
		p.Feeds = []frame.Feed{{Shard: shard, Number: stream.Number, Run: append(wire.AppendUint(nil, uint64(5000)), bytes.Repeat(pointers, 8000)...)}}
		write := replica.Request{Op: replica.Put, Client: accomplice.Member, Key: o.key(shard), Session: 1, Seq: uint64(i), Value: wire.Sum(value), Size: replica.MaxValue}
		replica.SignWrites(accomplice, []*replica.Request{&write})
		send := &evidence.Challenge{Accused: o.victim.ID, Shard: shard, Send: &evidence.SendDemand{
			Entry: (&replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{write}}).Append(nil), Values: [][]byte{value}}}
		send.Sign(accomplice)
		target := genuine.Authenticator
		audit := &evidence.Challenge{Accused: o.victim.ID, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target, From: uint64(i) % target.Position}}
		audit.Sign(o.Signer)
		ofServer, toClient = append(ofServer, o.encode(p), o.encode(&frame.Evidence{Item: audit})), append(toClient, o.encode(&frame.Evidence{Item: audit}))
		ofClient = append(ofClient, o.encode(&frame.Evidence{Item: send}))
	}
	noProof := o.encode(&frame.Evidence{Item: o.costliestSegment(false)})
	return append(ofServer, noProof), append(ofClient, noProof), append(toClient, noProof)
}

// repeat sends frames over and over, as fast as they are read, until the test ends.
func (s *siege) repeat(net *transport.Transport, to transport.Peer, frames [][]byte) {
	labtest.Background(s.T, func(ctx context.Context) error {
		for i := 0; ctx.Err() == nil; {
			if net.Send(to, transport.Fast, frames[i%len(frames)], transport.Tally{}) {
				i++
			} else {
				time.Sleep(5 * time.Millisecond)
			}
		}
		return nil
	})
}

// watchSuspicion returns a function that tells for how long on end any server but s1 has been suspected, by a server or by c.
func (s *siege) watchSuspicion(c *client.Client) (longest func() time.Duration) {
	since, most := map[string]time.Time{}, time.Duration(0)
	stop := labtest.Background(s.T, func(ctx context.Context) error {
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			poll, cancel := context.WithTimeout(ctx, time.Second)
			var suspects []string
			for _, v := range c.Poll(poll).Servers {
				if suspects = append(suspects, v.Suspects...); v.State != "trusted" {
					suspects = append(suspects, v.Name)
				}
			}
			cancel()
			for _, name := range []string{"s2", "s3", "s4"} {
				if !slices.Contains(suspects, name) {
					delete(since, name)
				} else if began, ok := since[name]; ok {
					most = max(most, time.Since(began))
				} else {
					since[name] = time.Now()
				}
			}
		}
		return nil
	})
	return func() time.Duration { stop(); return most }
}

// One firm's server and client send all that at once, to two servers, to every gateway and to the client that writes. The figures that
// this test logs are those of the threat model.
func TestLongOneFirmSendsEveryFloodAtOnce(t *testing.T) {
	labtest.Long(t)
	sendAtOnce(t, 1024, 512, 30*time.Second, (*onslaught).floods)
}

// largestFloods adds frames that are as large as any can be.
func (o *onslaught) largestFloods() (ofServer, ofClient, toClient [][]byte) {
	ofServer, ofClient, toClient = o.floods()
	stream, shards := o.last().Stream, o.shards(true)
	writes := o.floodAs("c1")
	feed := o.parcel(stream.ID(), 1<<22, nil, shards[0])
	feed.Feeds = []frame.Feed{{Shard: shards[0], Number: stream.Number, Run: make([]byte, mebibytes<<20)}}
	entries := o.parcel(stream.ID(), 1<<21, make([]byte, replica.MaxEntry/2), slices.Repeat(shards[:1], mebibytes/2)...)
	largest := [][]byte{o.encode(feed), o.encode(entries), make([]byte, transport.MaxFrame)}
	ofServer, toClient = append(ofServer, largest...), append(toClient, largest...)
	for _, call := range writes {
		relay := o.encode(&frame.Relay{Call: call})
		ofServer, ofClient = append(ofServer, relay), append(ofClient, relay)
	}
	o.repeat(o.as("c1", nil).net, transport.Peer{Member: o.victim.ID}, largest)
	return ofServer, ofClient, toClient
}

// mebibytes fit in the largest frame.
const mebibytes = transport.MaxFrame>>20 - 1

// floodAs has a client keep sending the victim large batches of writes, which it returns. On other connections it asks for values, and reads none.
func (s *siege) floodAs(name string) (writes []frame.Call) {
	key, value, revision, genuine := s.receipt()
	a, shards := s.as(name, nil), s.shards(true)
	for i := range mebibytes {
		q := replica.Request{Op: replica.Put, Client: a.Member, Key: s.key(shards[i%len(shards)]), Session: 2, Seq: uint64(i), Value: wire.Sum(value), Size: replica.MaxValue}
		replica.SignWrites(a.Signer, []*replica.Request{&q})
		writes = append(writes, frame.Call{Request: q, Value: value})
	}
	s.repeat(a.net, transport.Peer{Member: s.victim.ID}, [][]byte{a.encode(&frame.Requests{Calls: writes}), a.encode(&frame.Requests{Calls: writes[:7]})})
	ask := a.encode(&frame.ValueAsk{Shard: genuine.Authenticator.Stream.Shard, Key: key, Revision: revision, Digest: wire.Sum(value)})
	for range 16 {
		_, _ = s.dialAs(name).Write(bytes.Repeat(append(binary.AppendUvarint(nil, uint64(len(ask))), ask...), 16))
	}
	return writes
}

// leastMiB is the lowest limit that a server will start with.
const leastMiB = 384

// No one firm's share is too much for the victim, but seven would be.
func TestLongSevenFirmsFloodAServerWithTheLeastMemory(t *testing.T) {
	labtest.Long(t)
	s := newSiegeWith(t, lab.Terms{Firms: 8, Servers: 8, Shards: 32, Clients: 8}, leastMiB)
	for _, name := range []string{"c1", "c3", "c4", "c5", "c6", "c7", "c8"} {
		s.floodAs(name)
	}
	honest := s.Client("c2")
	for end := time.Now().Add(5 * time.Second); time.Now().Before(end); {
		_, err := honest.Put(labtest.Context(s), s.key(s.shards(false)[0]), make([]byte, replica.MaxValue))
		s.Must(err)
	}
	s.expectPeaksUnder(leastMiB, "amid seven firms' floods", "s2")
}

func TestLongOneFirmSendsTheLargestFramesToServersWithTheLeastMemory(t *testing.T) {
	labtest.Long(t)
	sendAtOnce(t, leastMiB, 768, 12*time.Second, (*onslaught).largestFloods)
}

func sendAtOnce(t *testing.T, serverMiB, gatewayMiB int, lasts time.Duration, floods func(*onslaught) (ofServer, ofClient, toClient [][]byte)) {
	s := newSiegeOf(t, 4, uint32(serverMiB))
	o, c := newOnslaught(s), s.Client("c2")
	o.showStreams()
	ofServer, ofClient, toClient := floods(o)
	s.Eventually("the gateways and the client to poll the rogue", func() error {
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		c.Poll(ctx)
		called := map[charter.ID]bool{}
		for caller := range o.callers.Range {
			called[caller.(transport.Peer).Member] = true
		}
		if len(called) <= len(s.Manifest().Gateways) {
			return fmt.Errorf("%d have", len(called))
		}
		return nil
	})
	accomplice := s.as("c1", nil)
	for _, id := range o.victims {
		s.repeat(o.net, transport.Peer{Member: id}, ofServer)
		s.repeat(accomplice.net, transport.Peer{Member: id}, ofClient)
	}
	for caller := range o.callers.Range {
		s.repeat(o.net, caller.(transport.Peer), toClient)
	}
	suspected := s.watchSuspicion(c)
	done, longest := o.writeAmidReports(c, lasts)
	if t.Logf("in %v %d writes are done, one at a time, and the longest takes %v", lasts, done, longest); longest > 10*time.Second {
		t.Error("that has stopped a shard of three honest servers")
	}
	if t.Logf("an honest server was suspected for %v on end", suspected()); suspected() > 10*time.Second {
		t.Error("that is too long")
	}
	s.expectPeaksUnder(serverMiB, "amid the floods", "s2", "s3", "s4")
	for _, g := range s.Manifest().Gateways {
		peak := s.peakMiB(g.PID)
		if t.Logf("the gateway of %s has taken %d MiB", g.Firm, peak); peak > gatewayMiB {
			t.Errorf("that is over %d", gatewayMiB)
		}
	}
	if c.Status().Servers[0].State == "exposed" {
		t.Error("the rogue is exposed, which has ended the attack early")
	}
}
