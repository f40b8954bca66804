package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A padder makes valid entries that go on from the leader's ledger, each with as many steps as fit. They do nothing.
type padder struct {
	*reference.Machine
	s *scene
}

// newPadder fetches the ledger from a follower, and runs it.
func (s *scene) newPadder(heard *wiretap) *padder {
	s.Helper()
	entries := map[uint64]*reference.Entry{}
	heard.then = func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if supply, ok := f.(*frame.Supply); ok {
			for _, e := range supply.Entries {
				entries[e.Index] = e
			}
		}
		return f
	}
	s.put(alice, "k", "new")
	head := heard.highest(a).Point
	s.Send(a, b, &frame.Want{Need: frame.NeedEntries, To: head, Urgent: true})
	s.await("the ledger is supplied", second, func() bool { return entries[1] != nil })
	heard.then = nil
	state, _ := trie.Open(nil)
	m, err := reference.Open(charter.NewChecker(s.Charter()), 0, state, reference.Checkpoint{}, epoch.Notarize)
	for err == nil && m.Point() != head {
		err = m.Pass(entries[m.Point().Index+1])
	}
	if err != nil || heard.highest(a).Point != head {
		s.Fatal("the ledger has not been run to its end:", err)
	}
	return &padder{m, s}
}

func (p *padder) next() (*reference.Entry, *reference.Outcome) {
	step := &reference.Step{Receipts: make([]reference.Receipt, reference.MaxTxnKeys)}
	requests := slices.Repeat([]reference.Request{{Op: reference.Transact, Client: a, Step: step}}, reference.MaxSteps/step.Size())
	e := &reference.Entry{Index: p.Point().Index + 1, Prev: p.Point().Hash, Requests: requests}
	o, err := p.Run(e)
	if err != nil {
		p.s.Fatal(err)
	}
	return e, o
}

// beyondEvidence is more of a padder's entries than evidence can hold.
const beyondEvidence = evidence.MaxSegment/reference.MaxSteps + 8

// showsLedger has Bob challenge a vouch, and reports whether its signer answers with a replay.
func (s *scene) showsLedger(v *epoch.SignedVouch) bool {
	var file []byte
	s.Do(bob, func(client *session.Session) {
		client.Docket().Deliver(proving.NewChallenge(client.Signer(), v), func(answer []byte) { file = answer })
	})
	s.Await(3*second, func() bool { return file != nil })
	item, _ := evidence.Decode(s.Charter().Union(), file)
	answer, ok := item.(*evidence.Answer)
	return ok && answer.Segment != nil
}

// A2072.
func TestAFollowerCanDefendItsHighestVouchThoughItGetsNoReceipts(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		heard := s.tap()
		p := s.newPadder(heard)
		start := p.Point().Index
		for range beyondEvidence {
			e, o := p.next()
			s.leadAs(e, o.Root, o.Checkpoint)
		}
		s.Cut(servers, servers) // or the next epoch would bring a receipt
		s.Wait(5 * moment)
		s.Kill(a)
		for _, v := range []*epoch.SignedVouch{heard.highest(b), heard.highest(c)} {
			if v.Point.Index < start+5 || !s.showsLedger(v) {
				s.Errorf("server %d does not show the ledger behind its vouch for entry %d, padded from %d", v.By.Seal.Server, v.Point.Index, start)
			}
		}
		s.Heal()
		s.expect(bob, "k", "new")
		s.expectTrusted(b, c)
	})
}

// A2073.
func TestALeaderGetsNoLieRunThatIsTooFarToProve(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		heard := s.tap()
		p := s.newPadder(heard)
		for range beyondEvidence {
			e, _ := p.next()
			s.leadAs(e, wire.Hash{}, reference.Checkpoint{})
		}
		lie, _ := p.next()
		s.leadAs(lie, wire.Hash{1}, reference.Checkpoint{Index: lie.Index, Root: wire.Hash{1}})
		s.Wait(5 * moment)
		s.Kill(a)
		wasRun := slices.ContainsFunc(slices.Concat(heard.vouches[b], heard.vouches[c]), func(v *epoch.SignedVouch) bool { return v.Point == lie.Point() })
		s.await("a lie that was run is proven", 60*second, func() bool { return !wasRun || s.Node(b).Docket().State(a) == docket.Exposed })
		s.expect(bob, "k", "new")
		s.put(bob, "k", "newer")
		s.expectTrusted(b, c)
	})
}
