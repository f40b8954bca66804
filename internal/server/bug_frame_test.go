package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// frameFlood has one rogue firm hand every client a challenge to seat 0, each for another segment, as often as
// they will take one. It returns the clients.
func frameFlood(t *testing.T, clients int) (*union, map[charter.ID]*session.Session) {
	const segments, toBuildOne = 100, 200 * time.Millisecond
	u := bootUnionOf(t, 4, longRetention, firstSeeds, func(d *charter.Draft) { d.Clients = chartertest.Draft(4, 4, clients, 1).Clients })
	u.put(theKey, truth)
	for range segments {
		u.get()
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	u.run(patience)
	u.slowJobs(0, toBuildOne)
	crowd, checkpoints, signed, target := u.crowd(), slices.Clone(u.shard(0).log.Checkpoints), 0, u.head(0)
	u.every(patience/2, func() {
		u.node(0).defence.built = builtSegments{} // real segments are too large for it to keep many
		next := func() frame.Frame {
			signed++
			ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: target, From: checkpoints[signed%segments].Position + uint64(signed/segments%2)}}
			ch.Sign(u.node(2).signer)
			return &frame.Evidence{Item: ch}
		}
		for _, id := range u.charter.Clients()[1:] {
			crowd[id].Handle(transport.Peer{Member: u.seats[2]}, next())
		}
		u.deliver(u.seats[2], u.seats[1], next())
		u.deliver(u.seats[2], u.outside(), next())
	})
	return u, crowd
}

func TestBugRelayedAuditsMakeAnHonestServerSuspected(t *testing.T) {
	knownbug.Open(t, "A8", "clients at once; by its honest peer: true; it lost the lead: true")
	t.Parallel()
	for name, c := range map[string]struct {
		clients int
		from    time.Duration
	}{
		"for a while, by 100 clients": {100, 0},
		"for good, by 400":            {400, 4 * promised},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, crowd := frameFlood(t, c.clients)
			u.run(c.from)
			most, byItsPeer, deposed := 0, false, false
			u.every(time.Second, func() {
				suspecting := 0
				for _, s := range crowd {
					if s.Disputes().State(u.seats[0]) != dispute.Trusted {
						suspecting++
					}
				}
				most, byItsPeer, deposed = max(most, suspecting), byItsPeer || !u.node(1).trusts(u.seats[0]), deposed || u.view(1).Lead != 0
			})
			if u.run(promised); most > 0 || byItsPeer {
				t.Fatalf("an honest server that answers every challenge was suspected by %d clients at once; by its honest peer: %t; it lost the lead: %t", most, byItsPeer, deposed)
			}
		})
	}
}
