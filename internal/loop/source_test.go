package loop

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
)

func TestAPauseIsNotChargedToTheFirmWhoseFrameWasBeingHandled(t *testing.T) {
	for _, pause := range []time.Duration{300 * time.Millisecond, time.Second, time.Hour} {
		s := &source{loop: &Loop{timer: since(time.Now().Add(-pause))}, metered: true, places: make(chan struct{}, 1)}
		s.charge(pause)
		if !s.enterNow() {
			t.Errorf("after a pause of %v the firm is shut out until %v", pause, time.Duration(s.paidAt.Load()))
		}
	}
}

// A firm has a connection for each of its servers and lanes, and hundreds for each client.
func TestOneFirmDecodesOnFewProcessorsAndHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, release := &Loop{self: &charter.Member{Role: charter.Server}}, make(chan struct{})
		var decoding [2]atomic.Int32
		receive := func(firm charter.Firm, large bool) {
			go l.sourceOf(&charter.Member{Firm: firm, Role: charter.Server}, nil).inTurn(large, func() { decoding[firm].Add(1); <-release })
		}
		for i := range 1000 {
			receive(0, i%2 == 0)
		}
		synctest.Wait()
		receive(1, false)
		receive(1, true)
		synctest.Wait()
		if rogue, other := int(decoding[0].Load()), decoding[1].Load(); rogue > 1+max(1, runtime.GOMAXPROCS(0)/4) || other != 2 {
			t.Errorf("%d frames of one firm are being decoded, and %d of another's two", rogue, other)
		}
		close(release)
	})
}

// Decisions take microseconds to decode, and may take a hundredth of a second to handle.
func TestOneFirmCannotFillAClientsEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const toHandle = 10 * time.Millisecond
		c, _ := chartertest.New(4, 120, 1, 1)
		l := &Loop{Events: make(chan Event, queued), Checker: charter.NewChecker(c), self: c.Member(c.Clients()[0]), timer: since(time.Now()), stop: make(chan struct{})}
		defer close(l.stop)
		news, _ := frame.Encode(new(frame.Decisions))
		honest, rogue := c.Servers()[0], c.Member(c.Servers()[1]).Firm
		for _, id := range c.Servers() {
			go func() {
				for i := 0; i < 1000 && c.Member(id).Firm == rogue; i++ {
					l.receive(transport.Peer{Member: id}, transport.Fast, news)
				}
			}()
		}
		var sentAt, longest, spent time.Duration
		for sent := time.After(time.Second); l.Now() < time.Minute; {
			select {
			case <-sent:
				sentAt = l.Now()
				go l.receive(transport.Peer{Member: honest}, transport.Fast, news)
			case e := <-l.Events:
				e.Run(func(from transport.Peer, _ frame.Frame) {
					if from.Member == honest {
						longest, sent = max(longest, l.Now()-sentAt), time.After(time.Second)
						return
					}
					time.Sleep(toHandle)
					spent += toHandle
				})
			}
		}
		if longest > 20*toHandle || spent > time.Minute/4 {
			t.Errorf("another firm's frame waited %v, and the rogue had %v of a minute", longest, spent)
		}
	})
}

// The transport counts a frame against its firm until receive returns.
func TestHugeFrameIsCountedUntilItHasBeenHandled(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	for _, self := range []charter.ID{c.Servers()[0], c.Clients()[0]} {
		synctest.Test(t, func(t *testing.T) {
			l := &Loop{Events: make(chan Event, queued), Checker: charter.NewChecker(c), self: c.Member(self), timer: since(time.Now()), stop: make(chan struct{})}
			huge, _ := frame.Encode(&frame.Supply{Bytes: make([]byte, hugeFrame)})
			var received atomic.Int32
			go func() {
				for range 2 {
					l.receive(transport.Peer{Member: c.Servers()[1]}, transport.Bulk, huge)
					received.Add(1)
				}
			}()
			expect := func(want int32, when string) {
				if synctest.Wait(); received.Load() != want {
					t.Errorf("%s, %d frames are no longer counted", when, received.Load())
				}
			}
			expect(0, "at first")
			l.Schedule(<-l.Events, admission.New(l.Now), func(transport.Peer, frame.Frame) {})
			expect(1, "when one has been handled")
			close(l.stop)
			expect(2, "when the loop is closed")
		})
	}
}
