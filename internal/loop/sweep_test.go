package loop

import (
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A server that logged a forged write could be convicted of it.
func TestAForgeryInASweepIsDroppedAndSpoilsNothingElse(t *testing.T) {
	c, keys := chartertest.New(4, 4, 2, 1)
	server, honest, forger := c.Seats(0)[0], c.Clients()[0], c.Clients()[1]
	routes := filepath.Join(t.TempDir(), "routes")
	open := func(id charter.ID) *Loop {
		l, err := Open(Config{Charter: c, Key: keys[id], Listen: "127.0.0.1:0", Routes: routes, Logger: slog.New(slog.DiscardHandler)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = l.Close() })
		return l
	}
	l := open(server)
	route := `{"` + c.Member(server).Name + `": "` + l.net.Addr().(*net.TCPAddr).String() + `"}`
	if err := os.WriteFile(routes, []byte(route), 0o600); err != nil {
		t.Fatal(err)
	}
	clients := map[charter.ID]*Loop{honest: open(honest), forger: open(forger)}
	var seq uint64
	write := func(id charter.ID, forged bool) {
		seq++
		f := &frame.Requests{Calls: []frame.Call{{Request: replica.Request{Op: replica.Delete, Client: id, Key: []byte("k"), Seq: seq, Done: seq, If: forged}}}}
		q := &f.Calls[0].Request
		if replica.SignWrites(chain.Signer{Member: id, Union: c.Union(), Key: keys[id]}, []*replica.Request{q}); forged {
			q.Expect++
		}
		clients[id].Send(transport.Peer{Member: server}, f)
	}

	l.SetInterval(10 * time.Millisecond)
	for round, deadline := 0, time.After(time.Minute); round < 20; round++ {
		write(honest, false)
		write(forger, round >= 10)
		write(forger, false)
		write(honest, false)
		for missing := 4 - min(1, round/10); missing > 0; {
			select {
			case e := <-l.Events:
				e.Run(func(transport.Peer, frame.Frame) {})
			case <-deadline:
				t.Fatalf("round %d: %d good writes never came", round, missing)
			}
			l.Admit(maxLineWeight, func(_ transport.Peer, f frame.Frame) {
				if missing--; f.(*frame.Requests).Calls[0].Request.If {
					t.Fatal("a forged write was let in")
				}
			})
		}
	}
}
