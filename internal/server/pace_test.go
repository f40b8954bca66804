package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/dispute"
)

func TestOneFirmCannotKeepAServerSlow(t *testing.T) {
	c, _ := chartertest.New(4, 8, 1, 1) // servers are dealt to the firms in turn
	checker := chain.NewChecker(c)
	const period = time.Minute
	for name, test := range map[string]struct {
		behind      []charter.ID
		dead        bool
		least, most time.Duration
	}{
		"nobody":            {},
		"one server":        {behind: []charter.ID{2}, least: heedFor, most: period/heedShare + 2*heedFor},
		"two of one firm":   {behind: []charter.ID{2, 6}, least: heedFor, most: period/heedShare + 2*heedFor},
		"two firms":         {behind: []charter.ID{2, 3}, least: period, most: period},
		"two that are dead": {behind: []charter.ID{2, 3}, dead: true},
	} {
		n := &Node{NodeConfig: NodeConfig{Checker: checker}, disputes: dispute.NewTracker(dispute.Config{Checker: checker}, nil)}
		for _, id := range test.behind {
			p := &peerServer{n: n, id: id, complaints: complaints{behind: true}}
			if n.peers = append(n.peers, p); !test.dead {
				p.upSince = 1
			}
		}
		var slow time.Duration
		for range period / TickEvery {
			if n.heedWitnesses(TickEvery) {
				slow += TickEvery
			}
		}
		if slow < test.least || slow > test.most {
			t.Errorf("%s: slowed for %v of %v", name, slow, period)
		}
	}
}

func TestOneFirmsBacklogSlowsNoClient(t *testing.T) {
	c, _ := chartertest.New(4, 8, 1, 1)
	for firms, want := range []bool{false, false, true} {
		var pace Pace
		n := &Node{NodeConfig: NodeConfig{Checker: chain.NewChecker(c), Pace: func(p Pace) { pace = p }}}
		n.noteBacklog(0, TickEvery)
		for now := TickEvery; now < time.Second; now += TickEvery {
			n.noteBacklog(firms, now)
			n.setPace(now)
		}
		if pace.Strained != want || pace.Swamped != want {
			t.Errorf("with a backlog of %d firms, the pace is %+v", firms, pace)
		}
	}
}
