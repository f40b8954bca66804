package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// FuzzRogueFrames has one server of a live union alter, sign again, repeat and invent frames, and
// restart from any disk, while the others serve a client and restart now and then. No honest member
// may panic, stop with an error or be convicted. The seed decides everything.
func FuzzRogueFrames(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 0))
		u := newUnion(t, []time.Duration{2 * time.Second, shortRetention}[r.IntN(2)])
		m := &mutator{Rand: r, u: u, seat: replica.Seat(r.IntN(charter.Seats)), signsLies: r.IntN(4) == 0, rarity: 2 + r.IntN(20)}
		m.id, m.disks = u.rogue(m.seat).signer.Member, []*storage.Memory{storage.NewMemory()}
		u.intercept, u.everyMoment = m.intercept, m.act
		u.run(30 * time.Second)
	})
}

// A mutator plays the rogue.
type mutator struct {
	*rand.Rand
	u    *union
	seat replica.Seat
	id   charter.ID
	// A false signature is soon proven, after which little of the rogue's is looked at. So most runs have none.
	signsLies bool
	rarity    int // one frame in so many is tampered with

	seen   [][]byte              // frames from anyone to anyone
	signed []chain.Authenticator // by anyone
	disks  []*storage.Memory
}

func pick[T any](m *mutator, from ...T) T { return from[m.IntN(len(from))] }

// send delivers some bytes, if they decode.
func (m *mutator) send(to charter.ID, b []byte) {
	u := m.u
	f, err := frame.Decode(u.checkers[to], m.id, to, slices.Clone(b))
	switch from := (transport.Peer{Member: m.id}); {
	case err != nil || to == m.id:
	case to == u.client:
		u.session.Handle(from, f)
	default:
		u.nodes[to].Handle(from, f)
	}
}

func (m *mutator) encode(f frame.Frame) []byte {
	b, _ := frame.Encode(m.u.checkers[m.id], f)
	return b
}

// damage returns a copy with a few bytes changed, or cut short.
func (m *mutator) damage(b []byte) []byte {
	if b = slices.Clone(b); len(b) == 0 || m.IntN(8) == 0 {
		return b[:m.IntN(len(b)+1)]
	}
	for range 1 + m.IntN(3) {
		i := m.IntN(pick(m, len(b), min(len(b), 12), min(len(b), 48)))
		b[i] = pick(m, b[i]+1, b[i]-1, b[i]^byte(1)<<m.IntN(8), 0, 1, 0x7f, byte(m.Uint32()))
	}
	return b
}

// position returns one that is near a boundary of some server's log.
func (m *mutator) position() uint64 {
	log := m.u.shard(replica.Seat(m.IntN(charter.Seats))).log
	near := pick(m, 1, log.Head.Position, pick(m, log.Checkpoints...).Position, pick(m, log.Openings...).Before.Position, m.Uint64N(log.Head.Position), chain.MaxPosition-2)
	return max(near, 1) + pick[uint64](m, 0, 1, 1, 1, 2) - 1
}

func (m *mutator) stream(seat replica.Seat) chain.Stream {
	log := m.u.shard(seat).log
	return chain.StreamOf(m.u.seats[seat], 0, pick(m, pick(m, log.Openings...).Stream, m.u.stream(seat)))
}

func (m *mutator) intercept(from, to charter.ID, f frame.Frame) bool {
	b := m.encode(f)
	if _, ping := f.(*frame.Ping); !ping && len(b) < 1<<16 {
		m.seen = append(m.seen, b)
	}
	p, parcel := f.(*frame.Parcel)
	if parcel && len(p.Items) > 0 {
		m.signed = append(m.signed, p.Seal.Authenticator(0))
	}
	if from != m.id {
		return false
	}
	switch segment, ok := f.(*frame.Segment); {
	case ok && m.IntN(2) == 0:
		b = m.encode(m.otherSegment(*segment))
	case m.IntN(m.rarity) != 0:
	case parcel && m.IntN(4) != 0:
		m.send(to, m.encode(m.otherParcel(*p)))
		return m.IntN(2) == 0
	default:
		b = m.damage(b)
	}
	m.send(to, b)
	return true
}

func (m *mutator) otherParcel(p frame.Parcel) *frame.Parcel {
	p.Feeds, p.Items = slices.Clone(p.Feeds), slices.Clone(p.Items)
	for i := range p.Feeds {
		p.Feeds[i].Run = m.damage(p.Feeds[i].Run)
	}
	if !m.signsLies || len(p.Items) == 0 {
		return &p
	}
	seal := &chain.Parcel{Points: slices.Clone(p.Seal.Points)}
	i := m.IntN(len(p.Items))
	switch point, item := &seal.Points[i], &p.Items[i]; m.IntN(3) {
	case 0:
		point.Position = m.position()
	case 1:
		point.Number = pick(m, 0, point.Number-1, point.Number+1, chain.MaxPosition/2)
	default:
		item.Entry = append(m.damage(item.Entry), make([]byte, m.IntN(2))...)
		point.Digest = wire.Sum(item.Entry)
	}
	m.u.node(m.seat).signer.Seal(p.Seal.Incarnation, []*chain.Parcel{seal})
	p.Seal = seal
	return &p
}

// otherSegment returns a true stretch of the log that need not be what was asked for. It may end anywhere,
// and run through several checkpoints and openings.
func (m *mutator) otherSegment(f frame.Segment) *frame.Segment {
	s := m.u.shard(m.seat)
	if m.IntN(4) == 0 {
		f.After = m.position()
		return &f
	}
	start, end := pick(m, s.log.Checkpoints...), s.log.Last
	s.log.Flush()
	entries, _, err := storage.ReadSegment(s.n.Disk, 0, start, end.Position)
	m.u.must(err)
	head := chain.Head{Position: start.Position - 1, Hash: start.Prev}
	for _, entry := range entries[:pick(m, len(entries), 1+m.IntN(len(entries)), 1+m.IntN(min(len(entries), 4)))] {
		end = chain.Point{Position: head.Position + 1, Prev: head.Hash, Digest: wire.Sum(entry)}
		head = head.Next(end.Digest)
	}
	if f.After < start.Position || f.After > end.Position || m.IntN(2) == 0 {
		f.After = 0
	}
	if segment := s.signSegment(start, end, f.After); s.n.fill(segment, s.n.Disk, start, f.After) == nil {
		f.Segment = segment
	}
	return &f
}

// invent returns a frame that asks about, or shows, some part of a log.
func (m *mutator) invent(to replica.Seat) frame.Frame {
	u, signed, signer := m.u, pick(m, m.signed...), m.u.node(m.seat).signer
	switch m.IntN(8) {
	case 0:
		return &frame.FeedAsk{Stream: m.stream(to), From: m.position(), Inline: m.IntN(2) == 0}
	case 1, 2:
		return &frame.SegmentAsk{
			Stream: m.stream(to), Need: m.position(), HaveStream: m.stream(to).ID(), Have: m.position(), Reach: pick[uint64](m, 0, 1<<40), AnyCertificate: m.IntN(2) == 0,
		}
	case 3:
		return &frame.Tip{Why: frame.Why(m.IntN(3)), Authenticator: signed}
	case 4:
		return &frame.Reminder{Roster: u.shard(to).roster.Number, Authenticator: signed}
	case 5:
		positions := []uint64{m.position(), m.position(), m.position()}
		slices.Sort(positions)
		return &frame.Report{Salt: m.Uint64(), Streams: []frame.Sighting{{Stream: m.stream(pick(m, to.Others()[0], to.Others()[1], to)), Positions: positions}}}
	case 6:
		point := pick(m, u.shard(to).log.Checkpoints...)
		head := chain.Head{Position: point.Position, Hash: point.Hash()}
		return &frame.Certificates{Certificates: []evidence.Certificate{evidence.NewCertificate(signer, m.stream(to), head, m.IntN(2) == 0)}}
	}
	ch := &evidence.Challenge{Accused: signed.Stream.Server, Audit: &evidence.AuditDemand{Target: signed, From: min(m.position(), signed.Position-1)}}
	ch.Sign(signer)
	return &frame.Evidence{Item: ch}
}

// act is called every moment.
func (m *mutator) act() {
	u, other := m.u, pick(m, m.seat.Others()[0], m.seat.Others()[1])
	switch n := m.IntN(1000); {
	case n < 200:
		op := session.Op{Kind: pick(m, replica.Get, replica.Put), Key: fmt.Append(nil, "key ", m.IntN(20))}
		if op.Kind == replica.Put {
			op.Value = []byte("v")
		}
		u.session.Start(op, patience, func(*session.Result, error) {})
	case len(m.signed) == 0:
	case n < 400:
		m.send(u.seats[other], m.encode(m.invent(other)))
	case n < 550:
		b := pick(m, m.seen...)
		m.send(pick(m, u.seats[other], u.seats[other], u.outside(), u.client), pick(m, b, m.damage(b)))
	case n < 570:
		// Install is left out: with no snapshot fetched, it would stop the rogue's own process.
		localEvent := pick(m, replica.Tick, replica.Campaign, replica.Depose, replica.Forget, replica.Transfer, replica.Reoffer, replica.Rejoin, replica.Checkpoint)
		u.shard(m.seat).logEvent(localEvent, replica.Seat(m.IntN(charter.Seats)))
	case n < 576:
		u.shard(other).logEvent(replica.Checkpoint, 0)
	case n < 580:
		m.disks = append(m.disks, u.backup(m.seat))
		u.start(m.id, pick(m, u.backup(m.seat), pick(m, m.disks...).Clone()), m.Uint64())
	case n < 582:
		u.shard(m.seat).openIntact()
	case n < 583:
		u.shard(m.seat).openBlank(m.IntN(2) == 0)
	case n < 584:
		u.losePower(other, m.Uint64())
	}
}
