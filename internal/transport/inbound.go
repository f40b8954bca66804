package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/openfiles"
)

const (
	// maxHandshakes bounds unauthenticated connections, as does a quarter of the files that may be open. The oldest gives way,
	// so that strangers cannot lock members out by holding sockets open.
	maxHandshakes = 1024
	// maxClientConns bounds the connections made with one client's key.
	maxClientConns = 256
	// maxProcesses with one server's key have a connection each on a lane. If a server is started twice and each process
	// displaced the other, both would see their connections break, and complain of this one.
	maxProcesses = 2
)

var (
	errReplaced = errors.New("the server dialled again")
	errTooMany  = errors.New("too many connections with one client key: share a client, or enrol more keys")
	errFirmFull = errors.New("its firm's clients have all the connections that --memory-mib and `ulimit -n` allow: have them share a client or a gateway, or raise those limits")
)

// inbound is the state of the connections that others have dialled.
type inbound struct {
	handshakes [maxHandshakes]atomic.Pointer[socket] // by connection number, round and round
	replies    sync.Map                              // a client's Peer to its *queue
	backs      sync.Map                              // a backName to its *queue

	mu      sync.Mutex
	callers map[charter.ID]*caller
}

// A caller is a member that has connected.
type caller struct {
	conns atomic.Int32 // a client's

	// standing ends when the member is put out.
	standing    context.Context
	endStanding context.CancelFunc

	slots [lanes][maxProcesses]slot // a server's, guarded by inbound.mu
}

// A slot holds the newest connection on a lane from one process of a server.
type slot struct {
	process string // the serial number of its certificate
	number  uint64
	end     context.CancelCauseFunc // nil once the connection has ended
	reading chan struct{}           // full while a connection delivers
}

// slotFor returns the process's own slot, or else a vacant one, or else that of the oldest connection.
func (c *caller) slotFor(lane Lane, process string) *slot {
	chosen := &c.slots[lane][0]
	for i := range c.slots[lane] {
		switch s := &c.slots[lane][i]; {
		case s.process == process:
			return s
		case chosen.end != nil && (s.end == nil || s.number < chosen.number):
			chosen = s
		}
	}
	return chosen
}

func (in *inbound) caller(id charter.ID) *caller {
	in.mu.Lock()
	defer in.mu.Unlock()
	if in.callers == nil {
		in.callers = map[charter.ID]*caller{}
	}
	if in.callers[id] == nil {
		c := new(caller)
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
		places := uint64(min(openfiles.Share(4), maxHandshakes))
		t.inbound.displace(number-places, nil)
		t.inbound.displace(number, s)
		t.running.Go(func() {
			err := t.serve(s, config, number)
			t.log.Debug("connection ended", "from", s.RemoteAddr(), "why", err)
		})
	}
}

// displace ends the handshake that has the place of a connection's number, if any has, and gives that to another.
func (in *inbound) displace(number uint64, by *socket) {
	if old := in.handshakes[number%maxHandshakes].Swap(by); old != nil {
		_ = old.Close()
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
	if listens(member) {
		return t.serveServer(c, from, number)
	}
	c.peer.Conn = number
	return t.serveClient(c, from, member)
}

// serveServer replaces the last connection in the process's slot, and waits for
// it to finish delivering: frames may be lost in the change, but not reordered.
func (t *Transport) serveServer(c *conn, from *caller, number uint64) error {
	s := t.inbound.occupy(c, from, number)
	if s == nil {
		return errReplaced
	}
	defer t.inbound.vacate(s, number)
	c.queue = newQueue(new(account)) // nothing is pushed to it
	c.keepBeating(c.queue)
	for lane := range lanes {
		if l := t.link(c.peer.Member, lane); l != nil {
			l.hurry()
		}
	}
	select {
	case s.reading <- struct{}{}:
		c.end(c.readAndAnswer())
		<-s.reading
	case <-c.ctx.Done():
	}
	return context.Cause(c.ctx)
}

// occupy gives a connection a slot and ends the one that had it. It returns nil if its process has made a newer one.
func (in *inbound) occupy(c *conn, from *caller, number uint64) *slot {
	process := processOf(c.tls.ConnectionState())
	in.mu.Lock()
	defer in.mu.Unlock()
	s := from.slotFor(c.lane, process)
	switch {
	case s.process == process && s.number > number:
		return nil
	case s.end != nil:
		s.end(errReplaced)
	case s.reading == nil:
		s.reading = make(chan struct{}, 1)
	}
	s.process, s.number, s.end = process, number, c.end
	return s
}

func (in *inbound) vacate(s *slot, number uint64) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if s.number == number {
		s.end = nil
	}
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
	c.keepBeating(q)
	err := c.exchange(q, 0)
	t.inbound.replies.Delete(c.peer)
	q.close()
	firms.connections.holders.Delete(c)
	firms.connections.refund(connBytes)
	return err
}
