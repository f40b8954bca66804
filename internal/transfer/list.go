package transfer

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Cursor is a place in a listing, whose order is by shard and then by the keys' hashes.
type Cursor struct {
	Shard charter.Shard
	From  wire.Hash
}

// MarshalText implements [encoding.TextMarshaler].
func (c Cursor) MarshalText() ([]byte, error) {
	if c.From == (wire.Hash{}) {
		return fmt.Append(nil, c.Shard), nil
	}
	return fmt.Appendf(nil, "%d:%s", c.Shard, c.From), nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (c *Cursor) UnmarshalText(text []byte) error {
	number, hash, _ := strings.Cut(string(text), ":")
	shard, badNumber := strconv.ParseUint(number, 10, 32)
	from, badHash := hex.DecodeString(hash)
	if badNumber != nil || badHash != nil || len(from) != 0 && len(from) != len(c.From) {
		return errors.New("give it as the interrupted listing printed it")
	}
	*c = Cursor{Shard: charter.Shard(shard)}
	copy(c.From[:], from)
	return nil
}

// A Listing is the state of one listing.
type Listing struct {
	Prefix []byte
	// Next is where it goes on. All keys before that have been given.
	Next Cursor
	// Parallel is how many shards are read at once.
	Parallel int
	// Scope is set by List: the keys with the prefix that the gateway may read.
	Scope export.Scope
}

// A stretch is some keys of a listing, and the place after them.
type stretch struct {
	keys [][]byte
	next Cursor
}

// stretchesAhead is how far a shard is read before its turn has come.
const stretchesAhead = 64

// List calls each with the keys that exist, a stretch at a time. Each shard's are checked against a state that two firms have signed for.
func (g *Gateway) List(ctx context.Context, l *Listing, meter *Meter, each func(keys [][]byte) error) error {
	c, scope, err := g.scope(ctx, l.Prefix)
	if err != nil {
		return err
	} else if int64(l.Next.Shard) >= int64(c.Shards()) {
		return fmt.Errorf("there is no shard %d to resume at", l.Next.Shard)
	}
	l.Scope = scope
	meter.begin("shards", int64(c.Shards()))
	meter.add(int64(l.Next.Shard), 0)
	readers, shards := newPool(ctx, l.Parallel), make(chan chan stretch, max(l.Parallel, 1))
	go func(at Cursor) {
		defer close(shards)
		for ; int(at.Shard) < c.Shards() && readers.ctx.Err() == nil; at = (Cursor{Shard: at.Shard + 1}) {
			found := make(chan stretch, stretchesAhead)
			lister := &lister{Gateway: g, terms: c, scope: &scope, at: at, found: found}
			readers.run(lister.run)
			shards <- found
		}
	}(l.Next)
	for found := range shards {
		for shard := l.Next.Shard; l.Next.Shard == shard && readers.ctx.Err() == nil; {
			select {
			case s := <-found:
				if err := each(s.keys); err != nil {
					readers.cancel(err)
					break
				}
				meter.add(int64(s.next.Shard-shard), int64(len(s.keys)))
				l.Next = s.next
			case <-readers.ctx.Done():
			}
		}
	}
	return readers.wait()
}

// A lister lists one shard.
type lister struct {
	*Gateway
	terms *charter.Charter
	scope *export.Scope
	at    Cursor
	found chan<- stretch
}

// run takes new heads if the old ones' root is dropped before it is done.
func (l *lister) run(ctx context.Context) error {
	for shard, movedAt := l.at.Shard, time.Now(); ; {
		before := l.at
		err := l.walk(ctx)
		if l.at != before {
			movedAt = time.Now()
		}
		if err == nil {
			return nil
		} else if !is(err, gateway.Absent) || time.Since(movedAt) > l.Patience || pause(ctx) != nil {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
}

func (l *lister) walk(ctx context.Context) error {
	heads, err := l.readHeads(ctx)
	if err != nil {
		return err
	}
	changed, err := l.changes(ctx, heads)
	if err != nil {
		return err
	}
	for ask := (&export.Ask{Part: export.Records, Root: heads.Root, From: l.at.From, Prefix: l.scope.Prefix}); ask != nil; {
		page := new(export.Page)
		if heads.Root != trie.Empty {
			if page, _, err = l.page(ctx, l.at.Shard, ask); err != nil {
				return err
			}
		}
		if ask, err = ask.Open(page); err != nil {
			return err
		}
		next, newest := Cursor{Shard: l.at.Shard + 1}, map[wire.Hash]*replica.Request{}
		if ask != nil {
			next = Cursor{l.at.Shard, ask.From}
		}
		for _, e := range page.Entries {
			if l.scope.Has(e.Write.Key) {
				newest[wire.Sum(e.Write.Key)] = &e.Write
			}
		}
		for hash, write := range changed {
			if bytes.Compare(hash[:], l.at.From[:]) >= 0 && (ask == nil || bytes.Compare(hash[:], next.From[:]) < 0) {
				newest[hash] = write
			}
		}
		select {
		case l.found <- stretch{l.existing(newest), next}:
			l.at = next
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

func (l *lister) readHeads(ctx context.Context) (*replica.Heads, error) {
	receipt, err := l.heads(ctx, l.at.Shard, l.scope.Prefix)
	if err != nil {
		return nil, err
	}
	reply, err := export.OpenHeads(l.terms, l.at.Shard, receipt)
	if err != nil { // a signer may have joined since
		if l.terms, err = l.charter(ctx); err == nil {
			reply, err = export.OpenHeads(l.terms, l.at.Shard, receipt)
		}
	}
	if err != nil {
		return nil, err
	}
	return reply.Heads, nil
}

// changes returns the newest write of each key in scope that has changed since the heads' root. They are few.
func (l *lister) changes(ctx context.Context, heads *replica.Heads) (map[wire.Hash]*replica.Request, error) {
	changed := map[wire.Hash]*replica.Request{}
	ask := &export.Ask{Part: export.Changes, Links: []replica.Link{heads.OfShard}, Above: heads.RootIndex, Prefix: l.scope.Prefix}
	for ask != nil && heads.OfShard.Revision > heads.RootIndex {
		page, _, err := l.page(ctx, l.at.Shard, ask)
		if err == nil {
			ask, err = ask.Open(page)
		}
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			if hash := wire.Sum(e.Write.Key); changed[hash] == nil && l.scope.Has(e.Write.Key) {
				changed[hash] = &e.Write
			}
		}
	}
	return changed, nil
}

// existing returns the keys whose newest write is a put. Those that imports keep for themselves must be asked for by their prefix.
func (l *lister) existing(newest map[wire.Hash]*replica.Request) (keys [][]byte) {
	for _, hash := range slices.SortedFunc(maps.Keys(newest), func(a, b wire.Hash) int { return bytes.Compare(a[:], b[:]) }) {
		if q := newest[hash]; q.Op == replica.Put && (!export.IsReserved(q.Key) || export.IsReserved(l.scope.Prefix)) {
			keys = append(keys, bytes.Clone(q.Key)) // and not the page with it
		}
	}
	return keys
}
