package scenariotest

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// H740
func TestALeaderOrdersOneCopyOfAWrite(t *testing.T) {
	s := newScene(t, 0, sim.Setting{})
	defer s.End()
	var sent frame.Frame
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(*frame.Requests); ok {
			sent, f = f, nil
		}
		return f
	})
	s.Call(alice, put("k", strings.Repeat("v", 100<<10)), 10*second, func(*session.Result, error) {})
	s.await("the write is sent", second, func() bool { return sent != nil })
	ordered, answers := 0, map[charter.ID]bool{}
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(*frame.Replies); ok && to == alice {
			answers[from] = true
		}
		if said, ok := f.(*frame.Statements); ok && to == b {
			for _, e := range said.Entries {
				if e != nil {
					ordered += len(e.Requests)
				}
			}
		}
		return f
	})
	for range 5 {
		s.Send(alice, a, sent)
	}
	s.Send(alice, b, sent)
	if s.Wait(second); ordered > 1 {
		t.Errorf("the leader has ordered %d copies", ordered)
	}
	if !answers[a] || !answers[b] {
		t.Errorf("of the leader and the follower that were sent it, these answered: %v", answers)
	}
}

// H700. A follower charges each read that it forwards by the size that the value has then.
func TestAValueThatGrowsPassesNoFollowersPace(t *testing.T) {
	const reads, burst = 24, 12
	s := newScene(t, 0, sim.Setting{})
	defer s.End()
	var held []frame.Frame
	s.Tamper(func(from, _ charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(*frame.Requests); ok && from == b {
			held, f = append(held, f), nil
		}
		return f
	})
	for i := range byte(reads) {
		read := reference.Request{Op: reference.Get, Client: alice, Nonce: [16]byte{i}, Key: []byte("k")}
		s.Send(alice, b, &frame.Requests{Calls: []frame.Call{{Epoch: s.Epoch().Number, Request: read}}})
	}
	s.Wait(moment)
	s.put(alice, "k", strings.Repeat("v", reference.MaxValue))
	answered := 0
	s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
		if said, ok := f.(*frame.Replies); ok && to == b {
			for i := range said.Replies {
				answered += len(said.Replies[i].Answers)
			}
			return nil
		}
		return f
	})
	for _, f := range held {
		s.Send(b, a, f)
	}
	if s.Wait(5 * moment); answered > burst {
		t.Errorf("the follower is sent %d MiB at once", answered)
	}
}

// H700
func TestAFirmPaysForValuesThatHaveGrown(t *testing.T) {
	t.Parallel()
	s := newScene(t, 0, sim.Setting{})
	defer s.End()
	keys := []string{"k", "l", "m"}
	var held []frame.Frame
	hold := func(from, _ charter.ID, f frame.Frame) frame.Frame {
		if _, ok := f.(*frame.Requests); ok && from == b {
			held, f = append(held, f), nil
		}
		return f
	}
	read := func(i int) {
		q := reference.Request{Op: reference.Get, Client: alice, Nonce: [16]byte{byte(i)}, Key: []byte(keys[i%len(keys)])}
		s.Send(alice, b, &frame.Requests{Calls: []frame.Call{{Epoch: s.Epoch().Number, Request: q}}})
	}
	s.Tamper(hold)
	for i := range 21 {
		read(i)
	}
	s.Wait(moment)
	for _, key := range keys {
		s.put(alice, key, strings.Repeat("v", reference.MaxValue))
	}
	s.Tamper(nil)
	for _, f := range held {
		s.Send(b, a, f)
	}
	s.Wait(2 * moment)
	held = nil
	s.Tamper(hold)
	read(21)
	if s.Wait(moment); len(held) > 0 {
		t.Error("a further read is forwarded just after 21 MiB")
	}
}
