package transfer

import (
	"bytes"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A Place is how far a listing has come. The zero Place is its beginning.
type Place struct {
	// Shards from next on are not begun. Those before it are done, but for the open ones.
	next charter.Shard
	open map[charter.Shard]cursor
}

// A cursor is how far one shard is listed. It is zero until some of its keys have been given.
type cursor struct {
	from wire.Hash // the hash of a key
	// asOf is the shard's state that the keys before that were of. The rest must be of the same, or a
	// record that a program moves from one key to another could be listed under neither.
	asOf replica.Heads
}

func (c *cursor) append(b []byte) []byte {
	if *c == (cursor{}) {
		return b
	}
	return append(append(wire.AppendUint(c.asOf.OfShard.Append(b), c.asOf.RootIndex), c.asOf.Root[:]...), c.from[:]...)
}

func (c *cursor) read(r *wire.Reader) {
	if len(r.Rest()) > 0 {
		c.asOf.OfShard.Read(r)
		c.asOf.RootIndex, c.asOf.Root, c.from = r.Uint(), r.Hash(), r.Hash()
	}
}

// ErrMomentGone ends a listing that cannot be resumed.
var ErrMomentGone = errors.New("it has changed since its first keys were listed, and no replica keeps it as it then was: discard what was printed, and list again")

// MarshalText implements [encoding.TextMarshaler].
func (p Place) MarshalText() ([]byte, error) {
	text := fmt.Append(nil, p.next)
	for _, shard := range slices.Sorted(maps.Keys(p.open)) {
		at := p.open[shard]
		text = base64.RawURLEncoding.AppendEncode(fmt.Appendf(text, ",%d:", shard), at.append(nil))
	}
	return text, nil
}

// UnmarshalText implements [encoding.TextUnmarshaler].
func (p *Place) UnmarshalText(text []byte) error {
	*p = Place{open: map[charter.Shard]cursor{}}
	for i, part := range strings.Split(string(text), ",") {
		number, letters, isOpen := strings.Cut(part, ":")
		shard, badNumber := strconv.ParseUint(number, 10, 32)
		encoded, badLetters := base64.RawURLEncoding.DecodeString(letters)
		var at cursor
		r := wire.NewReader(encoded)
		at.read(r)
		misplaced := isOpen != (i > 0) || isOpen && charter.Shard(shard) >= p.next
		if errors.Join(badNumber, badLetters, r.Done()) != nil || misplaced {
			return errors.New("give it as the interrupted listing printed it")
		}
		if isOpen {
			p.open[charter.Shard(shard)] = at
		} else {
			p.next = charter.Shard(shard)
		}
	}
	return nil
}

// Begun reports whether the listing is past its beginning.
func (p Place) Begun() bool { return p.next > 0 }

// A Listing is the state of one listing.
type Listing struct {
	Prefix []byte
	// Place is where it goes on. All keys before that have been given.
	Place Place
	// Parallel is how many shards are read at once.
	Parallel int
	// Scope is set by List: the keys with the prefix that the gateway may read.
	Scope export.Scope

	mu sync.Mutex // is held while keys are given and the place moves past them
}

// List calls each with the keys that exist, a page at a time. Each shard's are checked against a state that two firms have signed for.
func (g *Gateway) List(ctx context.Context, l *Listing, meter *Meter, each func(keys [][]byte) error) error {
	c, scope, err := g.scope(ctx, l.Prefix)
	if err != nil {
		return err
	} else if int64(l.Place.next) > int64(c.Shards()) {
		return fmt.Errorf("that place is in a listing of another union: this one has %d shards", c.Shards())
	}
	resumed := l.Place
	l.Scope, l.Place.open = scope, map[charter.Shard]cursor{}
	maps.Copy(l.Place.open, resumed.open)
	meter.begin("shards", int64(c.Shards()))
	readers := newPool(ctx, l.Parallel)
	for shard := range charter.Shard(c.Shards()) {
		at, isOpen := resumed.open[shard]
		if shard < resumed.next && !isOpen {
			meter.add(1, 0)
			continue
		}
		l.mu.Lock()
		l.Place.open[shard], l.Place.next = at, max(l.Place.next, shard+1)
		l.mu.Unlock()
		readers.run((&lister{Gateway: g, Listing: l, terms: c, shard: shard, at: at, meter: meter, each: each}).run)
		if readers.ctx.Err() != nil {
			break
		}
	}
	return readers.wait()
}

// A lister lists one shard.
type lister struct {
	*Gateway
	*Listing
	terms *charter.Charter
	shard charter.Shard
	at    cursor
	meter *Meter
	each  func(keys [][]byte) error
}

// give passes on the keys that come before the rest of the shard, which may be nil.
func (l *lister) give(keys [][]byte, asOf *replica.Heads, rest *export.Ask) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err := l.each(keys); err != nil {
		return err
	}
	if l.meter.add(0, int64(len(keys))); rest == nil {
		l.meter.add(1, 0)
		delete(l.Place.open, l.shard)
	} else {
		l.at = cursor{from: rest.From, asOf: *asOf}
		l.Place.open[l.shard] = l.at
	}
	return nil
}

// run tries again while no replica that answers has a page.
func (l *lister) run(ctx context.Context) error {
	for movedAt := time.Now(); ; {
		before := l.at.from
		err := l.walk(ctx)
		if l.at.from != before {
			movedAt = time.Now()
		}
		if err == nil {
			return nil
		}
		absent, overdue := is(err, gateway.Absent), time.Since(movedAt) > l.Patience
		if absent && overdue && l.begun() {
			err = ErrMomentGone
		}
		if !absent || overdue || pause(ctx) != nil {
			return fmt.Errorf("shard %d: %w", l.shard, err)
		}
	}
}

func (l *lister) begun() bool { return l.at != cursor{} }

// moment returns the heads to list by. Once keys have been given, new ones will do only if they show no write since.
func (l *lister) moment(ctx context.Context) (*replica.Heads, error) {
	heads, err := l.readHeads(ctx)
	if err == nil && l.begun() && heads.OfShard != l.at.asOf.OfShard {
		return new(l.at.asOf), nil
	}
	return heads, err
}

func (l *lister) walk(ctx context.Context) error {
	heads, err := l.moment(ctx)
	if err != nil {
		return err
	}
	changed, err := l.changes(ctx, heads)
	if err != nil {
		return err
	}
	for ask := (&export.Ask{Part: export.Records, Root: heads.Root, From: l.at.from, Prefix: l.Prefix}); ask != nil; {
		page := new(export.Page)
		if heads.Root != trie.Empty {
			if page, _, err = l.page(ctx, l.shard, ask); err != nil {
				return err
			}
		}
		if ask, err = ask.Open(page); err != nil {
			return err
		}
		newest := map[wire.Hash]*replica.Request{}
		for _, e := range page.Entries {
			if l.Scope.Has(e.Write.Key) {
				newest[wire.Sum(e.Write.Key)] = &e.Write
			}
		}
		for hash, write := range changed {
			if bytes.Compare(hash[:], l.at.from[:]) >= 0 && (ask == nil || bytes.Compare(hash[:], ask.From[:]) < 0) {
				newest[hash] = write
			}
		}
		if err := l.give(l.existing(newest), heads, ask); err != nil {
			return err
		}
	}
	return nil
}

func (l *lister) readHeads(ctx context.Context) (*replica.Heads, error) {
	receipt, err := l.heads(ctx, l.shard, l.Prefix)
	if err != nil {
		return nil, err
	}
	reply, err := export.OpenHeads(l.terms, l.shard, receipt)
	if err != nil { // a signer may have joined since
		if l.terms, err = l.charter(ctx); err == nil {
			reply, err = export.OpenHeads(l.terms, l.shard, receipt)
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
	ask := &export.Ask{Part: export.Changes, Links: []replica.Link{heads.OfShard}, Above: heads.RootIndex, Prefix: l.Prefix}
	for ask != nil && heads.OfShard.Revision > heads.RootIndex {
		page, _, err := l.page(ctx, l.shard, ask)
		if err == nil {
			ask, err = ask.Open(page)
		}
		if err != nil {
			return nil, err
		}
		for _, e := range page.Entries {
			if hash := wire.Sum(e.Write.Key); changed[hash] == nil && l.Scope.Has(e.Write.Key) {
				changed[hash] = &e.Write
			}
		}
	}
	return changed, nil
}

// existing returns the keys whose newest write is a put. Those that imports keep for themselves must be asked for by their prefix.
func (l *lister) existing(newest map[wire.Hash]*replica.Request) (keys [][]byte) {
	for _, q := range newest {
		if q.Op == replica.Put && (!export.IsReserved(q.Key) || export.IsReserved(l.Prefix)) {
			keys = append(keys, q.Key)
		}
	}
	return keys
}
