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
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A union is the trackers of all members, on a network where each hop takes one step.
type union struct {
	*testing.T
	charter *charter.Charter
	random  *rand.Rand
	now     time.Duration
	members []*member // by ID, from 1
	due     []func()
}

type delivery struct {
	from      charter.ID
	challenge *evidence.Challenge
}

type member struct {
	*Tracker
	union   *union
	away    bool
	dialled map[charter.ID]bool
	files   map[string][]byte // its store
	// cutOff is a member that its frames do not reach.
	cutOff charter.ID
	// challenged holds the challenges to this member itself, which no tracker answers.
	challenged []delivery
}

func (s *member) Now() time.Duration          { return s.union.now }
func (s *member) Random() uint64              { return s.union.random.Uint64() }
func (s *member) Keep(id string, file []byte) { s.files[id] = file }
func (s *member) Drop(id string)              { delete(s.files, id) }
func (s *member) Load(id string) []byte       { return s.files[id] }

func (s *member) Go(_ loop.Payer, job func() func()) {
	if then := job(); then != nil {
		s.union.due = append(s.union.due, then)
	}
}

func (s *member) Send(to transport.Peer, f frame.Frame) {
	s.dialled[to.Member] = true
	if other := s.union.members[to.Member-1]; !other.away && to.Member != s.cutOff {
		if e, ok := f.(*frame.Evidence); ok && e.Item.Kind() == evidence.KindFork { // as decoding would
			e.Guilt = &evidence.Guilt{Stream: e.Item.(*evidence.Fork).A.To.Stream}
		}
		s.union.due = append(s.union.due, func() {
			handled := other.Handle(transport.Peer{Member: s.Signer.Member}, f)
			if e, ok := f.(*frame.Evidence); ok && !handled {
				other.challenged = append(other.challenged, delivery{s.Signer.Member, e.Item.(*evidence.Challenge)})
			}
		})
	}
}

func newUnion(t *testing.T, servers int) *union { return newUnionOf(t, servers, servers) }

func newUnionOf(t *testing.T, servers, shards int) *union {
	t.Parallel()
	const seed = 1
	t.Logf("the seed is %d", seed)
	c, private := chartertest.New(8, servers, 1, shards)
	u := &union{T: t, charter: c, random: rand.New(rand.NewPCG(seed, 0)), now: time.Second}
	for _, id := range slices.Concat(c.Servers(), c.Clients()) {
		s := &member{union: u, dialled: map[charter.ID]bool{}, files: map[string][]byte{}}
		s.Tracker = NewTracker(Config{
			Compare: func(*chain.Authenticator) {},
			World:   s, Checker: chain.NewChecker(c), Store: s, Logger: slog.New(slog.DiscardHandler),
			Signer: chain.Signer{Member: id, Union: c.Union(), Key: private[id]},
		}, nil)
		u.members = append(u.members, s)
	}
	return u
}

func (u *union) member(id charter.ID) *member { return u.members[id-1] }

func (u *union) run(d time.Duration) {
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
func (u *union) signed(server charter.ID, entry string) chain.Authenticator {
	stream := chain.Stream{Server: server, Shard: u.charter.ShardsOf(server)[0]}
	return u.member(server).Signer.Authenticate(stream, 2, wire.Hash{}, wire.Sum([]byte(entry)))
}

func (u *union) everyoneKnows(what string, knows func(*member) bool) {
	u.Helper()
	for _, id := range u.charter.Servers() {
		if s := u.member(id); !s.away && !knows(s) {
			u.Fatalf("server %d does not know of %s", id, what)
		}
	}
}

// dialledFew allows for a server's neighbours, and for those whose neighbour it is.
func (u *union) dialledFew() {
	u.Helper()
	for _, s := range u.members {
		if len(s.dialled) > 40 {
			u.Fatalf("member %d sent to %d others", s.Signer.Member, len(s.dialled))
		}
	}
}
