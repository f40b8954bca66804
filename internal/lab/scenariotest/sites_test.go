package scenariotest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
)

// playAtLarge is [play] for a union of many shards, which are all at home.
func playAtLarge(t *testing.T, setting sim.Setting, script func(*scene)) {
	t.Parallel()
	s := &scene{T: t, Stage: sim.NewStage(0, setting, storyOf(t)), setting: setting}
	defer func() {
		if breach := s.End(); breach != nil {
			t.Error("the oracle finds a breach of", breach)
		}
	}()
	s.Wait(second)
	s.await("all shards are at home", 20*second, s.areAllAtHome)
	s.expectWrites(5*second, s.everyShard())
	s.Wait(second)
	script(s)
}

func (s *scene) everyShard() (all []charter.Shard) {
	for shard := range charter.Shard(s.Charter().Shards()) {
		all = append(all, shard)
	}
	return all
}

func (s *scene) areAllAtHome() bool {
	return !slices.ContainsFunc(s.everyShard(), func(shard charter.Shard) bool {
		e := s.EpochOf(shard)
		return e == nil || e.Number == 0 || e.Seats.Servers() != s.Charter().Home(shard)
	})
}

func (s *scene) keyOn(shard charter.Shard) string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("k", i); s.Charter().ShardOf([]byte(key)) == shard {
			return key
		}
	}
}

// expectWrites demands that each of some shards takes a write within a time.
func (s *scene) expectWrites(within time.Duration, shards []charter.Shard) {
	s.Helper()
	began, waiting := s.Wall(), slices.Clone(shards)
	for _, shard := range shards {
		s.Call(s.Charter().Clients()[0], put(s.keyOn(shard), "new"), within, func(_ *session.Result, err error) {
			waiting = slices.DeleteFunc(waiting, func(other charter.Shard) bool { return other == shard && err == nil })
		})
	}
	if !s.Await(within, func() bool { return len(waiting) == 0 }) {
		s.Fatalf("shards %v take no write within %v", waiting, within)
	}
	s.Log(len(shards), "shards took a write within", s.Wall().Sub(began))
}

// listeners returns the servers and councillors that something is true of.
func (s *scene) listeners(is func(*charter.Member) bool) ids {
	c := s.Charter()
	return slices.DeleteFunc(slices.Concat(c.Servers(), c.Councillors()), func(id charter.ID) bool { return !is(c.Member(id)) })
}

func (s *scene) inSite(site string) ids {
	return s.listeners(func(m *charter.Member) bool { return m.Site == site })
}

func TestEveryShardOutlivesOneSiteOfFour(t *testing.T) {
	for name, lose := range map[string]func(*scene, ...charter.ID){"it dies": (*scene).Kill, "it is cut off": (*scene).Isolate} {
		t.Run(name, func(t *testing.T) {
			playAtLarge(t, sim.Setting{Firms: 8, Servers: 16, Shards: 16, Sites: 4}, func(s *scene) {
				lost := s.inSite("site3")
				lose(s, lost...)
				s.expectWrites(2*second, s.everyShard())
				for _, shard := range s.everyShard() {
					c, seats := s.Charter(), s.EpochOf(shard).Seats.Servers()
					if charter.Crowding(c.Member(seats[0]).Site, c.Member(seats[1]).Site, c.Member(seats[2]).Site) > 0 {
						s.Errorf("shard %d has two of %v in one site, though three are left", shard, seats)
					}
				}
				s.Heal()
				s.Start(lost...)
				s.await("all shards are at home again", 30*second, s.areAllAtHome)
			})
		})
	}
}

func TestARunningUnionIsGivenSites(t *testing.T) {
	playAtLarge(t, sim.Setting{Firms: 4, Servers: 16, Shards: 8}, func(s *scene) {
		var changes []charter.Change
		for i, id := range s.Charter().Servers() { // the worst case: neighbours share a site
			changes = append(changes, charter.Change{Kind: charter.SetSite, Name: s.Charter().Called(id), Site: fmt.Sprint("site", 1+i/4)})
		}
		s.amend(changes...)
		for moves := 0; !s.areAllAtHome(); moves++ {
			if s.expectWrites(second, s.everyShard()); moves > 30 {
				s.Fatal("the shards do not reach their new homes")
			}
			s.Wait(second)
		}
		s.Kill(s.inSite("site1")...)
		s.expectWrites(2*second, s.everyShard())
	})
}

func TestShardsWithTwoMembersServeAfterARestartWithoutTwoFirms(t *testing.T) {
	playAtLarge(t, sim.Setting{Firms: 8, Servers: 16, Shards: 16, Sites: 4}, func(s *scene) {
		isDown := func(m *charter.Member) bool { return m.Firm == 2 || m.Firm == 3 }
		s.Kill(s.listeners(func(*charter.Member) bool { return true })...)
		s.Wait(3 * second)
		s.Start(s.listeners(func(m *charter.Member) bool { return !isDown(m) })...)
		s.expectWrites(10*second, slices.DeleteFunc(s.everyShard(), func(shard charter.Shard) bool {
			home := s.Charter().Home(shard)
			return len(slices.DeleteFunc(home[:], func(id charter.ID) bool { return isDown(s.Charter().Member(id)) })) < 2
		}))
	})
}
