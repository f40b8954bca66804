package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// FuzzRogueUnderAmendments is FuzzRogueFrames while the firms amend the charter and the honest servers often lose
// power. The rogue's clients also ask for versions, pages and verdicts. In the end every segment of each honest
// log must pass the verifier, which shares no effects with any other replica.
func FuzzRogueUnderAmendments(f *testing.F) {
	for seed := range uint64(2) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		r := rand.New(rand.NewPCG(seed, 1))
		u := newUnion(t, longRetention)
		m := &mutator{Rand: r, u: u, seat: replica.Seat(r.IntN(charter.Seats)), signsLies: r.IntN(4) == 0, rarity: 10 + r.IntN(200)}
		m.id, m.disks = u.rogue(m.seat).signer.Member, []*storage.Memory{storage.NewMemory()}
		u.everyMoment = m.act
		u.intercept = func(from, to charter.ID, f frame.Frame) bool {
			return u.checkers[to] == nil || m.intercept(from, to, f)
		}
		u.every(moment, m.write)
		u.every(moment, m.ask)
		u.every(2*time.Second, m.amend)
		u.every(time.Duration(1+r.IntN(5))*700*time.Millisecond, func() { u.losePower(m.seat.Others()[r.IntN(2)], r.Uint64()) })
		u.run(20 * time.Second)
		for _, seat := range m.seat.Others() {
			u.expectCorrectLog(seat)
		}
	})
}

func (m *mutator) key() []byte { return fmt.Append(nil, "key ", m.IntN(20)) }

func (m *mutator) write() {
	op := session.Op{Kind: pick(m, replica.Put, replica.Put, replica.Delete), Key: m.key(), If: m.IntN(4) == 0}
	if op.Kind == replica.Put {
		op.Value = []byte("v")
	}
	m.u.session.Start(op, patience, func(*session.Result, error) {})
}

func (m *mutator) amend() {
	c := m.u.newest()
	changes := []charter.Change{chartertest.AddFirm(fmt.Sprint("firm-new-", c.Version()))}
	switch m.IntN(4) {
	case 0:
		if c.Rules() < replica.NewestRules {
			changes[0] = switchTo(replica.NewestRules)
		}
	case 1:
		all := []string{c.Member(m.u.client).Name}
		changes[0] = charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Read: all, Write: all}, {Prefix: string(m.key()), Read: all}}}
	case 2:
		firm := c.FirmName(charter.Firm(c.Firms() - 1))
		changes = []charter.Change{chartertest.AddClient(fmt.Sprint("client-new-", c.Version()), firm), chartertest.AddServer(fmt.Sprint("server-new-", c.Version()), firm)}
	}
	m.u.must(m.u.session.Learn(chartertest.Amended(c, changes...)))
}

// ask has any member that an honest server knows of send it a frame, which is often damaged.
func (m *mutator) ask() {
	seat := m.seat.Others()[m.IntN(2)]
	n, s := m.u.node(seat), m.u.shard(seat)
	record, _ := s.replica.Lookup(s.state, wire.Sum(m.key()))
	link, v := pick(m, replica.Newest(&record), replica.Link{Revision: pick[uint64](m, 1, 1<<62, m.Uint64N(1000))}), s.replica.View()
	reply := replica.Reply{
		Request: replica.Request{Op: pick(m, replica.Get, replica.Put, replica.Delete), Client: m.u.client, Key: m.key(), If: m.IntN(2) == 0},
		Status:  pick(m, replica.OK, replica.Conflict), Index: m.Uint64N(v.Commit + 2),
	}
	move := charter.Move{From: s.roster, Seat: m.IntN(charter.Seats), To: pick(m, n.charter().Servers()...), Approver: pick(m, n.charter().Servers()...)}
	b := m.encode(pick[frame.Frame](m,
		&frame.VersionsAsk{From: link, Along: pick(m, replica.AlongShard, replica.AlongKey), Limit: frame.MaxVersions, Replaced: true},
		&frame.DiscardedAsk{},
		&frame.PageAsk{Ask: export.Ask{Part: export.Part(m.IntN(3)), Root: v.Root, Links: []replica.Link{link}, Values: true}},
		&frame.BackfillAsk{FeedAsk: frame.FeedAsk{Stream: m.stream(seat), From: m.position(), Inline: true}, Start: m.IntN(2) == 0},
		&frame.Report{Streams: []frame.Sighting{{Stream: m.stream(m.seat), Reply: reply.Append(nil)}}},
		&frame.ApprovalAsk{Move: move},
		&frame.News{Moves: []charter.Move{move}},
		&frame.Consent{Move: move},
	))
	from := pick(m, m.id, pick(m, n.charter().Clients()...))
	if f, err := frame.Decode(m.u.checkers[n.signer.Member], from, n.signer.Member, pick(m, b, m.damage(b))); err == nil {
		n.Handle(transport.Peer{Member: from, Conn: 2}, f)
	}
}

// expectCorrectLog has the verifier replay every segment of a seat's log.
func (u *union) expectCorrectLog(seat replica.Seat) {
	u.t.Helper()
	s := u.shard(seat)
	s.log.Flush()
	checkpoints, last := slices.Clone(s.log.Checkpoints), s.log.Last
	_, err := s.n.Seal()
	u.must(err)
	for i, start := range checkpoints {
		end := last
		if i+1 < len(checkpoints) {
			end = checkpoints[i+1].Point
		}
		segment := s.signSegment(start, end, 0)
		u.must(s.n.fill(segment, s.n.Disk, start, 0))
		replay, err := segment.Replay(chain.NewChecker(s.n.charter()))
		if u.must(err); replay.Guilt != nil {
			u.t.Fatalf("the verifier convicts the honest seat %d: %+v", seat, replay.Guilt)
		}
	}
}
