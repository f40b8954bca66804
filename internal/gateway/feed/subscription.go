package feed

import (
	"context"
	"sort"
	"time"

	"golang.org/x/sync/semaphore"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/reference"
)

const (
	// maxCatchingUp bounds the watchers of one subscription that ask the servers at once.
	maxCatchingUp = 4
	// retryPause is the time after which a subscription that has failed begins again.
	retryPause = time.Second
	// If a shard's subscription stands still for stalledAfter, a key of only one watcher may be locked. Each then asks for itself, for aloneFor.
	stalledAfter, aloneFor = 2 * time.Second, 1500 * time.Millisecond
)

// A subscription follows the keys of some watchers.
type subscription struct {
	hub        *Hub
	name       topic
	end        func()
	catchingUp *semaphore.Weighted
	retrying   *semaphore.Weighted // takes its place for those whose last try was in vain

	watchers  map[*watcher]struct{}
	asked     client.Feed // of the source
	restart   func()      // makes it ask anew, from where it has got to
	mayDiffer bool        // watchers have come or gone since it looked
	isHurried bool        // it has dropped a batch for a newcomer, and has kept none since

	kept    []*batch      // in order, with no gap
	room    int           // for more bytes of those
	through uint64        // where they end, or will begin; 0 if that is not known
	changed chan struct{} // is closed when through changes
}

func (h *Hub) subscribe(name topic, room int) *subscription {
	ctx, end := context.WithCancel(h.ctx)
	s := &subscription{
		hub: h, name: name, end: end, catchingUp: semaphore.NewWeighted(maxCatchingUp), retrying: semaphore.NewWeighted(maxCatchingUp),
		watchers: map[*watcher]struct{}{}, restart: func() {}, room: room, changed: make(chan struct{}),
	}
	h.running.Go(func() {
		for ctx.Err() == nil {
			s.attempt(ctx)
		}
	})
	return s
}

// widen returns the least feed that has all which two ask for.
func widen(f, other client.Feed) client.Feed {
	f.From, f.To, f.Previous = min(f.From, other.From), max(f.To, other.To), f.Previous || other.Previous
	return f
}

// widen has it ask for a newcomer's keys too. It drops the batch under way only once, or a flow of newcomers would let none end.
func (s *subscription) widen() {
	if !s.isHurried {
		s.restart()
	}
	s.mayDiffer, s.isHurried = true, true
}

// wanted returns the least feed after a revision that serves every watcher.
func (s *subscription) wanted(after uint64) client.Feed {
	f := client.Feed{Span: reference.Span{From: reference.EndOfKeys}, After: after, Readable: true}
	for w := range s.watchers {
		f = widen(f, w.feed)
	}
	if s.name.isNarrow {
		f.Beside = f.From
	}
	return f
}

// attempt follows what is wanted now. If the source fails, it forgets all. Each watcher then asks for itself, and learns why.
func (s *subscription) attempt(ctx context.Context) {
	ctx, restart := context.WithCancel(ctx)
	defer restart()
	s.hub.mu.Lock()
	asked := s.wanted(s.through)
	s.asked, s.restart = asked, restart
	s.hub.mu.Unlock()
	if s.follow(ctx, asked) == nil || ctx.Err() != nil {
		return
	}
	s.forget()
	select {
	case <-time.After(retryPause):
	case <-ctx.Done():
	}
}

// follow keeps a feed's batches until the charter changes, as the access rules decide which keys those have.
func (s *subscription) follow(ctx context.Context, f client.Feed) error {
	c := s.hub.source.Charter()
	readable := f.Span.Readable(c, s.hub.reader)
	cursor, err := s.hub.source.Watch(ctx, f)
	if err != nil {
		return err
	}
	s.hub.mu.Lock()
	s.moveTo(cursor.Through())
	s.hub.mu.Unlock()
	for ctx.Err() == nil {
		after := cursor.Through()
		next, err := cursor.Next(ctx)
		if err != nil || s.hub.source.Charter().Version() != c.Version() {
			return err
		}
		s.keep(newBatch(after, next, readable, f.Previous))
	}
	return nil
}

func (s *subscription) keep(b *batch) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	for s.room < b.bytes && len(s.kept) > 0 {
		s.dropOldest()
	}
	s.kept, s.room = append(s.kept, b), s.room-b.bytes
	s.moveTo(b.Through)
	if s.mayDiffer && s.wanted(s.asked.After) != s.asked {
		s.restart()
	}
	s.mayDiffer, s.isHurried = false, false
}

func (s *subscription) forget() {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	for len(s.kept) > 0 {
		s.dropOldest()
	}
	s.moveTo(0)
}

func (s *subscription) dropOldest() {
	s.room += s.kept[0].bytes
	s.kept[0] = nil
	s.kept = s.kept[1:]
}

func (s *subscription) moveTo(through uint64) {
	close(s.changed)
	s.through, s.changed = through, make(chan struct{})
}

// await returns the batch that has the revision after one. It returns nil if that is not kept and will not come, or if ctx ends.
// It also gives up if the subscription is a shard's, and stands still for so long.
func (s *subscription) await(ctx context.Context, after uint64, patience time.Duration) (b *batch, isStalled bool) {
	for {
		b, later := s.find(after)
		if later == nil {
			return b, false
		}
		var stalled <-chan time.Time
		if s.isOfShard() {
			stalled = time.After(patience)
		}
		select {
		case <-later:
		case <-stalled:
			return nil, true
		case <-ctx.Done():
			return nil, false
		}
	}
}

func (s *subscription) isOfShard() bool { return s.name.isNarrow && s.name.span == reference.Span{} }

// awaitPlace waits until it knows its revision, and returns that. It returns 0 if ctx ends.
func (s *subscription) awaitPlace(ctx context.Context) uint64 {
	for ctx.Err() == nil {
		s.hub.mu.Lock()
		through, changed := s.through, s.changed
		s.hub.mu.Unlock()
		if through != 0 {
			return through
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return 0
}

func (s *subscription) find(after uint64) (b *batch, later <-chan struct{}) {
	s.hub.mu.Lock()
	defer s.hub.mu.Unlock()
	if s.through != 0 && s.through <= after {
		return nil, s.changed
	}
	i := sort.Search(len(s.kept), func(i int) bool { return s.kept[i].Through > after })
	if i == len(s.kept) || s.kept[i].after > after {
		return nil, nil
	}
	return s.kept[i], nil
}
