package archive

import (
	"cmp"
	"slices"

	"quayside.example/ledgerwatch/charter"
)

// A step is the part of a section by which a walk goes on.
type step struct {
	*Section
	era      int
	from, to uint64 // it takes the entries in (from, to]
}

func (s step) isWhole() bool { return s.to == s.Entries[len(s.Entries)-1].Index }

// walk visits a shard's ledger from a place on, as far as any archive has it with receipts, and as no restore has given it up.
func (a *Archives) walk(shard charter.Shard, at place, visit func(step) error) error {
	rest := a.shards[shard].sections
	var open []*stored // those that begin at or before the place, and may go beyond it
	for {
		for ; len(rest) > 0 && rest[0].from.Index <= at.Index; rest = rest[1:] {
			if rest[0].to.Index > at.Index {
				open = append(open, rest[0])
			}
		}
		open = slices.DeleteFunc(open, func(k *stored) bool { return a.kept(&k.block) <= at.Index })
		if len(open) == 0 {
			return nil
		}
		best := slices.MaxFunc(open, func(x, y *stored) int { return cmp.Or(cmp.Compare(x.era, y.era), cmp.Compare(x.to.Index, y.to.Index)) })
		open = slices.DeleteFunc(open, func(k *stored) bool { return k == best })
		s := a.openSection(best)
		switch {
		case s == nil || s.pointAt(at.Index) != at.Point:
		case s.runningAt(at.Index) != at.running:
			a.noteBlock(best, errLeavesOut)
		default:
			end := a.kept(&best.block)
			if err := visit(step{s, best.era, at.Index, end}); err != nil {
				return err
			}
			at = s.placeAt(end)
		}
	}
}

// openSection returns a section that its receipt proves, or notes why not and returns nil.
func (a *Archives) openSection(k *stored) *Section {
	s, err := k.readSection()
	if err == nil {
		err = s.check(a.checker, &k.block)
	}
	if err != nil {
		a.noteBlock(k, err)
		return nil
	}
	return s
}

// starts returns the images from which a shard's present ledger can be followed, the newest first.
func (a *Archives) starts(shard charter.Shard) []*image {
	return slices.DeleteFunc(slices.Clone(a.shards[shard].images), func(m *image) bool { return a.kept(&m.parts[0].block) < m.point().Index })
}
