package loop

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A server that logged a forged write could be convicted of it.
func TestAForgeryInASweepIsDroppedAndSpoilsNothingElse(t *testing.T) {
	c, keys := chartertest.New(4, 4, 2, 1)
	server, honest, forger := c.Servers()[0], c.Clients()[0], c.Clients()[1]
	open := opener(t, c, keys)
	l := open(server)
	clients := map[charter.ID]*Loop{honest: open(honest), forger: open(forger)}
	var seq uint64
	write := func(id charter.ID, forged bool) {
		seq++
		f := &frame.Requests{Calls: []frame.Call{{Request: reference.Request{Op: reference.Delete, Client: id, Key: []byte("k"), Seq: seq, Done: seq, If: forged}}}}
		q := &f.Calls[0].Request
		if reference.SignWrites(charter.Signer{Member: id, Union: c.Union(), Key: keys[id]}, []*reference.Request{q}); forged {
			q.Expect++
		}
		clients[id].Send(transport.Peer{Member: server}, f)
	}

	l.SetRound(10 * time.Millisecond)
	for round, deadline := 0, time.After(time.Minute); round < 20; round++ {
		write(honest, false)
		write(forger, round >= 10)
		write(forger, false)
		write(honest, false)
		for missing := 4 - min(1, round/10); missing > 0; {
			select {
			case e := <-l.Events:
				e.Run(func(_ transport.Peer, f frame.Frame) {
					for _, q := range f.(*frame.Requests).Calls {
						if missing--; q.Request.If {
							t.Fatal("a forged write was let in")
						}
					}
				})
			case <-deadline:
				t.Fatalf("round %d: %d good writes never came", round, missing)
			}
		}
	}
}

// Another goroutine writes a client's larger batches.
func TestSweepsKeepEachServersFramesInOrder(t *testing.T) {
	const each, rounds = 5, 40
	c, keys := chartertest.New(4, 4, 2, 1)
	open := opener(t, c, keys)
	servers := c.Servers()[:4]
	for _, id := range servers {
		l := open(id)
		echo := func(from transport.Peer, f frame.Frame) {
			l.Send(from, &frame.Busy{Requests: make([]wire.Hash, f.(*frame.Poll).Since)})
		}
		go func() {
			for {
				select {
				case e := <-l.Events:
					e.Run(echo)
				case <-l.stop:
					return
				}
			}
		}()
	}
	client := open(c.Clients()[0])
	next, deadline := map[charter.ID]uint64{}, time.After(time.Minute)
	for round := range rounds {
		client.SetRound(time.Duration(min(round%10, 1)) * time.Millisecond)
		var frames []frame.Outgoing
		for i := range each {
			for _, id := range servers {
				frames = append(frames, frame.Outgoing{To: transport.Peer{Member: id}, Frame: &frame.Poll{Since: uint64(round*each + i)}})
			}
		}
		client.SendSoon(frames)
		for missing := len(frames); missing > 0; {
			select {
			case e := <-client.Events:
				e.Run(func(from transport.Peer, f frame.Frame) {
					if got := uint64(len(f.(*frame.Busy).Requests)); got != next[from.Member] {
						t.Fatalf("frame %d came in place of %d", got, next[from.Member])
					}
					next[from.Member]++
					missing--
				})
			case <-deadline:
				t.Fatalf("round %d: %d frames never came", round, missing)
			}
		}
	}
}

// A frame that a sweep leaves takes its connection with it, and the replies behind it are then checked singly.
func TestAClientSweepsSmallFramesThatAreNotRoutineWithinTheirFirmsPlaces(t *testing.T) {
	c, keys := chartertest.New(4, 4, 2, 1)
	b := opener(t, c, keys)(c.Clients()[0]).sweeper // which rests, as there are no rounds
	from := transport.Peer{Member: c.Servers()[0]}
	small, _ := frame.Encode(&frame.Judged{})
	taken := 0
	for taken <= placesEach && b.take(from, small) {
		taken++
	}
	if taken != placesEach {
		t.Errorf("%d frames were taken, with %d places", taken, placesEach)
	}
}

func TestAForgeryIsDroppedWhicheverGoroutineChecksIt(t *testing.T) {
	const frames = fullBatch - 8 // of three seals each, so two batches are handed off, and the last is not
	c, keys := chartertest.New(4, 4, 2, 1)
	b := opener(t, c, keys)(c.Clients()[0]).sweeper
	e, honest, index := epochtest.AtHome(c, 0, 1), c.Servers()[0], uint64(0)
	for i, forgedAt := range []int{0, frames / 2, frames - 1} {
		b.spent.Clear()
		for at := range frames {
			index++
			v, from := epochtest.Vouches(c, &e, epoch.Vouch{Epoch: 1, Point: reference.Point{Index: index}, Results: wire.Hash{1}}), honest
			if at == forgedAt {
				v[1].By.Seal.Signature[40]++
				from = c.Servers()[1+i]
			}
			if encoded, _ := frame.Encode(&frame.Finals{Vouches: []*epoch.Vouches{v}}); !b.take(transport.Peer{Member: from}, encoded) {
				t.Fatalf("frame %d was not taken", at)
			}
		}
		if b.handedOff != 2 {
			t.Fatalf("%d batches were handed off", b.handedOff)
		}
		b.deliver()
		events := (<-b.Events).events
		if len(events) != frames-1 || slices.ContainsFunc(events, func(e Event) bool { return e.From.Member != honest }) {
			t.Errorf("with a forgery at %d, %d frames of %d came", forgedAt, len(events), frames)
		}
	}
}
