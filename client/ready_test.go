package client

import (
	"errors"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
)

// In a union of seven, s1, s2 and s3 hold the one shard.
func TestNoAmendmentDoesWithoutANeededCopy(t *testing.T) {
	founded, _ := chartertest.New(7, 7, 1, 1)
	moved := chartertest.Moved(founded, 0, 0, 4)
	evict := func(name string) charter.Change { return charter.Change{Kind: charter.EvictServer, Name: name} }
	withoutFirst := founded.Waiver(0, [...]charter.ID{4, 2, 3})
	withOnlyThird, twoEvicted := founded.Waiver(0, [...]charter.ID{4, 5, 3}), chartertest.Amended(founded, evict("s1"), evict("s2"))
	waived := chartertest.Amended(founded, withoutFirst)
	type changes = []charter.Change
	for name, c := range map[string]struct {
		live    *charter.Charter
		states  string // of each server: whole, whole but unsure of the confirmed writes, recovering, on a disk that may be old, with its disk lost, silent, exposed, whole but for a gap, with spares, with a kept copy, or nothing to say
		changes changes
		refused bool
	}{
		"all are whole":                            {founded, "www----", changes{evict("s1")}, false},
		"it is gone":                               {founded, "sww----", changes{evict("s1")}, false},
		"it is gone, and a peer is recovering":     {founded, "swr----", changes{evict("s1")}, false},
		"a peer is recovering":                     {founded, "wwr----", changes{evict("s1")}, true},
		"two, while the third is recovering":       {founded, "wwr----", changes{evict("s1"), evict("s2")}, true},
		"two that are whole":                       {founded, "www----", changes{evict("s1"), evict("s2")}, true},
		"all three":                                {founded, "www----", changes{evict("s1"), evict("s2"), evict("s3")}, true},
		"a second, before the first's seat moves":  {chartertest.Amended(founded, evict("s2")), "www----", changes{evict("s1")}, true},
		"two, beside a waiver":                     {founded, "www----", changes{withOnlyThird, evict("s1"), evict("s2")}, true},
		"beside a proven liar":                     {founded, "wew----", changes{evict("s1")}, true},
		"beside two liars, and it is cut off":      {founded, "see----", changes{evict("s1")}, true},
		"a waiver that keeps only a liar":          {founded, "wer----", changes{withoutFirst}, true},
		"a waiver that unseats all three":          {founded, "www----", changes{founded.Waiver(0, [...]charter.ID{4, 5, 6})}, true},
		"a waiver without the last disk":           {founded, "rll----", changes{withoutFirst}, true},
		"a waiver with the last disk":              {founded, "lrl----", changes{withoutFirst}, false},
		"the last disk, evicted beside a waiver":   {founded, "sll----", changes{withoutFirst, evict("s1")}, true},
		"after a fork":                             {founded, "wer----", changes{evict("s1")}, true},
		"after a fork, and it is cut off":          {founded, "ser----", changes{evict("s1")}, true},
		"a proven liar":                            {founded, "err----", changes{evict("s1")}, false},
		"a stranger to the shard":                  {founded, "rrr----", changes{evict("s4")}, false},
		"a leaver, while no holder is whole":       {moved, "-rrr---", changes{evict("s1")}, true},
		"a leaver, on one holder's word":           {moved, "swll---", changes{evict("s1")}, true},
		"a leaver, on two holders' word":           {moved, "swrl---", changes{evict("s1")}, false},
		"a leaver whose versions two have":         {moved, "vgww---", changes{evict("s1")}, false},
		"a leaver whose versions one has":          {moved, "vggw---", changes{evict("s1")}, true},
		"a leaver with a copy and its history":     {moved, "kggg---", changes{evict("s1")}, true},
		"a leaver with no versions":                {moved, "-ggg---", changes{evict("s1")}, false},
		"a holder whose versions none has":         {founded, "wgg----", changes{evict("s1")}, true},
		"a holder whose versions one has":          {founded, "wwg----", changes{evict("s1")}, true},
		"such a holder, just after a restart":      {founded, "rgg----", changes{evict("s1")}, true},
		"such a holder, if it is gone":             {founded, "sgg----", changes{evict("s1")}, false},
		"a holder whose versions two have":         {founded, "gww----", changes{evict("s1")}, false},
		"a waiver for one that is gone":            {founded, "srr----", changes{withoutFirst, evict("s1")}, false},
		"a waiver that passes over the best":       {founded, "wrr----", changes{withoutFirst}, true},
		"a waiver that keeps a whole copy":         {founded, "wwr----", changes{withoutFirst}, false},
		"a waiver that keeps everybody's seats":    {founded, "wrr----", changes{founded.Waiver(0, founded.Seats(0))}, false},
		"two that answer late":                     {founded, "ssw----", changes{evict("s1"), evict("s2")}, true},
		"one that answers late, beside a liar":     {founded, "sew----", changes{evict("s1")}, true},
		"a waiver for two that were evicted":       {twoEvicted, "wwr----", changes{withOnlyThird}, false},
		"two were evicted, and a disk is lost":     {twoEvicted, "wwl----", changes{withOnlyThird}, true},
		"it is gone, beside a lost disk":           {founded, "swl----", changes{evict("s1")}, true},
		"it is gone, beside a reboot and a waiver": {founded, "sro----", changes{withoutFirst, evict("s1")}, true},
		"it is gone, beside a liar and a crash":    {founded, "ser----", changes{withoutFirst, evict("s1")}, false},
		"it is gone, beside a liar and a reboot":   {founded, "seo----", changes{withoutFirst, evict("s1")}, true},
		"it is left out, and awaited":              {waived, "swuu---", changes{evict("s1")}, true},
		"it is left out, and one holder awaits it": {waived, "swuw---", changes{evict("s1")}, false},
		"a stranger, while another is awaited":     {waived, "swuu---", changes{evict("s7")}, false},
	} {
		s := &survey{live: c.live, next: chartertest.Amended(c.live, c.changes...)}
		for i, id := range c.live.Servers() {
			server := ServerStatus{ID: id, Name: c.live.Member(id).Name, Reachable: c.states[i] != 's'}
			switch c.states[i] {
			case 'w', 'u':
				server.Whole, server.Sound = []charter.Shard{0}, []charter.Shard{0}
			case 'r', 'o':
				server.Sound = []charter.Shard{0}
			case 'l':
				server.Empty = []EmptyLog{{}}
			case 'g':
				server.Whole, server.Gaps = []charter.Shard{0}, []charter.Shard{0}
			case 'v':
				server.Spares = []charter.Shard{0}
			case 'k':
				server.Kept = []charter.Shard{0}
			case 'e':
				server.State, server.Whole = "exposed", []charter.Shard{0}
			}
			if strings.ContainsRune("wrge", rune(c.states[i])) {
				server.Intact = []charter.Shard{0}
			}
			s.servers = append(s.servers, server)
		}
		if err := s.checkCopies(); errors.Is(err, ErrNeededCopy) != c.refused {
			t.Errorf("%s: %v", name, err)
		}
	}
}
