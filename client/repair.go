package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Discards is what a shard's replicas say that they have given up, and its keys' histories lack.
type Discards struct {
	Shard  charter.Shard    `json:"shard"`
	Writes []DiscardedWrite `json:"writes"` // oldest first
	Asked  []string         `json:"asked"`  // the replicas that answered
	Silent []string         `json:"silent"` // and those that did not
	// Cut says that a replica has more than it may send. The newest are listed.
	Cut bool `json:"cut"`
}

// A DiscardedWrite is signed by its writer. That a replica once had it in its log, at that revision,
// is only that replica's word.
type DiscardedWrite struct {
	Key       []byte               `json:"key_base64"`
	Write     evidence.SignedWrite `json:"write"`
	GivenUpBy string               `json:"given_up_by"`
	// Checked says that the key's history was searched for it, and lacks it. It is false
	// if this client may not read the key, or the history could not be had.
	Checked bool `json:"checked"`
	// Revision is the key's now, or 0 if it is absent: the condition for writing again.
	Revision uint64 `json:"revision"`
	// Since is the last few versions that the key has had on the surviving branch since the
	// two parted, oldest first. They were decided without this write, and may be wrong.
	Since []evidence.SignedWrite `json:"since"`
}

const (
	maxSince     = 5
	maxSearching = 16 // keys at once
)

// Discarded lists the writes of a shard that a fork, or a waiver, has undone. A proven liar is not asked.
func (c *Client) Discarded(ctx context.Context, shard charter.Shard) (*Discards, error) {
	if int(shard) >= c.Charter().Shards() {
		return nil, fmt.Errorf("%w: there is no shard %d", ErrInvalid, shard)
	}
	d := &Discards{Shard: shard, Writes: []DiscardedWrite{}, Asked: []string{}, Silent: []string{}}
	byKey, listed := map[string]*discards{}, map[string]bool{}
	for _, server := range c.holders(shard) {
		name := c.Charter().Member(server).Name
		answer, err := c.askVersions(ctx, server, func(id uint64) frame.Frame { return &frame.DiscardedAsk{ID: id, Shard: shard} })
		if err != nil {
			return nil, err
		} else if answer == nil {
			d.Silent = append(d.Silent, name)
			continue
		}
		d.Asked, d.Cut = append(d.Asked, name), d.Cut || len(answer.Versions) >= frame.MaxVersions
		for _, b := range answer.Versions {
			v, err := replica.ParseVersion(b)
			if err != nil || listed[bodyOf(v)] || c.Charter().ShardOf(wire.Sum(v.Write.Key)) != shard || !v.Write.Signed(c.loop.Checker) {
				continue
			}
			key := string(v.Write.Key)
			listed[bodyOf(v)], byKey[key] = true, cmp.Or(byKey[key], new(discards))
			byKey[key].writes = append(byKey[key].writes, discard{v, name})
		}
	}

	var searching sync.WaitGroup
	turns := make(chan struct{}, maxSearching)
	for _, k := range byKey {
		turns <- struct{}{}
		searching.Go(func() {
			k.search(ctx, c)
			<-turns
		})
	}
	searching.Wait()
	parted := uint64(math.MaxUint64) // the branches had parted by this revision
	for _, k := range byKey {
		for _, w := range k.writes {
			parted = min(parted, w.Revision)
		}
	}
	for _, k := range byKey {
		d.Writes = append(d.Writes, k.describe(c.Charter(), parted)...)
	}
	slices.SortFunc(d.Writes, func(a, b DiscardedWrite) int {
		return cmp.Or(cmp.Compare(a.Write.Revision, b.Write.Revision), bytes.Compare(a.Key, b.Key))
	})
	return d, nil
}

func bodyOf(v *replica.Version) string { return string(v.Write.AppendBody(nil)) }

// discards is one key's discarded writes, and what its history shows.
type discards struct {
	writes   []discard
	newest   []*replica.Version // the last few, newest first
	unsought uint64             // the highest revision that was not searched
}

type discard struct {
	*replica.Version
	server string
}

// search drops the writes that the key's history has. A client that got no answer has sent the
// same signed write again, so the surviving branch may have it too.
func (k *discards) search(ctx context.Context, c *Client) {
	history, err := c.History(ctx, k.writes[0].Write.Key, HistoryOptions{})
	if err != nil {
		k.unsought = math.MaxUint64
		return
	}
	kept := map[string]bool{}
	for _, v := range history.Versions {
		kept[bodyOf(v)] = true
	}
	k.writes = slices.DeleteFunc(k.writes, func(w discard) bool { return kept[bodyOf(w.Version)] })
	k.newest, k.unsought = slices.Clone(history.Versions[:min(len(history.Versions), maxSince)]), history.Next().Revision
}

func (k *discards) describe(c *charter.Charter, parted uint64) (list []DiscardedWrite) {
	each := DiscardedWrite{Checked: k.unsought < parted, Since: []evidence.SignedWrite{}}
	if len(k.newest) > 0 && k.newest[0].Write.Op == Put {
		each.Revision = k.newest[0].Revision
	}
	for _, v := range slices.Backward(k.newest) {
		if v.Revision >= parted {
			each.Since = append(each.Since, evidence.Show(c, v))
		}
	}
	for _, w := range k.writes {
		each.Key, each.Write, each.GivenUpBy = w.Write.Key, evidence.Show(c, w.Version), w.server
		list = append(list, each)
	}
	return list
}
