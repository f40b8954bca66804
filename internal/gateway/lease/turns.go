package lease

import (
	"context"
	"sync"
	"time"
)

// longestTurn keeps a put that waits for a stopped shard from holding up the others.
const longestTurn = time.Second

// Turns lets a gateway's puts with one lease go one at a time. Each rewrites the lease's roll, so of those that try at once only one would succeed.
// Only time depends on it. It is safe for concurrent use.
type Turns struct {
	mu     sync.Mutex
	queues map[ID]*queue
}

type queue struct {
	turn  chan struct{} // is full while one has it
	users int
}

// Await waits for a lease's turn, and returns the function that gives it up.
func (t *Turns) Await(ctx context.Context, id ID) (done func(), err error) {
	q := t.join(id)
	select {
	case q.turn <- struct{}{}:
	case <-ctx.Done():
		t.leave(id, q)
		return nil, ErrContended
	}
	giveUp := sync.OnceFunc(func() {
		<-q.turn
		t.leave(id, q)
	})
	late := time.AfterFunc(longestTurn, giveUp)
	return func() {
		late.Stop()
		giveUp()
	}, nil
}

func (t *Turns) join(id ID) *queue {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.queues == nil {
		t.queues = map[ID]*queue{}
	}
	if t.queues[id] == nil {
		t.queues[id] = &queue{turn: make(chan struct{}, 1)}
	}
	t.queues[id].users++
	return t.queues[id]
}

func (t *Turns) leave(id ID, q *queue) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if q.users--; q.users == 0 {
		delete(t.queues, id)
	}
}
