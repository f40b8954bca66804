package scenariotest

import (
	"fmt"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestAPageCostsLittleBehindDeletedKeys(t *testing.T) {
	knownbug.Open(t, "K26", "one page has fetched all")
	const deleted = 300
	s := newScene(t, 0, sim.Setting{})
	defer s.End()
	for i := range deleted {
		s.put(alice, fmt.Sprint(i), "v")
		s.must(alice, session.Op{Kind: reference.Delete, Key: fmt.Append(nil, i)})
	}
	rows := 0
	s.Tamper(func(_, _ charter.ID, f frame.Frame) frame.Frame {
		if said, ok := f.(*frame.Claims); ok {
			for i := range said.Claims {
				rows += len(said.Claims[i].Rows)
			}
		}
		return f
	})
	if _, err := outcomeOf(s, s.Session(bob).Range, session.Range{Span: everything, Limit: 1}); err != nil {
		t.Fatal(err)
	} else if rows >= deleted {
		t.Errorf("one page has fetched all %d deleted keys, so enough of them outlast any time-out", deleted)
	}
}

func TestALeaderOrdersOneCopyOfAWrite(t *testing.T) {
	knownbug.Open(t, "H740", "has ordered")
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
	ordered := 0
	s.Tamper(func(_, to charter.ID, f frame.Frame) frame.Frame {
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
	if s.Wait(second); ordered > 1 {
		t.Errorf("the leader has ordered %d copies", ordered)
	}
}

// A follower charges each read that it forwards by the size that the value has then.
func TestAValueThatGrowsPassesNoFollowersPace(t *testing.T) {
	knownbug.Open(t, "H700", "MiB at once")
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
