// Package feed lets a gateway's watchers share what it hears from the servers.
//
// A subscription follows the keys of all its watchers, and keeps its newest batches, up to a bound. A watcher is
// only a revision: it takes what comes after that from those batches. So the subscription waits for nobody, and a slow watcher has no queue.
// One that needs a batch which is not kept asks the servers itself, until it has caught up. Whether it is too far behind, or may
// no longer read its keys, is then for them to say.
//
// All watchers that need every shard have one subscription. A key or a {tag} has its own, or its shard's,
// so that it is cheap, and a stalled shard elsewhere does not stop it.
package feed

import (
	"context"
	"fmt"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/reference"
)

const (
	// A subscription keeps so many bytes of batches, but always its newest.
	wideBytes, narrowBytes = 64 << 20, 1 << 20
	// Beyond maxNarrow subscriptions, the watchers of one shard's keys and tags share one.
	maxNarrow = 64
)

// Why a watch ends, beside the errors of package client. It may be resumed after either.
var (
	ErrClosed  = fmt.Errorf("%w: the gateway is stopping", client.ErrRefused)
	ErrCrowded = fmt.Errorf("%w: the caller's watches and calls hold too many values, or are too many", client.ErrRefused)
)

// A Source is the union, as a [client.Client] gives it.
type Source interface {
	Charter() *charter.Charter
	Watch(context.Context, client.Feed) (Cursor, error)
}

// A Cursor is as a [client.Watcher].
type Cursor interface {
	Through() uint64
	Next(context.Context) (*client.Batch, error)
}

// A topic names a subscription. The wide one's is zero.
type topic struct {
	isNarrow bool
	shard    charter.Shard
	span     reference.Span // zero if it is for any keys of the shard
}

// A Hub has a gateway's subscriptions. While nobody watches it has none. It is safe for concurrent use.
type Hub struct {
	source  Source
	reader  charter.ID
	ctx     context.Context
	close   func()
	running sync.WaitGroup

	mu            sync.Mutex // guards the subscriptions' fields too
	subscriptions map[topic]*subscription
}

// NewHub returns a hub for the client that a source speaks as.
func NewHub(source Source, reader charter.ID) *Hub {
	h := &Hub{source: source, reader: reader, subscriptions: map[topic]*subscription{}}
	h.ctx, h.close = context.WithCancel(context.Background())
	return h
}

// Close ends every watch with [ErrClosed].
func (h *Hub) Close() {
	h.mu.Lock()
	h.close()
	h.mu.Unlock()
	h.running.Wait()
}

// Watchers returns how many there are.
func (h *Hub) Watchers() (n int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, s := range h.subscriptions {
		n += len(s.watchers)
	}
	return n
}

// join gives a watcher to its subscription, and starts that if it is new.
func (h *Hub) join(w *watcher) (*subscription, error) {
	c := h.source.Charter()
	shards := w.feed.Shards(c)
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.ctx.Err() != nil {
		return nil, ErrClosed
	}
	name, room := topic{true, shards[0], w.feed.Span}, narrowBytes
	if len(shards) > 1 {
		name, room = topic{}, wideBytes
	} else if h.subscriptions[name] == nil && len(h.subscriptions) >= maxNarrow {
		name.span, room = reference.Span{}, wideBytes/c.Shards()
	}
	s := h.subscriptions[name]
	if s == nil {
		s = h.subscribe(name, room)
		h.subscriptions[name] = s
	}
	s.watchers[w] = struct{}{}
	if widen(s.asked, w.feed) != s.asked {
		s.widen()
	}
	return s, nil
}

// leave takes a watcher from its subscription, and ends that if it was the last.
func (h *Hub) leave(s *subscription, w *watcher) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(s.watchers, w)
	s.mayDiffer = true
	if len(s.watchers) == 0 {
		delete(h.subscriptions, s.name)
		s.end()
	}
}
