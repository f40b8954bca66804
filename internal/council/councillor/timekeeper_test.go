package councillor_test

import (
	"log/slog"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/clock"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A pollCounter is a host that counts the frames for each peer.
type pollCounter struct {
	now     time.Duration
	replies map[transport.Peer]int
}

func (h *pollCounter) Now() time.Duration                    { return h.now }
func (h *pollCounter) Wall() time.Time                       { return noon.Add(h.now) }
func (h *pollCounter) Send(to transport.Peer, _ frame.Frame) { h.replies[to]++ }

func TestAFloodOfPollsCostsAnotherProcessOfTheKeyNoReply(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	host := &pollCounter{replies: map[transport.Peer]int{}}
	keeper := councillor.NewTimekeeper(councillor.TimeSetup{Host: host, Checker: charter.NewChecker(c), Self: c.Councillors()[0], Logger: slog.New(slog.DiscardHandler)})
	flood, honest, polls := transport.Peer{Member: c.Clients()[0], Conn: 1}, transport.Peer{Member: c.Clients()[0], Conn: 2}, 0
	for ; host.now < time.Second; host.now += clock.DemandPace {
		for range 100 {
			keeper.Handle(flood, new(frame.TimeAsk))
		}
		keeper.Handle(honest, new(frame.TimeAsk))
		polls++
	}
	if host.replies[honest] != polls || host.replies[flood] > 2*polls {
		t.Errorf("%d honest polls have %d replies, and the flood has %d", polls, host.replies[honest], host.replies[flood])
	}
}
