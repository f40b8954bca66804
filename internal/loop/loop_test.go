package loop

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
)

// opener returns a function that opens a member's loop, with routes to those that were opened before it.
func opener(t *testing.T, c *charter.Charter, keys []*keys.Private) func(charter.ID) *Loop {
	addresses := map[string]string{}
	return func(id charter.ID) *Loop {
		routes := filepath.Join(t.TempDir(), "routes")
		file, _ := json.Marshal(addresses)
		if err := os.WriteFile(routes, file, 0o600); err != nil {
			t.Fatal(err)
		}
		l, err := Open(Config{Charter: c, Key: keys[id], Listen: "127.0.0.1:0", Routes: routes, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		if address := l.net.Addr(); address != nil {
			addresses[c.Member(id).Name] = address.String()
		}
		return l
	}
}

func nextFrame(t *testing.T, events <-chan Event) (got frame.Frame) {
	t.Helper()
	select {
	case e := <-events:
		e.Run(func(_ transport.Peer, f frame.Frame) { got = f })
	case <-time.After(time.Minute):
		t.Fatal("nothing arrived")
	}
	return got
}

func reads(client charter.ID, n int) *frame.Requests {
	f := &frame.Requests{Calls: make([]frame.Call, n)}
	for i := range f.Calls {
		f.Calls[i].Request = reference.Request{Op: reference.Get, Client: client, Key: []byte{byte(i)}}
	}
	return f
}

// The owner never reads its other events, as when its disk has stalled.
func TestPingsAndCouncillorsPassFramesThatAreHeldBack(t *testing.T) {
	c, keys := chartertest.New(4, 4, 1, 1)
	open, to, peerID := opener(t, c, keys), transport.Peer{Member: c.Servers()[0]}, c.Servers()[1]
	server := open(to.Member)
	peer, councillor := open(peerID), open(c.Councillors()[c.Member(peerID).Firm])
	server.SetRound(time.Millisecond)
	for range 2 * queued {
		peer.Send(to, new(frame.StatusAsk))
	}
	for range 2 * placesEach {
		peer.Send(to, &frame.Ping{Newest: chain.Head{Seal: &chain.Seal{Process: chain.Process{Server: peerID}}}})
		if f, ok := nextFrame(t, server.Urgent).(*frame.Ping); !ok {
			t.Fatalf("got %v", f)
		}
		councillor.Send(to, new(frame.Decisions))
		if f, ok := nextFrame(t, server.Urgent).(*frame.Decisions); !ok {
			t.Fatalf("got %v", f)
		}
	}
}

// The write has no signature, so the frame would be dropped in silence if it were checked.
func TestRequestsAreShedByNameBeforeTheyAreChecked(t *testing.T) {
	c, keys := chartertest.New(4, 4, 1, 1)
	open, to, id := opener(t, c, keys), transport.Peer{Member: c.Servers()[0]}, c.Clients()[0]
	open(to.Member)
	client, shed := open(id), reads(id, 2)
	shed.Calls[1].Request.Op = reference.Delete
	client.Send(to, reads(id, mostWaiting))
	client.Send(to, shed)
	busy := nextFrame(t, client.Events).(*frame.Busy)
	for i := range shed.Calls {
		if slices.Index(busy.Requests, shed.Calls[i].Request.Digest()) != i || len(busy.Requests) != len(shed.Calls) {
			t.Errorf("call %d is not named in %v", i, busy.Requests)
		}
	}
}

func TestFrameThatNeedsANewerCharterIsDroppedWithoutBlame(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	var log strings.Builder
	l := &Loop{Events: make(chan Event, queued), Checker: charter.NewChecker(c), self: c.Member(c.Servers()[0]), timer: since(time.Now()), logger: slog.New(slog.NewTextHandler(&log, nil))}
	from := transport.Peer{Member: c.Servers()[1]}
	early, _ := frame.Encode(reads(999, 1))
	for range 2 * placesEach {
		l.receive(from, transport.Fast, early)
	}
	if len(l.Events) != 0 || log.Len() != 0 {
		t.Fatalf("%d events, and the log says %q", len(l.Events), log.String())
	}
	if l.receive(from, transport.Fast, early[:4]); log.Len() == 0 {
		t.Error("a malformed frame is not logged")
	}
}

// since returns a timer that package synctest can move.
func since(start time.Time) func() time.Duration {
	return func() time.Duration { return time.Since(start) }
}
