package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
)

const (
	// maxHandshakes bounds unauthenticated connections. The oldest gives way,
	// so that strangers cannot lock members out by holding sockets open.
	maxHandshakes = 1024
	// maxClientConns bounds the connections made with one client's key. A server
	// has one for each lane.
	maxClientConns = 256
)

var (
	errReplaced = errors.New("the server dialled again")
	errTooMany  = errors.New("too many connections with one client key: share a client, or enrol more keys")
	errFirmFull = errors.New("its firm's clients have all the connections that --memory-mib allows: have them share a client or a gateway, or raise that limit")
)

// inbound is the state of the connections that others have dialled.
type inbound struct {
	handshakes [maxHandshakes]atomic.Pointer[socket] // by connection number, round and round
	replies    sync.Map                              // a client's Peer to its *queue

	mu      sync.Mutex
	callers map[charter.ID]*caller
}

// A caller is a member that has connected.
type caller struct {
	conns atomic.Int32 // a client's

	// standing ends when the member is put out.
	standing    context.Context
	endStanding context.CancelFunc

	// A server's, by lane.
	latest [lanes]struct {
		number uint64
		end    context.CancelCauseFunc
	}
	reading [lanes]chan struct{} // full while a connection delivers
}

func (in *inbound) caller(id charter.ID) *caller {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.callers == nil {
		in.callers = map[charter.ID]*caller{}
	}
	if in.callers[id] == nil {
		c := &caller{reading: [lanes]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}}
		c.standing, c.endStanding = context.WithCancel(context.Background())
		in.callers[id] = c
	}
	return in.callers[id]
}

func (t *Transport) accept() {
	config := t.tlsConfig(t.protocols(), nil)
	for number := uint64(1); ; number++ {
		raw, err := t.listener.Accept()
		if err != nil {
			select {
			case <-t.ctx.Done():
				return
			case <-time.After(maxBackoff):
				t.log.Warn("cannot accept a connection; check the limit on open files", "why", err)
				continue
			}
		}
		s := newSocket(raw, t.timing.stall)
		if oldest := t.inbound.handshakes[number%maxHandshakes].Swap(s); oldest != nil {
			_ = oldest.Close()
		}
		t.running.Go(func() {
			err := t.serve(s, config, number)
			t.log.Debug("connection ended", "from", s.RemoteAddr(), "why", err)
		})
	}
}

// serve authenticates a connection, uses it until it ends, and says why it did.
func (t *Transport) serve(s *socket, config *tls.Config, number uint64) error {
	defer s.Close()
	c := &conn{t: t, socket: s, tls: tls.Server(s, config)}
	c.ctx, c.end = context.WithCancelCause(t.ctx)
	defer c.end(nil)
	context.AfterFunc(c.ctx, func() { _ = s.Close() })

	handshaking, cancel := context.WithTimeout(c.ctx, t.timing.handshake)
	err := c.tls.HandshakeContext(handshaking)
	cancel()
	t.inbound.handshakes[number%maxHandshakes].CompareAndSwap(s, nil)
	if err != nil {
		return err
	}
	member, lane, err := t.identify(c.tls.ConnectionState())
	if err == nil {
		err = t.admit(member, c.tls.ConnectionState())
	}
	if err != nil {
		return err
	}
	from := t.inbound.caller(member.ID)
	if !t.putOut(member.ID) {
		defer context.AfterFunc(from.standing, func() { c.end(errPutOut) })()
	}
	c.peer, c.lane, c.account = Peer{Member: member.ID}, lane, &t.accountsOf(member).receiving
	if member.Server {
		return t.serveServer(c, from, number)
	}
	c.peer.Conn = number
	return t.serveClient(c, from, member)
}

// serveServer replaces the server's last connection on the lane, and waits for
// it to finish delivering: frames may be lost in the change, but not reordered.
func (t *Transport) serveServer(c *conn, from *caller, number uint64) error {
	t.inbound.mu.Lock()
	latest := &from.latest[c.lane]
	if latest.number > number {
		t.inbound.mu.Unlock()
		return errReplaced
	}
	if latest.end != nil {
		latest.end(errReplaced)
	}
	latest.number, latest.end = number, c.end
	t.inbound.mu.Unlock()

	for lane := range lanes {
		if l := t.links[c.peer.Member][lane].Load(); l != nil {
			l.hurry()
		}
	}
	select {
	case from.reading[c.lane] <- struct{}{}:
		c.end(c.read())
		<-from.reading[c.lane]
	case <-c.ctx.Done():
	}
	return context.Cause(c.ctx)
}

func (t *Transport) serveClient(c *conn, from *caller, client *charter.Member) error {
	defer from.conns.Add(-1)
	if from.conns.Add(1) > maxClientConns {
		return errTooMany
	}
	defer t.reportClosed(c.peer, c.lane)
	firms := t.accountsOf(client)
	if !firms.connections.reserveFor(c, connBytes) {
		t.logRefusal(client, errFirmFull)
		return errFirmFull
	}
	q := newQueue(&firms.sending)
	t.inbound.replies.Store(c.peer, q)
	err := c.exchange(q, 0)
	t.inbound.replies.Delete(c.peer)
	q.close()
	firms.connections.holders.Delete(c)
	firms.connections.refund(connBytes)
	return err
}
