package archive

import (
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
)

// The charter says which restores the firms have signed, and not which took effect: the members may have closed their epoch after all,
// or a better disk may have turned up. Receipts show it. So entries count as given up only for an era in which the archives have one,
// or for a succession. Archives that end before that are like a backup, of which the servers keep what they may.

// A lineage has the eras of a shard that receipts show, each with the last epoch shown.
type lineage struct {
	once   sync.Once
	epochs map[int]uint64
}

// kept returns the last entry of a block that no restore has given up.
func (a *Archives) kept(k *block) uint64 {
	c := a.Charter()
	if r := c.NewestRecovery(k.shard); r == nil || r.Era <= k.era {
		return k.to.Index
	}
	epochs := a.lineageOf(k.shard)
	eras := slices.Sorted(maps.Keys(epochs))
	kept := k.to.Index
	// Each step goes from an era back to the one from which it has its base.
	for i := len(eras) - 1; i >= 0 && eras[i] > k.era; {
		then, parent := c.At(eras[i]), eras[i]-1
		if origin, ok := then.Origin(k.shard); ok && then.Founding().Version() == eras[i] {
			parent = min(parent, origin.Era)
		}
		if parent < k.era { // the successor has gone back to an earlier branch
			return 0
		}
		for i >= 0 && eras[i] > parent {
			i--
		}
		from := k.end()
		in := max(k.epoch, epochs[k.era])
		if i >= 0 && eras[i] > k.era {
			from.Era, in = eras[i], epochs[eras[i]]
		}
		kept = min(kept, ranking.Kept(then, k.shard, from, in))
	}
	return kept
}

func (a *Archives) lineageOf(shard charter.Shard) map[int]uint64 {
	found, _ := a.lineages.LoadOrStore(shard, new(lineage))
	l := found.(*lineage)
	l.once.Do(func() {
		l.epochs = map[int]uint64{}
		for c := a.Charter(); c.Predecessor() != nil; c = c.Predecessor() {
			l.epochs[c.Founding().Version()] = 0
		}
		for _, k := range slices.Backward(a.witnesses(shard)) {
			if known, ok := l.epochs[k.era]; (!ok || k.epoch > known) && a.openSection(k) != nil {
				l.epochs[k.era] = k.epoch
			}
		}
	})
	return l.epochs
}

// witnesses returns sections that show what became of each of a shard's recoveries. They are not checked yet.
func (a *Archives) witnesses(shard charter.Shard) (sections []*stored) {
	if s := a.shards[shard]; s != nil {
		return s.sections
	}
	c := a.Charter()
	for r := c.NewestRecovery(shard); r != nil; r = c.At(r.Era - 1).NewestRecovery(shard) {
		for _, one := range a.each {
			if k := a.firstAfter(one, r); k != nil {
				sections = append(sections, k)
			}
		}
	}
	return sections
}

// firstAfter returns an archive's first section from after the epoch that a recovery was to end, or nil.
// It reads the heads of at most mostSearched files, from when the server has learnt of that.
func (a *Archives) firstAfter(one *archive, r *charter.Recovery) *stored {
	const mostSearched = int(24 * time.Hour / fileEvery)
	founded, searched := a.Charter().At(r.Era).Founding().Version(), 0
	for _, v := range one.volumes[a.firstVolumeWith(one, r.Era):] {
		places, err := v.places()
		if err != nil {
			a.note(one, Damaged, "%v", err)
		}
		for _, place := range places {
			f := &file{path: v.file(place), archive: one}
			h, err := readHead(f.path, a.Charter())
			if searched++; searched > mostSearched {
				return nil
			} else if errors.Is(err, errRival) {
				continue
			} else if err != nil {
				a.noteFile(f, err)
				continue
			}
			for _, k := range h.storedIn(f) {
				if k.shard == r.Shard && k.kind == kindSection && (k.era >= r.Era || k.era >= founded && k.epoch > r.Epoch) {
					return k
				}
			}
		}
	}
	return nil
}

// firstVolumeWith returns the place of the first volume that was begun under some version of the charter, or a later one. Each amendment begins a volume.
func (a *Archives) firstVolumeWith(one *archive, version int) int {
	i, _ := slices.BinarySearchFunc(one.volumes, version, func(v volume, version int) int {
		h, err := readHead(v.file(0), a.Charter())
		if err == nil && a.Charter().Of(h.union).Founding().Version()+len(h.amendments) < version {
			return -1
		}
		return 1
	})
	return i
}
