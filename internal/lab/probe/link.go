// Package probe is the least that a union's machines can do for a call: the same hops and syncs, and nothing else.
//
// A get goes to a shard's three servers, and waits for all. A write goes to the first, which passes it to the other two,
// and answers once all three have synced it. There is no TLS, signature, hash or check, and no failure is survived.
// So the probe's waits are those of the network, the disks and the hosts, and a union's are measured against them.
package probe

import (
	"bufio"
	"context"
	"encoding/gob"
	"net"
	"sync"
	"sync/atomic"

	"quayside.example/ledgerwatch/charter"
)

type kind uint8

const (
	get     kind = iota // from a caller to each of the three
	put                 // from a caller to the leader
	copyOut             // from the leader to a follower
)

// A message is a request, or the reply that has its ID.
type message struct {
	ID         uint64
	Kind       kind
	Key, Value []byte
	// A put with If set applies only if the key's revision is Revision. A reply has the key's revision, or 0 if it is absent.
	If, Conflict bool
	Revision     uint64
	// Index is the leader's newest revision.
	Index uint64
}

// A link is a connection on which nobody waits to send. What has queued up is written together.
type link struct {
	conn net.Conn
	wake chan struct{}

	mu      sync.Mutex
	queue   []message
	lastID  uint64
	awaited map[uint64]func(message)
}

func newLink(conn net.Conn) *link {
	return &link{conn: conn, wake: make(chan struct{}, 1), awaited: map[uint64]func(message){}}
}

// run gives each message that comes to handle, until the connection or ctx ends.
func (l *link) run(ctx context.Context, handle func(message)) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = l.conn.Close() }) // nothing more can be done with it
	go l.write(ctx)
	for decoder := gob.NewDecoder(l.conn); ; {
		var m message
		if decoder.Decode(&m) != nil {
			return
		}
		handle(m)
	}
}

// write leaves it to the reader to notice a broken connection.
func (l *link) write(ctx context.Context) {
	buffer := bufio.NewWriterSize(l.conn, 64<<10)
	encoder := gob.NewEncoder(buffer)
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
		l.mu.Lock()
		queue := l.queue
		l.queue = nil
		l.mu.Unlock()
		for i := range queue {
			_ = encoder.Encode(&queue[i])
		}
		_ = buffer.Flush()
	}
}

func (l *link) send(m message) {
	l.mu.Lock()
	l.queue = append(l.queue, m)
	l.mu.Unlock()
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// ask sends a request, and has its reply given to then.
func (l *link) ask(m message, then func(message)) {
	l.mu.Lock()
	l.lastID++
	m.ID, l.awaited[l.lastID] = l.lastID, then
	l.mu.Unlock()
	l.send(m)
}

func (l *link) takeReply(m message) {
	l.mu.Lock()
	then := l.awaited[m.ID]
	delete(l.awaited, m.ID)
	l.mu.Unlock()
	then(m)
}

// A Network says where each server's probe listens.
type Network struct {
	Charter *charter.Charter
	Address func(charter.ID) string
}

func (n Network) home(key []byte) [charter.Seats]charter.ID {
	return n.Charter.Home(n.Charter.ShardOf(key))
}

// dialer returns a function that gives the link to a server, and connects on its first use.
func (n Network) dialer(ctx context.Context) func(charter.ID) (*link, error) {
	links := map[charter.ID]func() (*link, error){}
	for _, id := range n.Charter.Servers() {
		links[id] = sync.OnceValues(func() (*link, error) {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", n.Address(id))
			if err != nil {
				return nil, err
			}
			l := newLink(conn)
			go l.run(ctx, l.takeReply)
			return l, nil
		})
	}
	return func(id charter.ID) (*link, error) { return links[id]() }
}

// afterAll returns a function whose third call calls then.
func afterAll(then func()) func() {
	var come atomic.Int32
	return func() {
		if come.Add(1) == charter.Seats {
			then()
		}
	}
}
