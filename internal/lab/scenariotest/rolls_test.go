package scenariotest

import (
	"slices"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// openWithRoll has the rogue open its next epoch at home with another roll. It returns the vouches for that entry, as far as they come.
func (s *scene) openWithRoll(roll func(epoch.Epoch) []byte, watch func(from charter.ID, f frame.Frame)) *epoch.Vouches {
	s.Kill(c)
	s.await("c is replaced", 5*second, func() bool { return !s.isSeated(c) })
	s.put(alice, "k", "old")
	var opening *reference.Entry
	vouches := new(epoch.Vouches)
	s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
		watch(from, f)
		sent, isSaid := f.(*frame.Statements)
		e := s.Epoch()
		if !isSaid || !e.Seats.Has(c) {
			return f
		}
		if i := slices.IndexFunc(sent.Entries, func(o *reference.Entry) bool { return o != nil && o.Before() == e.Base }); from == a && i >= 0 {
			o := sent.Entries[i]
			opening = &reference.Entry{Index: o.Index, Prev: o.Prev, Time: o.Time, Charter: o.Charter, CharterHash: o.CharterHash, Roll: roll(e)}
			vouches[0].Vouch = epoch.Vouch{Epoch: e.Number, Point: opening.Point(), NeedsNonce: true}
			vouches[0].By = epochtest.Sign(s.Charter(), e.Seats[0], &vouches[0].Vouch, true)
			offer := s.sealedBy(e.Seats[0], &vouches[0].Vouch)
			offer.Entries = []*reference.Entry{opening}
			return offer
		}
		for i, said := range statementsIn(f) {
			if v, ok := said.(*epoch.Vouch); ok && opening != nil && v.Point == opening.Point() && from != a {
				vouches[e.Seats.Of(from)] = epoch.SignedVouch{Vouch: *v, By: sent.Parcel.Authenticator(i)}
				return nil
			}
		}
		return f
	})
	s.Start(c)
	s.await("the rogue opens an epoch at home", 30*second, func() bool { return opening != nil })
	s.Wait(3 * moment)
	return vouches
}

func TestAFollowerTakesNoRollButItsEpochs(t *testing.T) {
	play(t, sim.Setting{Rogue: a}, func(s *scene) {
		vouches := s.openWithRoll(func(e epoch.Epoch) []byte {
			e.Seats[0].Incarnation[0]++
			return e.Roll()
		}, func(charter.ID, frame.Frame) {})
		if vouches[1].By.Seal != nil || vouches[2].By.Seal != nil {
			s.Error("a follower has vouched for a roll that names a process with no seat")
		}
		s.Tamper(nil)
	})
}

// Otherwise a leader could frame its followers, by leaving the roll out.
func TestAMemberRestsOnAWatermarkOnlyIfItsLedgerNamesIt(t *testing.T) {
	for name, isNamed := range map[string]bool{"with the roll": true, "with none": false} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{Rogue: a}, func(s *scene) {
				const id = 70
				hasClaimed := false
				vouches := s.openWithRoll(func(e epoch.Epoch) []byte {
					if isNamed {
						return e.Roll()
					}
					return nil
				}, func(from charter.ID, f frame.Frame) {
					claims, ok := f.(*frame.Claims)
					hasClaimed = hasClaimed || ok && from == b && claims.ID == id && len(claims.Claims) > 0
				})
				if vouches[1].By.Seal == nil || vouches[2].By.Seal == nil {
					s.Fatal("the followers have not vouched")
				}
				e, through := s.Epoch(), reference.TimeOf(s.Wall())
				s.Wait(2 * moment)
				for _, follower := range (ids{b, c}) {
					s.Send(a, follower, &frame.Finals{Vouches: []*epoch.Vouches{vouches}})
					s.Send(a, follower, s.sealedBy(e.Seats[0], &closing.Watermark{Epoch: e.Number, Epochs: wire.Sum(wire.AppendUint([]byte{0}, e.Number)), Time: through}))
				}
				s.Send(bob, b, &frame.ClaimsAsk{
					ID: id, Query: reference.Query{Spans: reference.Spans{everything}, Through: uint64(through)}, Stop: everything.To, MayShare: true,
					Parts: []frame.Part{{Epoch: e.Number, Lines: 10, Bytes: 1 << 10}},
				})
				if s.Wait(5 * moment); hasClaimed != isNamed {
					s.Errorf("that it has claimed beyond its ledger's clock is %t", hasClaimed)
				}
				s.Tamper(nil)
			})
		})
	}
}
