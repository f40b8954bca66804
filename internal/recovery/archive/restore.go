package archive

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/ranking"
	"quayside.example/ledgerwatch/internal/store"
)

// ErrNoStart says that the archives have a shard neither from its first entry nor from a sound image.
var ErrNoStart = errors.New("the archives have neither its first entries nor a whole checkpoint")

func storeFinal(f *epoch.Final, proof []byte) store.Final {
	return store.Final{Point: f.Vouches.Agreed().Point, Checkpoint: f.Vouches.Agreed().Checkpoint, Proof: proof}
}

// Restore puts a shard into an empty copy: the newest image, and the entries and receipts after that, which it runs. It calls commit now and then.
// It returns the last receipt. If the archives have later ones beyond a gap, that is among [Archives.Findings].
func (a *Archives) Restore(shard charter.Shard, c *store.Copy, commit func() error) (*epoch.Final, error) {
	if a.shards[shard] == nil {
		return nil, ErrNoStart
	}
	for _, m := range append(a.starts(shard), nil) {
		c.Delete()
		var at place
		var err error
		if m != nil {
			at, err = m.fill(a.checker, c, commit, nil)
		}
		if _, is := errors.AsType[copyFailure](err); is {
			return nil, err
		} else if err != nil {
			a.noteBlock(m.parts[0], err)
			continue
		}
		if err := a.walk(shard, at, func(s step) error { return follow(c, s, commit) }); err != nil {
			return nil, err
		}
		if c.KeepNewestFinal(); c.HeldIndex() > 0 {
			a.noteUnreached(shard, c.Head().Index)
			f, err := ranking.OpenFinal(a.checker, c.Held().Proof)
			return f, errors.Join(err, commit())
		}
	}
	c.Delete()
	return nil, ErrNoStart
}

func follow(c *store.Copy, s step, commit func() error) error {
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
	return commit()
}

func (a *Archives) noteUnreached(shard charter.Shard, reached uint64) {
	for _, k := range a.shards[shard].sections {
		if k.from.Index > reached && a.kept(&k.block) > k.from.Index {
			a.note(nil, Gap, "shard %d ends at entry %d, since no archive has those up to %d; the later ones cannot be used", shard, reached, k.from.Index)
			return
		}
	}
}
