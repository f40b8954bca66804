package archive

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// ErrNoStart says that the archives have a shard neither from its first entry nor from a sound image.
var ErrNoStart = errors.New("the archives have neither its first entries nor a whole checkpoint")

func storeFinal(f *epoch.Final, proof []byte) store.Final {
	return store.Final{Point: f.Vouches.Agreed().Point, Checkpoint: f.Vouches.Agreed().Checkpoint, Proof: proof}
}

// Restore puts a shard into an empty copy: an image, and the entries and receipts after that, which it runs. It calls commit now and then.
// It returns the last receipt. If the archives have later ones beyond a gap, that is among [Archives.Findings].
//
// An image has only each record's newest version. So it begins far enough back for the copy to have all the history that servers keep, unless a gap forbids that.
func (a *Archives) Restore(shard charter.Shard, c *store.Copy, commit func() error) (*epoch.Final, error) {
	if a.shards[shard] == nil {
		return nil, ErrNoStart
	}
	var beforeGap []*image // the last start that has worked, in case no later one does
	for pending := a.startsInOrder(shard); len(pending)+len(beforeGap) > 0; {
		if len(pending) == 0 {
			pending, beforeGap = beforeGap, nil
		}
		m := pending[0]
		pending = pending[1:]
		if err := a.restoreFrom(m, shard, c, commit); errors.Is(err, ErrNoStart) {
			continue
		} else if err != nil {
			return nil, err
		}
		reached := ranking.Rank{Era: ranking.EpochOf(c.Held().Proof).Era, Point: c.Head()}
		pending = slices.DeleteFunc(pending, func(later *image) bool { return later == nil || later.parts[0].end().Compare(reached) <= 0 })
		if beforeGap = []*image{m}; len(pending) == 0 {
			a.noteUnreached(shard, c.Head().Index)
			a.shards[shard].restoredTo = &restored{spot{reached.Era, reached.Index}, c.Clock().Wall()}
			f, err := ranking.OpenFinal(a.checker, c.Held().Proof)
			return f, errors.Join(err, commit())
		}
	}
	c.Delete()
	a.noteUnreached(shard, 0)
	return nil, ErrNoStart
}

// startsInOrder returns the images, and nil for the shard's first entry. The newest that is older than all kept history comes first, then the later ones, and then the earlier.
func (a *Archives) startsInOrder(shard charter.Shard) []*image {
	starts := append(a.starts(shard), nil)
	horizon := a.shards[shard].currentAt().Add(-a.Charter().Limits().History * 9 / 8) // versions outlast their term by up to an eighth
	first := slices.IndexFunc(starts, func(m *image) bool { return m == nil || m.parts[0].file.time.Before(horizon) })
	slices.Reverse(starts[:first+1])
	return starts
}

// restoreFrom returns ErrNoStart if the image is unsound, or if no receipt can be reached from it.
func (a *Archives) restoreFrom(m *image, shard charter.Shard, c *store.Copy, commit func() error) (err error) {
	c.Delete()
	var at place
	if m != nil {
		at, err = m.fill(a.checker, c, commit, nil)
	}
	if _, is := errors.AsType[copyFailure](err); is {
		return err
	} else if err != nil {
		a.noteBlock(m.parts[0], err)
		return ErrNoStart
	}
	err = a.walk(shard, at, func(s step) error {
		if err := follow(c, s); err != nil {
			return err
		}
		c.Truncate(reference.TimeOf(c.Clock().Wall().Add(-a.Charter().Limits().Retention)))
		return commit()
	})
	if c.KeepNewestFinal(); err == nil && c.HeldIndex() == 0 {
		return ErrNoStart
	}
	return err
}

func follow(c *store.Copy, s step) error {
	for _, e := range s.Entries {
		if s.from < e.Index && e.Index <= s.to {
			c.Append(e, store.Note{})
		}
	}
	if s.isWhole() {
		c.Settle(storeFinal(s.Final, s.Proof))
	}
	for c.Ran().Index < s.to {
		if c.Run() == nil {
			return errors.Join(fmt.Errorf("entry %d cannot be run as its receipt says: give the newest charter, and use the newest program", c.Ran().Index+1), c.Err(), c.TakeDivergence())
		}
	}
	return nil
}

func (a *Archives) noteUnreached(shard charter.Shard, reached uint64) {
	for _, k := range a.shards[shard].sections {
		if k.from.Index > reached && a.kept(&k.block) > k.from.Index {
			a.note(nil, Gap, "shard %d ends at entry %d, since no archive has those up to %d; the later ones cannot be used", shard, reached, k.from.Index)
			return
		}
	}
}
