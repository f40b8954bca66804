package loop

import (
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// The rogue's servers keep all their places filled with frames that take 25 ms each. The owner takes turns as a server does.
func TestOneFirmsServersDelayNoBatchAndTakeOnlyTimeThatIsSpareOrTheirs(t *testing.T) {
	const toHandle, lasts = 25 * time.Millisecond, 20 * time.Second
	for name, parts := range map[string]uint64{"busy": 1, "idle": 1, "bundles": frame.BundleParts} {
		busy := name != "idle"
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, _ := chartertest.New(4, 4, 1, 1)
				l := &Loop{Events: make(chan Event, queued), Checker: charter.NewChecker(c), self: c.Member(c.Servers()[0]), timer: since(time.Now()), stop: make(chan struct{})}
				defer close(l.stop)
				go func() {
					for round := range uint64(2 * lasts / toHandle) {
						var wants []frame.Outgoing
						for part := range parts {
							wants = append(wants, frame.Outgoing{Frame: &frame.Want{ID: round*parts + part}})
						}
						if parts > 1 {
							wants = frame.Bundled(wants)
						}
						ask, _ := frame.Encode(wants[0].Frame)
						l.receive(transport.Peer{Member: c.Servers()[1]}, transport.Fast, ask)
					}
				}()
				var handled uint64
				handle := func(_ transport.Peer, f frame.Frame) {
					if f.(*frame.Want).ID != handled {
						t.Fatal("the frames are out of order")
					}
					handled++
					time.Sleep(toHandle)
				}
				var longest time.Duration
				for began := l.Now(); began < lasts; began = l.Now() {
					synctest.Wait()
					l.RunDue(handle)
					for n := len(l.Events); n > 0; n-- {
						l.RunInTurn(<-l.Events, handle)
					}
					if busy || !l.RunEarly(handle) {
						time.Sleep(time.Millisecond)
					}
					longest = max(longest, l.Now()-began)
				}
				share := float64(time.Duration(handled)*toHandle) / float64(lasts)
				if longest > 4*toHandle || busy && (share < 0.45 || share > 0.55) || !busy && share < 0.9 {
					t.Errorf("the longest turn took %v, and the rogue had %.2f of the time", longest, share)
				}
			})
		})
	}
}

func TestRevokedClientTakesNothingOfItsFirmsShares(t *testing.T) {
	c, _ := chartertest.New(4, 4, 8, 1)
	c = chartertest.Amended(c, charter.Change{Kind: charter.RevokeClient, Name: "c1"})
	l := &Loop{Events: make(chan Event, queued), Checker: charter.NewChecker(c), self: c.Member(c.Servers()[0]), timer: since(time.Now())}
	revoked, other := c.Named("c1"), c.Named("c5")
	read, _ := frame.Encode(&frame.Requests{Calls: []frame.Call{{Request: reference.Request{Op: reference.Get, Client: revoked.ID, Key: []byte("k")}}}})
	l.receive(transport.Peer{Member: revoked.ID}, transport.Fast, read)
	if e := <-l.Events; len(l.Knock()) > 0 || other.Firm != revoked.Firm || e.source == l.sourceOf(other, read) || !e.source.metered {
		t.Error("its request is in the admission queue, or has a place of its firm's, or is not metered")
	}
}
