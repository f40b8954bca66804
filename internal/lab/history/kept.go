package history

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"quayside.example/ledgerwatch/client"
)

// insertMark is in the keys that are written only once.
const insertMark = "once/"

// IsOnlyWrite reports whether the operation writes a key that nothing else does.
func (o *Operation) IsOnlyWrite() bool {
	return o.Kind == client.Put && strings.Contains(o.Key, insertMark)
}

// readBackWindow bounds the reads that ReadBack has under way.
const readBackWindow = 128

// ReadBack reads and records every key that the stopped load wrote or tried to
// write. It tries until each is answered, or ctx ends.
func (l *Load) ReadBack(ctx context.Context) error {
	unread := map[string]bool{}
	for _, o := range l.History().Operations {
		if o.Kind != client.Get {
			unread[o.Key] = true
		}
	}
	var mu sync.Mutex
	var failure error
	window, turn := make(chan struct{}, readBackWindow), 0
	for len(unread) > 0 {
		if ctx.Err() != nil {
			return fmt.Errorf("%d keys could not be read again: %w", len(unread), errors.Join(ctx.Err(), failure))
		}
		var reading sync.WaitGroup
		for _, key := range slices.Collect(maps.Keys(unread)) {
			if ctx.Err() != nil {
				break
			}
			window <- struct{}{}
			turn = (turn + 1) % len(l.doors)
			op := client.Op{Kind: client.Get, Key: []byte(key)}
			end := l.Begin(turn, op)
			reading.Add(1)
			l.doors[turn].Start(op, l.workload.Timeout, func(r *client.Result, err error) {
				defer reading.Done()
				end(r, err)
				<-window
				mu.Lock()
				defer mu.Unlock()
				if err == nil {
					delete(unread, key)
				} else {
					failure = err
				}
			})
		}
		reading.Wait()
	}
	return nil
}

// ErrLost says that an acknowledged write was gone.
var ErrLost = errors.New("an acknowledged write was lost")

// Kept returns how many writes were acknowledged, and an error unless a later read
// shows each to be there or to be overwritten. It needs no search, and so gives a
// verdict on P1 even where Check cannot decide.
func (h History) Kept() (acknowledged int, err error) {
	last := map[string]*Operation{}
	for i := range h.Operations {
		if o := &h.Operations[i]; o.Kind == client.Get && o.Outcome == Answered {
			last[o.Key] = o
		}
	}
	var lost int
	for i := range h.Operations {
		w := &h.Operations[i]
		if !w.changed() {
			continue
		}
		acknowledged++
		read := last[w.Key]
		if read == nil || read.Call < w.Return {
			return acknowledged, fmt.Errorf("key %q was not read after its last write", w.Key)
		}
		there := w.Kind == client.Put && read.Revision == w.Index && read.Value == w.Value || w.Kind == client.Delete && !read.Found
		overwritten := !strings.Contains(w.Key, insertMark) && (read.Revision > w.Index || !read.Found && read.Index > w.Index)
		if !there && !overwritten {
			if lost++; lost == 1 {
				err = fmt.Errorf("key %q had %v at %v, and then %v", w.Key, w, w.Return, read)
			}
		}
	}
	if lost > 0 {
		err = fmt.Errorf("%w, %d times; first: %w", ErrLost, lost, err)
	}
	return acknowledged, err
}
