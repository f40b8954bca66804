package server

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/replica"
)

// A framer is a rogue in seat 2 that keeps every signature which an honest server ever sends, and
// turns each against that server in every way that the protocol allows. No honest disk is lost, so
// no honest server may be convicted, admit a loss, give up its log or stay suspected.
type framer struct {
	*union
	id      charter.ID
	random  *rand.Rand
	kept    []chain.Authenticator
	entries [][]byte // messages
	open    map[[32]byte]*evidence.Challenge
}

func newFramer(u *union, seed uint64) *framer {
	f := &framer{union: u, id: u.seats[2], random: rand.New(rand.NewPCG(seed, 0)), open: map[[32]byte]*evidence.Challenge{}}
	u.observe(f.overhear)
	return f
}

// overhear keeps signatures, and judges answers and segments as the verifier would.
func (f *framer) overhear(from, to charter.ID, sent frame.Frame) {
	if from == f.id || from == f.client {
		return
	}
	checker := f.checkers[from]
	switch sent := sent.(type) {
	case *frame.Parcel:
		for i, item := range sent.Items {
			if f.kept = append(f.kept, sent.Seal.Authenticator(i)); item.Message != nil {
				f.entries = append(f.entries, slices.Clone(item.Entry))
			}
		}
	case *frame.Evidence:
		answer, ok := sent.Item.(*evidence.Answer)
		if !ok || f.open[answer.Challenge] == nil || f.open[answer.Challenge].Accused != from {
			break
		}
		ch := f.open[answer.Challenge]
		if outcome, err := answer.Settle(checker, ch); err != nil || outcome.Proof != nil || answer.Loss != nil {
			f.t.Fatalf("server %d answers %+v with the loss %+v and the proof %v: %v", from, ch.Audit, answer.Loss, outcome.Proof, err)
		}
		delete(f.open, answer.Challenge)
	}
	if s := segmentIn(sent); s != nil && s.End.Stream.Server != f.id && to == f.id {
		bare := *s
		bare.Full = nil
		for _, proof := range [...]*evidence.Segment{s, &bare} {
			if guilt, err := proof.Convict(checker); err == nil {
				f.t.Fatalf("a segment convicts the honest server that sent it: %+v", guilt)
			}
		}
		if s.End.Check(checker) == nil {
			f.kept = append(f.kept, s.End)
		}
	}
}

// pick returns a kept signature, often a recent one.
func (f *framer) pick() chain.Authenticator {
	back := f.random.IntN(1 + len(f.kept)>>f.random.IntN(10))
	return f.kept[max(0, len(f.kept)-1-back)]
}

// near returns a position at or before another, often at the edge of one of its server's streams or segments.
func (f *framer) near(a *chain.Authenticator) uint64 {
	log, edge := f.nodes[a.Stream.Server].byShard[0].log, a.Position
	switch f.random.IntN(4) {
	case 0:
		edge = log.Openings[f.random.IntN(len(log.Openings))].Position()
	case 1:
		edge = log.Checkpoints[f.random.IntN(len(log.Checkpoints))].Position
	case 2:
		edge = f.random.Uint64N(a.Position + 1)
	}
	return min(a.Position, max(edge+f.random.Uint64N(3), 1)-1)
}

func (f *framer) demand(ch *evidence.Challenge) {
	if ch.Sign(f.nodes[f.id].signer); ch.Check(f.checkers[ch.Accused]) == nil {
		f.open[ch.ID()] = ch
		f.deliver(f.id, ch.Accused, &frame.Evidence{Item: ch})
	}
}

// strike makes one attempt.
func (f *framer) strike() {
	a := f.pick()
	victim := a.Stream.Server
	if f.nodes[victim] == nil {
		return
	}
	s := f.nodes[victim].byShard[0]
	switch f.random.IntN(7) {
	case 0:
		f.demand(&evidence.Challenge{Accused: victim, Audit: &evidence.AuditDemand{Target: a, From: min(f.near(&a), a.Position-1)}})
	case 1:
		f.deliver(f.id, victim, &frame.Reminder{Roster: s.roster.Number, Authenticator: a})
	case 2:
		for _, id := range f.charter.Servers() {
			if n := f.nodes[id]; n != nil && a.Check(n.Checker) == nil {
				f.deliver(f.id, id, &frame.Tip{Authenticator: a})
			}
		}
	case 3:
		have := s.log.Openings[f.random.IntN(len(s.log.Openings))].Stream
		f.deliver(f.id, victim, &frame.SegmentAsk{
			Stream: a.Stream, Need: a.Position, HaveStream: have, Have: f.near(&a), Reach: f.random.Uint64N(2) << 40, AnyCertificate: f.random.IntN(2) == 0,
		})
	case 4:
		f.deliver(f.id, victim, &frame.FeedAsk{Stream: a.Stream, From: max(1, f.near(&a)), Inline: f.random.IntN(2) == 0})
	case 5: // a certificate or a release of any checkpoint, verified or not
		c := s.log.Checkpoints[f.random.IntN(len(s.log.Checkpoints))]
		certificate := evidence.NewCertificate(f.nodes[f.id].signer, s.streamAt(c.Position), chain.Head{Position: c.Position, Hash: c.Hash()}, f.random.IntN(2) == 0)
		f.deliver(f.id, victim, &frame.Certificates{Certificates: []evidence.Certificate{certificate}})
	case 6: // a client's request, logged on demand
		in := replica.Input{Kind: replica.KindRequests, Requests: []replica.Request{{Op: replica.Get, Client: f.charter.Clients()[1], Key: []byte(theKey), Nonce: f.random.Uint64()}}}
		ch := &evidence.Challenge{Accused: victim, Send: &evidence.SendDemand{Entry: in.Append(nil), Values: [][]byte{nil}}}
		ch.Sign(chain.Signer{Member: in.Requests[0].Client, Union: f.charter.Union(), Key: f.keys[in.Requests[0].Client]})
		f.open[ch.ID()] = ch
		f.deliver(f.id, victim, &frame.Evidence{Item: ch})
	}
}

// upset does one thing that an honest server must be able to live through.
func (f *framer) upset() {
	seat, seed := replica.Seat(f.random.IntN(2)), f.random.Uint64()
	id := f.node(seat).signer.Member
	switch f.random.IntN(6) {
	case 0:
		f.losePower(seat, seed)
	case 1:
		f.start(id, f.stop(seat), seed)
	case 2: // for long enough, sometimes, to lose its seat and have it back
		disk := f.backup(seat)
		delete(f.nodes, id)
		f.run(time.Duration(f.random.IntN(30)) * time.Second)
		f.start(id, disk, seed)
	default:
		for i := range f.random.IntN(3 * replica.RootEvery) {
			f.session.Start(session.Op{Kind: replica.Put, Key: fmt.Append(nil, "other ", i), Value: []byte("v")}, promised, func(*session.Result, error) {})
		}
		return
	}
	maps.DeleteFunc(f.open, func(_ [32]byte, ch *evidence.Challenge) bool { return ch.Accused == id })
}

func TestHonestServersOwnSignaturesCannotBeTurnedAgainstIt(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			u := bootUnion(t, shortRetention, firstSeeds, movesSoon)
			f, striking := newFramer(u, seed), true
			u.put(theKey, truth)
			u.every(TickEvery, func() {
				if striking {
					f.strike()
				}
			})
			u.every(moment, f.expectNoLoss)
			for range 12 {
				f.upset()
				u.run(time.Duration(f.random.IntN(8000)) * time.Millisecond)
			}
			striking = false
			u.run(promised)
			for _, ch := range f.open {
				t.Errorf("server %d has not answered %+v", ch.Accused, ch.Audit)
			}
			if !u.allTrusted() {
				t.Errorf("an honest server is still suspected\n%s", u)
			}
			u.expectTruth()
		})
	}
}

// expectNoLoss checks that no server takes itself to have lost data, or holds an admission or a proof.
func (f *framer) expectNoLoss() {
	for id, n := range f.nodes {
		if s := n.byShard[0]; s != nil && (s.opening.shown != 0 || s.replica.View().Lost) {
			f.t.Fatalf("server %d takes its sound disk for an old one\n%s", id, f.union)
		}
		if slices.ContainsFunc(n.disputes.Files(), func(file dispute.File) bool { return file.Kind != evidence.KindChallenge }) {
			f.t.Fatalf("server %d holds an admission of loss or a proof\n%s", id, f.union)
		}
	}
}

// A server logs a message in its own encoding. If a rogue could find a second encoding of one, then
// the logged entry would not match the signature beside it, which is a deviation.
func TestMessageHasOnlyOneEncoding(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	f := newFramer(u, 1)
	u.writeMuch()
	u.losePower(0, 7)
	u.losePower(1, 8)
	u.expectTruth()
	for range 200_000 {
		entry := slices.Clone(f.entries[f.random.IntN(len(f.entries))])
		at := f.random.IntN(min(len(entry), 200))
		switch f.random.IntN(3) {
		case 0:
			entry[at] = byte(f.random.Uint32())
		case 1:
			entry[at] ^= 1 << f.random.IntN(8)
		case 2: // a number with a needless last byte
			entry[at] |= 0x80
			entry = slices.Insert(entry, at+1, 0)
		}
		if m, err := replica.ParseMessage(slices.Clone(entry)); err == nil && !slices.Equal(m.Append(nil), entry) {
			t.Fatalf("%x is logged as %x", entry, m.Append(nil))
		}
	}
}
