package scenariotest

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestTwoMembersFindAThirdWhenAllCandidatesAreDown(t *testing.T) {
	t.Parallel()
	findAThird(t, false)
}

func TestTwoMembersPassOverAThirdThatHasNoRoom(t *testing.T) {
	t.Parallel()
	findAThird(t, true)
}

func findAThird(t *testing.T, someHaveNoRoom bool) {
	for seed := range labtest.Seeds(uint64(3)) {
		s := sim.NewStage(seed, sim.Setting{Servers: 14}, sim.Options{})
		union := s.Charter()
		put := func(when string) {
			isDone := false
			s.Call(union.Clients()[0], session.Op{Kind: reference.Put, Key: []byte("k"), Value: []byte(when)}, 5*second, func(_ *session.Result, err error) {
				isDone = err == nil
			})
			if !s.Await(5*second, func() bool { return isDone }) {
				t.Fatalf("seed %d: no put succeeds %s", seed, when)
			}
		}
		s.Wait(second)
		put("at first")

		// Of the others, all but the last two are down as well.
		home, candidates := union.Home(0), union.Candidates(0)
		others := slices.DeleteFunc(slices.Clone(union.Servers()), func(id charter.ID) bool { return slices.Contains(candidates, id) })
		down := slices.Concat(home[seed:seed+1], candidates[charter.Seats:], others[:len(others)-2])
		if someHaveNoRoom { // those run: a candidate, and a server beyond them
			s.FillDisk(down[1], time.Hour)
			s.FillDisk(down[len(down)-1], time.Hour)
			down = slices.Delete(down[:len(down)-1], 1, 2)
		}
		s.Kill(down...)
		put("with every spare candidate down")
		s.Start(down...)
		if !s.Await(60*second, func() bool { return new(s.Epoch()).Seats.Servers() == home }) {
			t.Fatalf("seed %d: the shard does not go home", seed)
		}
		put("at home again")
		if breach := s.End(); breach != nil {
			t.Fatalf("seed %d: %v", seed, breach)
		}
	}
}

// H1283: of 42 servers only two members run, and the last in line of another firm.
func TestTwoMembersTryEveryServer(t *testing.T) {
	t.Parallel()
	s := &scene{T: t, Stage: sim.NewStage(0, sim.Setting{Servers: 42}, sim.Options{})}
	all, home, client := s.Charter(), s.Charter().Home(0), s.Charter().Clients()[0]
	s.Wait(second)
	s.put(client, "k", "old")
	others := slices.DeleteFunc(slices.Clone(all.Servers()), func(id charter.ID) bool {
		return all.Member(id).Firm == all.Member(home[0]).Firm || all.Member(id).Firm == all.Member(home[1]).Firm
	})
	s.Kill(others[:len(others)-1]...)
	if _, err := s.try(client, get("k"), 40*second); err != nil || !s.isSeated(others[len(others)-1]) {
		t.Errorf("a get gives %v in %+v", err, s.Epoch())
	}
	if breach := s.End(); breach != nil {
		t.Error(breach)
	}
}

// H461: it hears neither member that has lost its disk, and only the stand-in has the ledger since its own.
func TestAFormerMemberCatchesUpThoughItHearsNoLostMember(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.loseAllButAStandIn()
		s.wipe(a, b)
		s.Cut(ids{c}, ids{a, b})
		s.drain(c)
		s.Start(c, x)
		s.recoverAsAdvised()
		s.expect(bob, "k", "new")
	})
}
