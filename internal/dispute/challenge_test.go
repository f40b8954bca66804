package dispute

import (
	"maps"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A scene is a small union in which one server challenges a peer replica.
type scene struct {
	*union
	asker, accused, third *member
	shard                 charter.Shard
	patience              time.Duration
	results               []*evidence.Answer // what the asker's callbacks were given
}

func newScene(t *testing.T) *scene {
	u := newUnion(t, 8)
	seats := u.charter.Seats(0)
	return &scene{union: u, asker: u.member(seats[0]), accused: u.member(seats[1]), third: u.member(seats[2]), patience: u.charter.Limits().Patience}
}

func (s *member) id() charter.ID       { return s.Signer.Member }
func (s *member) peer() transport.Peer { return transport.Peer{Member: s.id()} }

func (s *scene) target(position uint64, entry []byte) chain.Authenticator {
	return s.accused.Signer.Authenticate(chain.Stream{Server: s.accused.id(), Shard: s.shard}, position, wire.Hash{}, wire.Sum(entry))
}

// auditChallenge returns the asker's signed challenge for the log up to a position.
func (s *scene) auditChallenge(position uint64) *evidence.Challenge {
	ch := &evidence.Challenge{Accused: s.accused.id(), Shard: s.shard, Audit: &evidence.AuditDemand{Target: s.target(position, nil)}}
	ch.Sign(s.asker.Signer)
	return ch
}

func (s *scene) ask(ch *evidence.Challenge) *evidence.Challenge {
	s.asker.Ask(ch, func(answer *evidence.Answer, _ evidence.Outcome) { s.results = append(s.results, answer) })
	return ch
}

// answer has the accused send a member a true answer: the logged input, or an admission of loss.
func (s *scene) answer(to *member, ch *evidence.Challenge) {
	answer := &evidence.Answer{Challenge: ch.ID()}
	if ch.Send != nil {
		answer.Logged = new(s.target(9, ch.Send.Entry))
	} else {
		answer.Loss = evidence.NewLoss(s.accused.Signer, ch.Audit.Target.Stream, 0)
	}
	s.accused.send(to.peer(), answer)
	s.run(step)
}

// step is long enough for a few hops, and much shorter than any timeout.
const step = 500 * time.Millisecond

// deliveries counts how often a member has sent a challenge to the accused.
func (s *scene) deliveries(by *member, ch *evidence.Challenge) (n int) {
	for _, d := range s.accused.challenged {
		if d.from == by.id() && d.challenge.ID() == ch.ID() {
			n++
		}
	}
	return n
}

func (s *scene) expectState(m *member, want State) {
	s.Helper()
	if got := m.State(s.accused.id()); got != want {
		s.Fatalf("to member %d the accused is %v, not %v", m.id(), got, want)
	}
}

func TestAChallengeIsRepeatedUntilItIsAnswered(t *testing.T) {
	s := newScene(t)
	ch := s.ask(s.auditChallenge(2))
	s.run(s.patience / 3)
	if n := s.deliveries(s.asker, ch); n != 2 {
		t.Fatalf("it was delivered %d times, not twice", n)
	}
	s.answer(s.asker, ch)
	before := len(s.accused.challenged)
	s.run(2 * s.patience)
	if len(s.results) != 1 || s.results[0] == nil || len(s.accused.challenged) != before {
		t.Fatalf("the results are %v, and %d deliveries followed the answer", s.results, len(s.accused.challenged)-before)
	}
	s.expectState(s.asker, Trusted)
}

func TestAuditChallengesQueueAndSendChallengesDoNot(t *testing.T) {
	s := newScene(t)
	var audits []*evidence.Challenge
	for i := range uint64(ownWindow + 1) {
		audits = append(audits, s.ask(s.auditChallenge(2+i)))
	}
	send := s.ask(&evidence.Challenge{Accused: s.accused.id(), Shard: s.shard, Send: &evidence.SendDemand{Entry: []byte("input")}})
	s.run(step)
	if s.deliveries(s.asker, audits[ownWindow-1]) == 0 || s.deliveries(s.asker, send) == 0 {
		t.Fatal("a challenge within the window was held back")
	}
	s.answer(s.asker, send)
	if len(s.results) != 1 || s.deliveries(s.asker, audits[ownWindow]) > 0 {
		t.Fatal("the send challenge is not settled, or the window was exceeded")
	}
	s.answer(s.asker, audits[0])
	if s.deliveries(s.asker, audits[ownWindow]) == 0 {
		t.Fatal("an answer made no room for the queued challenge")
	}
}

func TestSilenceIsSuspectedAndALateAnswerClears(t *testing.T) {
	s := newScene(t)
	ch := s.ask(s.auditChallenge(2))
	id := fileID(ch.ID())
	s.run(s.patience - step)
	s.expectState(s.asker, Trusted)
	s.run(2 * step)
	s.expectState(s.asker, Suspected)
	if overdue := s.asker.Overdue(ch); overdue == nil || len(overdue.Tried) != 1 || s.asker.files[id] == nil {
		t.Fatalf("the overdue challenge is %v, and the store holds %d files", overdue, len(s.asker.files))
	}
	s.expectState(s.third, Trusted) // it has not itself waited that long
	s.run(s.patience)
	s.expectState(s.third, Suspected)

	s.answer(s.asker, ch)
	s.expectState(s.asker, Trusted)
	if _, answer := s.asker.Find(id); answer == nil || s.asker.files[id] != nil {
		t.Fatal("the answer is not kept, or the challenge is still in the store")
	}
	// Whoever still passes the challenge on gets the answer back.
	s.third.send(s.asker.peer(), ch)
	s.run(step)
	s.expectState(s.third, Trusted)
}

func TestAFalseAnswerClearsNobody(t *testing.T) {
	s := newScene(t)
	ch := s.ask(s.auditChallenge(2))
	s.third.send(s.asker.peer(), &evidence.Answer{Challenge: ch.ID(), Loss: evidence.NewLoss(s.third.Signer, ch.Audit.Target.Stream, 0)})
	s.run(s.patience + step)
	s.expectState(s.asker, Suspected)
}

func TestAMembersOwnPauseIsNotHeldAgainstTheAccused(t *testing.T) {
	s := newScene(t)
	s.ask(s.auditChallenge(2))
	s.run(step)
	s.now += 10 * s.patience
	s.run(step)
	s.expectState(s.asker, Trusted)
}

func TestAnOverdueChallengeIsTriedAgainAfterARestart(t *testing.T) {
	s := newScene(t)
	s.ask(s.auditChallenge(2))
	s.run(s.patience + step)
	s.asker.Tracker = NewTracker(s.asker.Config, slices.Collect(maps.Keys(s.asker.files)))
	s.expectState(s.asker, Trusted)
	if len(s.asker.challenges) != 1 {
		t.Fatalf("%d challenges were loaded", len(s.asker.challenges))
	}
	s.run(s.patience + step)
	s.expectState(s.asker, Suspected)
}

func TestAnOverdueChallengeOutlastsTwoQuickRestarts(t *testing.T) {
	s := newScene(t)
	s.ask(s.auditChallenge(2))
	s.run(s.patience + step)
	for range 2 {
		s.asker.Tracker = NewTracker(s.asker.Config, slices.Collect(maps.Keys(s.asker.files)))
		s.run(step)
	}
	s.run(s.patience)
	s.expectState(s.asker, Suspected)
}

func TestAProofClosesEveryChallenge(t *testing.T) {
	s := newScene(t)
	for i := range uint64(ownWindow + 1) {
		s.ask(s.auditChallenge(2 + i))
	}
	s.asker.Accuse(&evidence.Fork{A: evidence.TrailOf(s.target(2, []byte("a"))), B: evidence.TrailOf(s.target(2, []byte("b")))})
	s.run(step)
	s.expectState(s.asker, Exposed)
	s.ask(s.auditChallenge(99))
	if want := make([]*evidence.Answer, ownWindow+2); !slices.Equal(s.results, want) || len(s.asker.challenges) > 0 {
		t.Fatalf("the results are %v, and %d challenges remain", s.results, len(s.asker.challenges))
	}
}

func TestARelayGetsRoundABrokenLink(t *testing.T) {
	s := newScene(t)
	s.asker.cutOff = s.accused.id()
	ch := s.ask(s.auditChallenge(2))
	s.run(s.patience/2 + step)
	if s.deliveries(s.asker, ch) > 0 || s.deliveries(s.third, ch) == 0 {
		t.Fatal("the challenge did not arrive by the third replica alone")
	}
	s.answer(s.third, ch)
	if len(s.results) != 1 || s.results[0] == nil {
		t.Fatalf("the asker's results are %v", s.results)
	}
	s.expectState(s.asker, Trusted)
}

func TestARelayTakesOneChallengeOfAFirmAndNoneFromTheAccused(t *testing.T) {
	s := newScene(t)
	planted, first, second := s.auditChallenge(2), s.auditChallenge(3), s.auditChallenge(4)
	s.accused.send(s.third.peer(), planted)
	s.asker.send(s.third.peer(), first)
	s.run(s.patience/2 + step)
	s.asker.send(s.third.peer(), second)
	s.run(step)
	for ch, want := range map[*evidence.Challenge]bool{planted: false, first: true, second: false} {
		if got := s.deliveries(s.third, ch) > 0; got != want {
			t.Errorf("the challenge up to position %d was relayed: %t", ch.Audit.Target.Position, got)
		}
	}
}
