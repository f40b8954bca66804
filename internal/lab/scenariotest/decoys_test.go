package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/reference"
)

// sealedBy returns some statements under a new seal of any process, with a number above all true ones.
func (s *scene) sealedBy(p chain.Process, statements ...epoch.Statement) *frame.Statements {
	var encoded [][]byte
	for _, said := range statements {
		encoded = append(encoded, said.Append(nil))
	}
	s.forged += 2 // so that no two seem to be neighbours in a chain
	sealer := sealing.NewSealer(charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), p.Server)), p.Incarnation, 1<<40+s.forged)
	return &frame.Statements{Parcel: &sealer.Seal(chain.Nonce{1}, encoded).Revealed()[0]}
}

// statementsIn returns those of a frame that is leaving.
func statementsIn(f frame.Frame) (list []epoch.Statement) {
	if said, ok := f.(*frame.Statements); ok {
		for _, encoded := range said.Parcel.Statements {
			if statement, err := closing.ParseStatement(encoded); err == nil {
				list = append(list, statement)
			}
		}
	}
	return list
}

// The leader forks. Each follower's side comes after a vouch for the same entry that names the epoch before.
func TestFollowersCloseThoughAForkCameBehindVouchesOfAnotherEpoch(t *testing.T) {
	for name, restarts := range map[string]ids{"none restarts": nil, "both restart": {b, c}} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: a}, func(s *scene) {
				f := s.forger()
				s.Wait(moment)
				s.Cut(ids{b}, ids{c})
				end := f.vouched[b]
				for i, follower := range (ids{b, c}) {
					side := f.extend(end, 1, make(reference.Value, reference.SaltSize+1+i))
					vouch := epoch.Vouch{Epoch: s.Epoch().Number, Point: side, NeedsNonce: true}
					decoy := vouch
					decoy.Epoch--
					offer := s.sealedBy(f.process, &decoy, &vouch)
					offer.Entries = []*reference.Entry{f.entries[side], f.entries[side]}
					s.Send(a, follower, offer)
				}
				s.await("each has vouched for its side", second, func() bool { return f.vouched[b].Index > end.Index && f.vouched[c].Index > end.Index })
				s.Isolate(a)
				s.Kill(restarts...)
				s.Start(restarts...)
				s.expectFollowersToClose()
			})
		})
	}
}

// The rogue lets its peers sign the true base. It then reports one entry more, signs that base, and only then consents.
func TestAShardIsFoundedThoughARogueSignsALongerFirstBase(t *testing.T) {
	t.Parallel()
	setting := sim.Setting{Rogue: a}
	s := &scene{T: t, Stage: sim.NewStage(1, setting, storyOf(t)), setting: setting}
	f := &forger{scene: s, entries: map[reference.Point]*reference.Entry{}, vouched: map[charter.ID]reference.Point{}, signed: map[charter.ID]bool{}}
	var report closing.Report
	f.tamper = func(from, _ charter.ID, sent frame.Frame) frame.Frame {
		said := statementsIn(sent)
		if from != a || !slices.ContainsFunc(said, func(said epoch.Statement) bool { _, number := said.Within(); return number == 0 }) {
			return sent
		}
		if sent.(*frame.Statements).Parcel.Seal.Number > 1<<40 {
			return sent
		}
		if own, ok := said[0].(*closing.Report); ok && len(own.Wishes) > 0 {
			report = *own
		}
		return nil
	}
	s.Tamper(f.see)
	s.await("the rogue has a wish", 10*second, func() bool { return len(report.Wishes) > 0 })
	lie, seats := report, report.Wishes[0]
	tellPeers := func(statements ...epoch.Statement) {
		s.Send(a, b, s.sealedBy(seats[0], statements...))
		s.Send(a, c, s.sealedBy(seats[0], statements...))
	}
	tellPeers(&lie)
	s.await("its peers have signed", second, func() bool { return f.signed[b] && f.signed[c] })
	lie.End = f.extend(lie.End, 1)
	tellPeers(&lie)
	s.Wait(5 * moment)
	tellPeers(&epoch.Successor{Next: epoch.Epoch{Number: 1, Base: lie.End, Seats: seats}}, &closing.Consent{Number: 1})

	s.await("the shard has an epoch", 10*second, func() bool { return s.Epoch().Number > 0 })
	s.put(alice, "k", "new")
	if breach := s.End(); breach != nil {
		t.Error("the oracle finds a breach of", breach)
	}
}
