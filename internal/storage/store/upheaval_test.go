package store_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

var upheavals = flag.Uint64("upheavals", 12, "how many false states each test of this file tries")

// A1542. This is [TestNoStateFramesOrFailsTheServerThatFillsFromIt] amid amendments and eras, in a trie of several levels, and with keys that begin with each other.
func TestNoFalseStateFramesAServerAmidAmendments(t *testing.T) {
	t.Parallel()
	for seed := range *upheavals {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			trySchemes(func(past []uint64) *scheme {
				s := newScheme(t, charter.FirstRules+uint16(seed%reference.NewestRules))
				s.keys[2], s.keys[3] = s.key+"\x00", s.key+"\x00\xff"
				var crowd []referencetest.Call
				for i := range seed / reference.NewestRules % 3 * 12 {
					crowd = append(crowd, s.client.Put(fmt.Sprint(s.ghost, i), "1"))
				}
				s.run(crowd...)
				s.upheaval = s.amendByChance
				return s.live(past)
			}, drawFrom(seed))
		})
	}
}

// A3502. The copy has often run every write itself, so that all it fetches is false.
func TestNoFalseStateFramesAServerThatIsNearlyUpToDate(t *testing.T) {
	t.Parallel()
	for seed := range *upheavals {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			draw := drawFrom(seed)
			trySchemes(func(past []uint64) *scheme {
				s := newScheme(t, reference.NewestRules).live(past)
				for range len(past) + 2 {
					s.Wait(time.Minute)
				}
				return s
			}, func(name string, least, most int) []uint64 { return draw(name, min(least, 2), min(most, 8)) })
		})
	}
}

func (s *scheme) amendByChance() {
	term := func(name string, value any) charter.Change {
		return charter.Change{Kind: charter.SetTerm, Name: name, Term: fmt.Sprint(value)}
	}
	change := charter.Change{Kind: charter.Recover, Epoch: uint64(s.Charter.Version() + 1), Term: s.Now.Wall().Add(pick(s, -time.Hour, 0, time.Minute)).Format(time.RFC3339)}
	switch s.IntN(30) {
	case 0, 1, 2:
		if change = term("quota-mib", 1+s.Charter.Version()); s.Charter.Rules() < reference.NewestRules {
			change = term("rules", reference.NewestRules)
		}
	case 3:
		change = term("history", pick(s, history, 3*history, 50*history)+time.Duration(1+s.Charter.Version())*time.Second)
	case 4:
		change.Name, s.shard.Era = "s1", s.Charter.Version()+1
	case 5:
		change.Seats, change.Base, s.shard.Era = []string{"s1", "s2", "s3"}, charter.FormatBase(s.shard.Machine.Point().Index, s.shard.Machine.Point().Hash), s.Charter.Version()+1
	default:
		return
	}
	s.Amend(chartertest.Amended(s.Charter, change))
}
