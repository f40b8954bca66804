package client

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A Tear is a transaction of which some writes are there, and others are not. Only a disaster that loses writes leaves one.
type Tear struct {
	Revision uint64
	Kept     []*reference.Version // in order of key
	// Lost are the shards that should have a write of it, and have none. Unsure are those where it was only to delete, which does nothing to an absent key.
	Lost, Unsure []charter.Shard
}

// A TearSearch is what [Client.Torn] has found among the transactions that wrote to several shards After one revision and Through another.
type TearSearch struct {
	After, Through uint64
	Checked        int
	Tears          []Tear // in order of revision
	// Unchecked has each shard that no longer keeps some of those versions, with the highest revision of any. Its writes up to there are not judged.
	// They have expired, or were lost before a `recover`.
	Unchecked map[charter.Shard]uint64

	losses map[charter.Shard][]*loss
}

// shardsAtOnce is how many shards' histories are read at a time.
const shardsAtOnce = 32

// Torn finds the transactions after a revision that a `recover` or a restore has torn. It goes back as far as versions are kept,
// which no term tells: a key's newest version stays for ever, and no version ages during an outage.
// The client must have the right to read every key.
//
// Each version names the shards on which its transaction wrote, and no two transactions have one revision. So a first pass over all
// versions need only count the shards of each revision. A second fetches the versions of those that fall short.
func (c *Client) Torn(ctx context.Context, after uint64) (*TearSearch, error) {
	through, err := c.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	s := &TearSearch{After: min(after, through), Through: through, Unchecked: map[charter.Shard]uint64{}}
	s.losses = lossesOf(c.Charter(), max(0, time.Until(reference.Time(through).Wall())))
	unseen := map[uint64]int{} // shards, by revision
	err = c.eachPart(ctx, s, func(revision uint64, versions []*reference.Version) {
		if unseen[revision] == 0 {
			s.Checked, unseen[revision] = s.Checked+1, len(writtenBy(versions[0].Part))
		}
		if unseen[revision]--; unseen[revision] == 0 {
			delete(unseen, revision)
		}
	})
	if err != nil || len(unseen) == 0 {
		return s, err
	}
	kept := map[uint64][]*reference.Version{}
	err = c.eachPart(ctx, s, func(revision uint64, versions []*reference.Version) {
		if unseen[revision] > 0 {
			kept[revision] = append(kept[revision], versions...)
		}
	})
	for _, revision := range slices.Sorted(maps.Keys(kept)) {
		if t := s.tearOf(c.Charter(), kept[revision]); len(t.Lost)+len(t.Unsure) > 0 {
			s.Tears = append(s.Tears, t)
		}
	}
	return s, err
}

// writtenBy returns the shards on which a transaction has put, added or deleted, each with whether it has only deleted.
func writtenBy(p *reference.Part) map[charter.Shard]bool {
	shards := map[charter.Shard]bool{}
	for i, shard := range p.Shards {
		if p.Ops[i] != Get {
			shards[shard] = p.Ops[i] == Delete
		}
	}
	return shards
}

func (s *TearSearch) tearOf(c *charter.Charter, kept []*reference.Version) Tear {
	slices.SortFunc(kept, func(a, b *reference.Version) int { return cmp.Compare(string(a.Write.Key), string(b.Write.Key)) })
	t, part := Tear{Revision: kept[0].Revision, Kept: kept}, kept[0].Part
	missing := writtenBy(part)
	for _, v := range kept {
		delete(missing, c.ShardOf(v.Write.Key))
	}
	maps.DeleteFunc(missing, func(shard charter.Shard, _ bool) bool { return t.Revision <= s.Unchecked[shard] })
	mayBeTorn := slices.ContainsFunc(part.Shards, func(shard charter.Shard) bool {
		return slices.ContainsFunc(s.losses[shard], func(l *loss) bool { return l.mayHave(t.Revision) })
	})
	for _, shard := range slices.Sorted(maps.Keys(missing)) {
		if onlyDeletes := missing[shard]; !onlyDeletes {
			t.Lost = append(t.Lost, shard)
		} else if mayBeTorn {
			t.Unsure = append(t.Unsure, shard)
		}
	}
	return t
}

// eachPart calls take with each shard's versions of each transaction that a search concerns, one call at a time.
func (c *Client) eachPart(ctx context.Context, s *TearSearch, take func(revision uint64, versions []*reference.Version)) error {
	var taking sync.Mutex
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(shardsAtOnce)
	for shard := range charter.Shard(c.Charter().Shards()) {
		reading.Go(func() error {
			parts := map[uint64][]*reference.Version{}
			unkept, err := c.eachVersion(ctx, shard, s, func(v *reference.Version) {
				for _, l := range s.losses[shard] {
					l.narrow(v)
				}
				if v.Part != nil && len(writtenBy(v.Part)) > 1 {
					parts[v.Revision] = append(parts[v.Revision], v)
				}
			})
			taking.Lock()
			defer taking.Unlock()
			if unkept > s.Unchecked[shard] {
				s.Unchecked[shard] = unkept
			}
			for revision, versions := range parts {
				take(revision, versions)
			}
			return err
		})
	}
	return reading.Wait()
}

// eachVersion goes through the keys that have changed, and back through the history of each. A recovered shard gives no feed of what came before.
// It returns the highest revision of a version that is not kept, or 0.
func (c *Client) eachVersion(ctx context.Context, shard charter.Shard, s *TearSearch, take func(*reference.Version)) (unkept uint64, err error) {
	q := reference.Query{Spans: reference.Spans{reference.Prefix(nil)}, After: s.After, Through: s.Through}
	if c.Charter().NewestRecovery(shard) != nil || s.Through-s.After > uint64(c.Charter().Limits().History) {
		q.After = 0 // nor does it say which keys have changed since then, and no shard may for so old a revision
	}
	for start := ""; start != reference.EndOfKeys; {
		page, err := c.Page(ctx, shard, q, start)
		if err != nil {
			return 0, err
		}
		for _, row := range page.Rows {
			newest, err := reference.ParseVersion(slices.Clone(row.Version)) // so that it does not hold on to the page's values
			if err != nil {
				return 0, err
			}
			if newest.Revision > s.After {
				take(newest)
			}
			end, err := c.eachEarlier(ctx, newest, s.After, take)
			if err != nil {
				return 0, err
			}
			unkept = max(unkept, end)
		}
		start = page.End()
	}
	return unkept, nil
}

func (c *Client) eachEarlier(ctx context.Context, v *reference.Version, after uint64, take func(*reference.Version)) (unkept uint64, err error) {
	for limit := 4; v.OfKey.Revision > after; limit = min(4*limit, frame.MaxVersions) {
		earlier, err := c.versions(ctx, v.Write.Key, v.OfKey, limit, saltWords{})
		if err != nil {
			return 0, fmt.Errorf("the history of %q at revision %d: %w", v.Write.Key, v.OfKey.Revision, err)
		}
		if len(earlier) == 0 {
			return v.OfKey.Revision, nil
		}
		for _, v = range earlier {
			if v.Revision > after {
				take(v)
			}
		}
	}
	return 0, nil
}
