package transport

import (
	"cmp"
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"quayside.example/ledgerwatch/internal/stall"
)

// Each step of a dial has a time limit of its own: the look-up has the resolver's, and each of the name's addresses has its own to connect.
// Under one limit for all, a step that is always slow would starve the later ones at every attempt.
const (
	// lookUpPatience is how long a dial waits for a name whose addresses it knows from before. Old ones are safe, since whoever answers must hold the key.
	lookUpPatience = 100 * time.Millisecond
	// headStart is how long one address is tried before the next is too.
	headStart = 250 * time.Millisecond
)

// A host is what is known of one name.
type host struct {
	lookUp stall.Job

	mu        sync.Mutex
	addresses []string // the last that were found
	err       error    // of the last look-up
}

// resolve returns the addresses of a host and port, in the resolver's order.
func (t *Transport) resolve(ctx context.Context, address string) ([]string, error) {
	name, port, err := net.SplitHostPort(address)
	if _, notIP := netip.ParseAddr(name); err != nil || notIP == nil || name == "" {
		return []string{address}, err
	}
	found, _ := t.hosts.LoadOrStore(name, new(host))
	h := found.(*host)
	ended := h.lookUp.Do(lookUpPatience, func() { h.learn(t.timing.lookUp(t.ctx, name)) })
	if known, _ := h.known(port); known == nil {
		select {
		case <-ended:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return h.known(port)
}

func (h *host) learn(addresses []string, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err = err; err == nil {
		h.addresses = addresses
	}
}

func (h *host) known(port string) (list []string, err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, address := range h.addresses {
		list = append(list, net.JoinHostPort(address, port))
	}
	if list == nil {
		return nil, cmp.Or[error](h.err, &net.DNSError{Err: "it has no address"})
	}
	return list, nil
}

// connect returns a connection to the first of some addresses that takes one. It begins with the one whose turn it is.
func (t *Transport) connect(ctx context.Context, addresses []string, turn int) (net.Conn, error) {
	type outcome struct {
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	turn %= len(addresses)
	untried, outcomes := slices.Concat(addresses[turn:], addresses[:turn]), make(chan outcome, len(addresses))
	var won outcome
	var failure error
	for underWay := 0; underWay > 0 || len(untried) > 0; {
		var nextIsDue <-chan time.Time
		if len(untried) > 0 {
			go func(address string) {
				conn, err := (&net.Dialer{Timeout: t.timing.handshake}).DialContext(ctx, "tcp", address)
				outcomes <- outcome{conn, err}
			}(untried[0])
			untried, underWay, nextIsDue = untried[1:], underWay+1, time.After(headStart)
		}
		select {
		case <-nextIsDue:
		case o := <-outcomes:
			switch underWay--; {
			case o.err != nil:
				failure = cmp.Or(failure, o.err)
			case won.conn != nil:
				_ = o.conn.Close()
			default:
				won, untried = o, nil
				cancel()
			}
		}
	}
	if won.conn == nil {
		return nil, failure
	}
	return won.conn, nil
}
