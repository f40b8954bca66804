package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage/store"
)

func setTerm(name, value string) charter.Change {
	return charter.Change{Kind: charter.SetTerm, Name: name, Term: value}
}

// vouchForAWrite returns that of the member in a seat.
func (s *scene) vouchForAWrite(seat int) *epoch.SignedVouch {
	receipts := keep[*frame.Replies](s)
	defer s.Tamper(nil)
	s.put(alice, "k", "vouched for")
	return &(*receipts)[0].(*frame.Replies).Replies[0].Vouches[seat]
}

// expectNoLoss has Alice challenge a vouch, and demands an answer that she takes and that admits nothing.
func (s *scene) expectNoLoss(v *epoch.SignedVouch) {
	s.Helper()
	var file []byte
	challenge := proving.NewChallenge(charter.NewSigner(s.Charter(), chartertest.KeyOf(s.Charter(), alice)), v)
	s.Session(alice).Docket().Deliver(challenge, func(answer []byte) { file = answer })
	s.await("the challenge is settled", 5*second, func() bool { return file != nil })
	if answer, err := evidence.Decode(s.Charter().Union(), file); err != nil || answer.(*evidence.Answer).Loss != nil {
		s.Fatalf("the server admits a loss (%v)", err)
	}
}

func TestALongerRetentionMakesNobodyAdmitALoss(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		vouch := s.vouchForAWrite(1)
		s.Wait(10 * second)
		s.amend(setTerm("retention", "1h"))
		s.Wait(2 * second)
		s.expectNoLoss(vouch)
	})
}

func TestAWrongClockMakesNobodyAdmitALoss(t *testing.T) {
	t.Run("ahead", func(t *testing.T) {
		play(t, sim.Setting{Retention: time.Minute}, func(s *scene) {
			vouch := s.vouchForAWrite(1)
			s.Wait(20 * second)
			s.Kill(union.Councillors()...) // so that b keeps its seat
			s.SetClock(b, time.Hour)
			s.Wait(3 * second)
			s.SetClock(b, 0)
			s.expectNoLoss(vouch)
		})
	})
	t.Run("behind", func(t *testing.T) {
		play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
			vouch := s.vouchForAWrite(1)
			s.Wait(10 * second)
			s.SetClock(b, -time.Hour)
			s.expectNoLoss(vouch)
		})
	})
}

// versionsAt counts those of a key that a server has stored.
func (s *scene) versionsAt(id charter.ID, key string) int {
	stored, err := store.Open(s.Image(id), charter.NewChecker(s.Charter()), 0)
	if err != nil {
		s.Fatal(err)
	}
	record, _ := stored.Copy(0).Records().Lookup([]byte(key))
	return len(stored.Copy(0).History([]byte(key), record.Link(), 100))
}

func (s *scene) isWhole(id charter.ID) bool {
	status := s.Node(id).Status()
	return !status.Starting && len(status.Seats) == 0
}

func TestHistoryOutlivesItsServersAfterATermIsMadeLonger(t *testing.T) {
	for term, kept := range map[string]int{"history-window": 7, "history": 4} {
		t.Run(term, func(t *testing.T) {
			play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
				for _, length := range []string{"3s", "1h"} {
					s.amend(setTerm(term, length))
					for i := range 3 {
						s.put(alice, "k", fmt.Sprint(length, i))
					}
					s.Wait(10 * second)
				}
				for _, id := range (ids{a, b, c}) {
					if s.wipe(id); !s.Await(60*second, func() bool { return s.isWhole(id) }) {
						s.Errorf("server %d does not finish filling", id)
					}
					if s.Wait(2 * second); s.versionsAt(id, "k") != kept {
						s.Errorf("server %d has %d of the %d versions", id, s.versionsAt(id, "k"), kept)
					}
				}
			})
		})
	}
}

func TestNoVersionIsPassedOverOnOneServersWord(t *testing.T) {
	play(t, sim.Setting{Retention: 2 * second}, func(s *scene) {
		s.amend(setTerm("history", "3s"))
		s.amend(setTerm("history", "1h"))
		s.put(alice, "k", "new")
		s.Wait(10 * second)
		asked := map[uint64]bool{}
		s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame { // a denies that it has old versions, and b's answers are lost
			if w, ok := f.(*frame.Want); ok && from == c && slices.Equal(w.Bytes[:min(1, len(w.Bytes))], []byte("V")) {
				asked[w.ID] = true
			}
			switch supply, ok := f.(*frame.Supply); {
			case !ok || to != c || !asked[supply.ID]:
				return f
			case from == a:
				return &frame.Supply{ID: supply.ID, Bytes: []byte{1}}
			}
			return nil
		})
		if s.wipe(c); s.Await(120*second, func() bool { return s.isWhole(c) }) {
			s.Fatal("the server says that it has all the versions")
		}
		s.Tamper(nil)
		s.await("it is whole", 30*second, func() bool { return s.isWhole(c) })
		if s.Wait(2 * second); s.versionsAt(c, "k") != 2 {
			s.Fatal("it lacks the old version")
		}
	})
}

// A leader that is cut off makes many entries. The ledger goes on without them, and has checkpoints at some of their indexes.
func TestALeaderAnswersForEntriesThatItHasSetAside(t *testing.T) {
	play(t, sim.Setting{Retention: 4 * second}, func(s *scene) {
		var last *epoch.SignedVouch
		s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
			if said, ok := f.(*frame.Statements); ok && from == a && len(said.Entries) > 0 {
				vouch, _ := closing.ParseStatement(said.Parcel.Statements[0])
				last = &epoch.SignedVouch{Vouch: *vouch.(*epoch.Vouch), By: said.Parcel.Authenticator(0)}
			}
			return f
		})
		s.Wait(s.Wall().Truncate(second).Add(2*second - 5*moment).Sub(s.Wall())) // so that a checkpoint falls among those entries
		s.Cut(ids{a}, ids{b, c})
		for i := range 10 {
			s.Call(alice, put(fmt.Sprint(i), "v"), 10*second, func(*session.Result, error) {})
			s.Wait(moment)
		}
		s.Tamper(nil)
		s.await("the leader is replaced", 10*second, func() bool { return !s.isSeated(a) })
		s.Heal()
		if last.Checkpoint.Index < s.Epoch().Base.Index+4 {
			s.Fatal("too few entries are set aside")
		}
		for range 25 {
			s.Wait(second)
			s.expectNoLoss(last)
		}
	})
}
