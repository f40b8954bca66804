package dispute

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A crowd is the trackers of a large union, on a network where each hop takes one step.
type crowd struct {
	*testing.T
	charter *charter.Charter
	random  *rand.Rand
	now     time.Duration
	members []*speaker // by ID, from 1
	due     []func()
}

type speaker struct {
	*Tracker
	crowd   *crowd
	away    bool
	dialled map[charter.ID]bool
}

func (s *speaker) Now() time.Duration { return s.crowd.now }
func (s *speaker) Random() uint64     { return s.crowd.random.Uint64() }
func (*speaker) Keep(string, []byte)  {}
func (*speaker) Drop(string)          {}

func (s *speaker) Go(job func() func()) {
	if then := job(); then != nil {
		s.crowd.due = append(s.crowd.due, then)
	}
}

func (s *speaker) Send(to transport.Peer, f frame.Frame) {
	s.dialled[to.Member] = true
	if other := s.crowd.members[to.Member-1]; !other.away {
		if e, ok := f.(*frame.Evidence); ok && e.Item.Kind() == evidence.KindFork { // as decoding would
			e.Guilt = &evidence.Guilt{Stream: e.Item.(*evidence.Fork).A.To.Stream}
		}
		s.crowd.due = append(s.crowd.due, func() { other.Handle(transport.Peer{Member: s.Signer.Member}, f) })
	}
}

func newCrowd(t *testing.T, servers int) *crowd {
	t.Parallel()
	const seed = 1
	t.Logf("the seed is %d", seed)
	c, private := chartertest.New(8, servers, 1, servers)
	u := &crowd{T: t, charter: c, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second}
	for _, id := range slices.Concat(c.Servers(), c.Clients()) {
		s := &speaker{crowd: u, dialled: map[charter.ID]bool{}}
		s.Tracker = NewTracker(Config{
			World: s, Checker: chain.NewChecker(c), Store: s, Logger: slog.New(slog.DiscardHandler),
			Signer: chain.Signer{Member: id, Union: c.Union(), Key: private[id]},
		}, nil)
		u.members = append(u.members, s)
	}
	return u
}

func (u *crowd) member(id charter.ID) *speaker { return u.members[id-1] }

func (u *crowd) run(d time.Duration) {
	for end := u.now + d; u.now < end; u.now += 100 * time.Millisecond {
		due := u.due
		u.due = nil
		for _, f := range due {
			f()
		}
		for _, s := range u.members {
			if !s.away {
				s.Tick()
			}
		}
	}
}

// signed returns an authenticator of a server's, for its first shard.
func (u *crowd) signed(server charter.ID, entry string) chain.Authenticator {
	stream := chain.Stream{Server: server, Shard: u.charter.ShardsOf(server)[0]}
	return u.member(server).Signer.Authenticate(stream, 2, wire.Hash{}, wire.Sum([]byte(entry)))
}

func (u *crowd) everyoneKnows(what string, knows func(*speaker) bool) {
	u.Helper()
	for _, id := range u.charter.Servers() {
		if s := u.member(id); !s.away && !knows(s) {
			u.Fatalf("server %d does not know of %s", id, what)
		}
	}
}

// dialledFew allows for a server's neighbours, and for those whose neighbour it is.
func (u *crowd) dialledFew() {
	u.Helper()
	for _, s := range u.members {
		if len(s.dialled) > 40 {
			u.Fatalf("member %d sent to %d others", s.Signer.Member, len(s.dialled))
		}
	}
}

func TestAProofGetsPastTwoFirmsAndToThoseWhoWereAway(t *testing.T) {
	u := newCrowd(t, 1000)
	for _, id := range u.charter.Servers() {
		u.member(id).away = u.charter.Member(id).Firm < 2 || u.random.IntN(10) == 0
	}
	const liar = 1
	exposed := func(s *speaker) bool { return s.Signer.Member == liar || s.State(liar) == Exposed }
	u.member(u.charter.Clients()[0]).Accuse(&evidence.Fork{A: evidence.TrailOf(u.signed(liar, "a")), B: evidence.TrailOf(u.signed(liar, "b"))})
	u.run(5 * time.Second)
	u.everyoneKnows("the proof", exposed)

	u.run(2 * eagerFor)
	for _, s := range u.members {
		s.away = false
	}
	u.run(eagerFor + 2*time.Second)
	u.everyoneKnows("the proof, after its return", exposed)
	u.dialledFew()
}

func TestNewsGetsPastTwoFirms(t *testing.T) {
	u := newCrowd(t, 240)
	for _, id := range u.charter.Servers() {
		u.member(id).away = u.charter.Member(id).Firm < 2
	}
	amendment := chartertest.Amend(u.charter, chartertest.AddClient("new", u.charter.FirmName(0)))
	if err := u.member(u.charter.Clients()[0]).Learn(&frame.News{Amendments: [][]byte{amendment}}); err != nil {
		t.Fatal(err)
	}
	u.run(5 * time.Second)
	u.everyoneKnows("the amendment", func(s *speaker) bool { return s.Checker.Charter().Version() == 1 })
	u.dialledFew()
}

func TestSuspicionStaysNearTheAccused(t *testing.T) {
	u := newCrowd(t, 1000)
	for _, i := range u.random.Perm(1000)[:300] {
		u.members[i].away = true
	}
	challenges := map[charter.ID]*evidence.Challenge{}
	for _, id := range u.charter.Servers() {
		target := u.signed(id, "a")
		if asker := u.member(u.charter.Residents(target.Stream.Shard, id)[0]); u.member(id).away && !asker.away {
			challenges[id] = &evidence.Challenge{Accused: id, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target}}
			asker.Ask(challenges[id], func(*evidence.Answer, evidence.Outcome) {})
		}
	}
	u.run(3 * u.charter.Limits().Patience)
	for _, s := range u.members[:1000] {
		for id, ch := range challenges {
			near := slices.Contains(slices.Concat(fellows(u.charter, id), witnesses(u.charter, ch.Shard)), s.Signer.Member)
			if !s.away && near != (s.State(id) == Suspected) {
				t.Fatalf("to server %d, %d is %v; near it: %t", s.Signer.Member, id, s.State(id), near)
			}
		}
	}
	u.dialledFew()

	// Nobody can have far servers deliver a challenge by sending it to them.
	for id, ch := range challenges {
		far := u.member((id+500)%1000 + 1)
		if far.Handle(transport.Peer{Member: ch.Origin}, &frame.Evidence{Item: ch}); far.cases[ch.ID()] != nil {
			t.Fatalf("server %d took up a challenge to %d", far.Signer.Member, id)
		}
	}
}

// A member with a newer charter may hold evidence against a server that this one lacks.
func TestASummaryMayNameUnknownServers(t *testing.T) {
	u := newCrowd(t, 8)
	s, lines := u.member(1), []frame.Line{{Server: 2, Exposed: true}, {Server: 1 << 20, Exposed: true, Suspected: true, Losses: 1}}
	s.Handle(transport.Peer{Member: 3}, &frame.Summary{Servers: lines})
	s.Handle(transport.Peer{Member: 3}, &frame.Want{Summary: frame.Summary{Servers: lines}})
	u.run(eagerFor)
	if s.dossiers[2] == nil || s.dossiers[1<<20] != nil {
		t.Errorf("it has dossiers on %v", s.dossiers)
	}
}
