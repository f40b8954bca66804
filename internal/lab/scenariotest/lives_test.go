package scenariotest

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func putIfVersion(key string, version uint64, value, idempotencyKey string) session.Txn {
	return session.Txn{
		If:   []session.Compare{{Key: []byte(key), Target: reference.FieldVersion, Number: int64(version)}},
		Then: []session.Action{{Kind: reference.Put, Key: []byte(key), Value: []byte(value)}}, IdempotencyKey: idempotencyKey,
	}
}

func (s *scene) expectBranch(txn session.Txn, branch session.Branch) *session.TxnResult {
	s.Helper()
	r, err := s.compare(txn, 10, nil)
	if err != nil || r.Branch != branch {
		s.Fatalf("the transaction gives %+v, %v", r, err)
	}
	return r
}

// W2743.
func TestNoGuardHoldsOnTheVersionOfAKeyThatARestoreHasLostWhole(t *testing.T) {
	play(t, sim.Setting{Rules: charter.FourthRules}, func(s *scene) {
		s.loseAllSince(func() { s.put(alice, "new", "lost") })
		s.expectBranch(putIfVersion("new", 1, "blind", ""), session.Else)
		revision := s.put(alice, "new", "unseen")
		for restores := range 2 {
			if restores > 0 { // which keeps the second life
				s.expectWhole()
				s.loseAllSince(func() {})
			}
			for _, idempotencyKey := range []string{"", "once"} {
				if _, err := s.compare(putIfVersion("new", 1, "blind", idempotencyKey), 10, nil); !errors.Is(err, session.ErrInvalid) {
					s.Error("the guard gives", err)
				}
			}
			s.expect(bob, "new", "unseen")
		}
		s.expectBranch(putIfVersion("new", 2, "blind", ""), session.Else)
		pinned := putIfVersion("new", 1, "seen", "once")
		pinned.If = append(pinned.If, session.Compare{Key: []byte("new"), Target: reference.FieldCreated, Number: int64(revision)})
		s.expectBranch(pinned, session.Then)
	})
}

// W2743: its refusal spares the keys that were kept, and repeats from either side of the restore.
func TestVersionsOfAKeyThatARestoreHasKeptAreStillCompared(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle does not see these transactions
		if s.Charter().Rules() < charter.FourthRules {
			s.amend(setTerm("rules", "4"))
			s.Wait(2 * second)
		}
		before, after := putIfVersion("k", 1, "second", "before"), putIfVersion("k", 2, "third", "after")
		revisions := []uint64{s.expectBranch(before, session.Then).Revision}
		s.Wait(2 * second)
		s.loseAllSince(func() { s.put(alice, "k", "lost") })
		revisions = append(revisions, s.expectBranch(after, session.Then).Revision)
		for i, txn := range []session.Txn{before, after} {
			if r := s.expectBranch(txn, session.Then); !r.Repeated || r.Revision != revisions[i] {
				s.Errorf("the repeat of %q gives %+v", txn.IdempotencyKey, r)
			}
			if _, err := s.compare(putIfVersion("k", 3, "other", txn.IdempotencyKey), 10, nil); !errors.Is(err, session.ErrReused) {
				s.Error("another transaction under its key gives", err)
			}
		}
		s.expectBranch(putIfVersion("k", 3, "blind", ""), session.Else)
		s.expectBranch(putIfVersion("k", s.must(bob, get("k")).Version, "fourth", ""), session.Then)
		s.expectBranch(putIfVersion("absent", 0, "created", ""), session.Then)
	})
}

// W2743.
func TestVersionsAreComparedInASuccessorThatHasLostNothing(t *testing.T) {
	play(t, sim.Setting{Rules: charter.FourthRules}, (*scene).compareAVersionInAWholeSuccessor)
}

// H3542.
func TestVersionsAreComparedInAWholeSuccessorUnderEarlierRules(t *testing.T) {
	play(t, sim.Setting{Rules: thirdRules}, (*scene).compareAVersionInAWholeSuccessor)
}

func (s *scene) compareAVersionInAWholeSuccessor() {
	s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's entries
	left := map[charter.ID]*disk.Memory{b: s.Image(b), c: s.Image(c)}
	s.found(s.successorAt(s.Charter(), s.successorsBase(left[b], left[c])), left)
	s.put(alice, "new", "first")
	s.expectBranch(putIfVersion("new", 1, "second", ""), session.Then)
}
