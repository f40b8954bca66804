// Package trail reads which revisions a key's history has, however long that is. A history can be read only from
// its newest version back, so what one search has read of a busy key is kept for the next. Links are hashes, so that is never out of date.
package trail

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/reference"
)

const (
	mostKept = 8 << 20 // revisions, of all keys
	keptFor  = 10 * time.Minute
)

// A Source gives histories, as a [client.Client] does.
type Source interface {
	History(context.Context, []byte, client.HistoryOptions) (*evidence.History, error)
}

// A Trail is the newest part of a key's history. It never changes once it has been returned.
type Trail struct {
	revisions  []uint64       // newest first
	head, next reference.Link // to its first version, and to the one after its last
	isBehind   bool           // its time ran out among the versions that had come since the trail before
	readAt     time.Time
}

// Has reports whether the trail has a version with a revision.
func (t *Trail) Has(revision uint64) bool {
	_, found := slices.BinarySearchFunc(t.revisions, revision, func(a, b uint64) int { return cmp.Compare(b, a) })
	return found
}

// Unread returns the highest revision of which the trail says nothing, or 0 if it is the whole history.
func (t *Trail) Unread() uint64 { return t.next.Revision }

// extend adds a page's versions. If it meets the head of an earlier trail it takes all of that, and reports true.
func (t *Trail) extend(versions []*reference.Version, earlier *Trail) (hasJoined bool) {
	t.next = reference.Link{}
	for _, v := range versions {
		if len(t.revisions) == 0 {
			t.head = v.Link()
		}
		if earlier != nil && v.Revision == earlier.head.Revision && v.Link() == earlier.head {
			t.revisions, t.next = append(t.revisions, earlier.revisions...), earlier.next
			return true
		}
		t.revisions, t.next = append(t.revisions, v.Revision), v.OfKey
	}
	return false
}

// A Reader keeps the long trails that it has read lately. Its zero value is ready, and safe for concurrent use.
type Reader struct {
	mu   sync.Mutex
	kept map[string]*Trail
}

// Read follows a key's history back past a revision, or as far as that is kept, may be read, and comes before ctx ends.
// It reports whether another call would get further.
func (r *Reader) Read(ctx context.Context, from Source, key []byte, oldest uint64) (_ *Trail, mayGoOn bool, _ error) {
	r.mu.Lock()
	earlier := r.kept[string(key)]
	r.mu.Unlock()
	t, options := &Trail{next: reference.Link{Revision: math.MaxUint64}}, client.HistoryOptions{}
	isFurther := false // than any call has come
	for ; t.Unread() >= max(oldest, 1); options.From = t.next {
		page, err := from.History(ctx, key, options)
		switch {
		case err != nil && ctx.Err() != nil && len(t.revisions) > 0:
			t.isBehind = !isFurther
			isOutrun := t.isBehind && earlier.isBehind && time.Since(earlier.readAt) < time.Minute
			return t, !isOutrun && r.keep(key, t), nil
		case errors.Is(err, client.ErrDenied), errors.Is(err, client.ErrNotKept):
			r.keep(key, t)
			return t, false, nil
		case err != nil:
			return nil, false, err
		}
		hasJoined := t.extend(page.Versions, earlier)
		isFurther = earlier == nil || !hasJoined && t.Unread() < earlier.head.Revision
	}
	r.keep(key, t)
	return t, false, nil
}

// keep reports whether a trail is worth keeping, and there is room for it.
func (r *Reader) keep(key []byte, t *Trail) bool {
	if len(t.revisions) < evidence.MaxPage {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.kept, func(of string, old *Trail) bool { return of == string(key) || time.Since(old.readAt) > keptFor })
	room := mostKept
	for _, other := range r.kept {
		room -= len(other.revisions)
	}
	if len(t.revisions) > room {
		return false
	}
	if r.kept == nil {
		r.kept = map[string]*Trail{}
	}
	t.readAt, r.kept[string(key)] = time.Now(), t
	return true
}
