package client

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Discards is what some shards' replicas say that they have given up, and their keys' histories lack.
type Discards struct {
	Shards int              `json:"shards"` // how many were looked at
	Writes []DiscardedWrite `json:"writes"` // by shard, and then oldest first
	Asked  []string         `json:"asked"`  // the replicas that answered
	Silent []string         `json:"silent"` // and those that did not
	// Cut says that a branch was so long that its oldest writes may be missing.
	Cut bool `json:"cut"`
}

// A DiscardedWrite is signed by its writer. That a replica once had it in its log, at that revision,
// is only that replica's word.
type DiscardedWrite struct {
	Key       []byte               `json:"key_base64"`
	Shard     charter.Shard        `json:"shard"`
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
	maxSince      = 5
	manyDiscarded = 16 << 10 // a replica sets aside the versions of twice as many revisions
	maxSearching  = 32       // shards at once, and keys of each
)

// Discarded lists the writes that a fork, or a waiver, has undone in any shard that a server has
// held. A proof is about one shard, and its server may have forked others. A proven liar is not asked.
func (c *Client) Discarded(ctx context.Context, server charter.ID) (*Discards, error) {
	shards := c.Charter().EverHeld(server)
	each, errs := make([]*Discards, len(shards)), make([]error, len(shards))
	atOnce(len(shards), func(i int) { each[i], errs[i] = c.discardedIn(ctx, shards[i]) })
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	all := &Discards{Shards: len(shards), Writes: []DiscardedWrite{}, Asked: []string{}, Silent: []string{}}
	for _, d := range each {
		all.Writes, all.Cut = append(all.Writes, d.Writes...), all.Cut || d.Cut
		all.Asked, all.Silent = append(all.Asked, d.Asked...), append(all.Silent, d.Silent...)
	}
	slices.Sort(all.Asked)
	slices.Sort(all.Silent)
	all.Asked, all.Silent = slices.Compact(all.Asked), slices.Compact(all.Silent)
	return all, nil
}

// atOnce calls do for each number below n, a few at a time, and waits for them all.
func atOnce(n int, do func(int)) {
	var running sync.WaitGroup
	turns := make(chan struct{}, maxSearching)
	for i := range n {
		turns <- struct{}{}
		running.Go(func() {
			do(i)
			<-turns
		})
	}
	running.Wait()
}

// maxDiscardedPages bounds what is taken from one server for one shard.
const maxDiscardedPages = 32

// setAsideBy returns the versions that a server has set aside, newest first, and whether it has answered.
func (c *Client) setAsideBy(ctx context.Context, server charter.ID, shard charter.Shard) (list []*replica.Version, answered bool) {
	for page := range uint32(maxDiscardedPages) {
		answer, _ := c.askVersions(ctx, server, func(id uint64) frame.Frame {
			return &frame.DiscardedAsk{ID: id, Shard: shard, Skip: page * frame.MaxVersions}
		})
		if answer == nil {
			return list, false
		}
		for _, b := range answer.Versions {
			if v, err := replica.ParseVersion(b); err == nil && c.Charter().ShardOf(wire.Sum(v.Write.Key)) == shard {
				list = append(list, v)
			}
		}
		if len(answer.Versions) < frame.MaxVersions {
			break
		}
	}
	return list, true
}

// A surviving branch is what versions that were set aside are held against. A Client asks the shard.
type surviving interface {
	History(ctx context.Context, key []byte, options HistoryOptions) (*evidence.History, error)
	holders(shard charter.Shard) []charter.ID
	versionsAt(ctx context.Context, holders []charter.ID, shard charter.Shard, from replica.Link, along replica.Along, above uint64, limit int) ([]*replica.Version, error)
}

// survives reports whether the surviving branch has a version that a server has set aside. That somebody can supply it shows little:
// that very server keeps its branch while it is refilled. So the key's history decides, as two firms sign its head.
func survives(ctx context.Context, branch surviving, server charter.ID, shard charter.Shard, v *replica.Version) bool {
	link := v.Link()
	if history, err := branch.History(ctx, v.Write.Key, HistoryOptions{}); err == nil && history.Next().Revision < v.Revision {
		return slices.ContainsFunc(history.Versions, func(kept *replica.Version) bool { return kept.Revision == v.Revision && kept.Link() == link })
	}
	others := slices.DeleteFunc(branch.holders(shard), func(id charter.ID) bool { return id == server })
	found, _ := branch.versionsAt(ctx, others, shard, link, replica.AlongShard, 0, 1)
	return len(found) > 0
}

// dropShared drops the versions of a server's list that the surviving branch has too. A server that has left the
// shard cannot tell. If one version of a chain is shared, so are all before it.
func dropShared(ctx context.Context, branch surviving, server charter.ID, shard charter.Shard, list []*replica.Version) (own []*replica.Version) {
	shared := func(v *replica.Version) bool { return survives(ctx, branch, server, shard, v) }
	for len(list) > 0 {
		n := 1
		for n < len(list) && list[n-1].OfShard == list[n].Link() {
			n++
		}
		if chain := list[:n]; n == 1 { // the search of its key's history will do
			own = append(own, chain...)
		} else if !shared(chain[0]) {
			own = append(own, chain[:sort.Search(n, func(i int) bool { return shared(chain[i]) })]...)
		}
		list = list[n:]
	}
	return own
}

// dropCopies keeps each write of a list at its lowest revision. A client that waits for an answer sends the same signed write again, and
// the leader logs every copy. Only the first takes effect, and its revision is the one that the writer was told.
func dropCopies(list []*replica.Version) []*replica.Version {
	first := map[string]uint64{}
	for _, v := range list {
		first[bodyOf(v)] = min(cmp.Or(first[bodyOf(v)], v.Revision), v.Revision)
	}
	return slices.DeleteFunc(list, func(v *replica.Version) bool { return v.Revision > first[bodyOf(v)] })
}

func (c *Client) discardedIn(ctx context.Context, shard charter.Shard) (*Discards, error) {
	servers := c.Charter().Holders(shard)
	if !c.call(func() { servers = slices.DeleteFunc(servers, c.session.Disputes().Shunned) }) {
		return nil, errClosed
	}
	lists, answered, full := make([][]*replica.Version, len(servers)), make([]bool, len(servers)), make([]bool, len(servers))
	atOnce(len(servers), func(i int) {
		lists[i], answered[i] = c.setAsideBy(ctx, servers[i], shard)
		lists[i] = dropCopies(dropShared(ctx, c, servers[i], shard, lists[i]))
		full[i] = len(lists[i]) >= manyDiscarded
	})
	d := &Discards{Cut: slices.Contains(full, true)}
	byKey, listed := map[string]*discards{}, map[string]bool{}
	for i, server := range servers {
		name := c.Charter().Member(server).Name
		if answered[i] {
			d.Asked = append(d.Asked, name)
		} else {
			d.Silent = append(d.Silent, name)
		}
		for _, v := range lists[i] {
			if key := string(v.Write.Key); !listed[bodyOf(v)] && v.Write.Signed(c.loop.Checker) {
				listed[bodyOf(v)], byKey[key] = true, cmp.Or(byKey[key], new(discards))
				byKey[key].writes = append(byKey[key].writes, discard{v, name})
			}
		}
	}

	keys := slices.Collect(maps.Values(byKey))
	atOnce(len(keys), func(i int) { keys[i].search(ctx, c) })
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
		each.Key, each.Shard = w.Write.Key, c.ShardOf(wire.Sum(w.Write.Key))
		each.Write, each.GivenUpBy = evidence.Show(c, w.Version), w.server
		list = append(list, each)
	}
	return list
}
