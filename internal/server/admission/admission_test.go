package admission_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A server's time passes only in its handler. Each firm has a client of its own number, and a server of that number and 100.
type server struct {
	*admission.Scheduler
	now     time.Duration
	waiting [200]int // frames, by sender
}

const firstServer = 100

func newServer() *server {
	s := &server{now: time.Second}
	s.Scheduler = admission.New(func() time.Duration { return s.now })
	return s
}

func (s *server) add(from charter.ID, f frame.Frame) {
	sender := &charter.Member{ID: from, Firm: charter.Firm(from % firstServer), Role: charter.Client, Standing: charter.Active}
	if from >= firstServer {
		sender.Role = charter.Server
	}
	s.waiting[from]++
	s.Add(sender, admission.Job{From: transport.Peer{Member: from}, Frame: f, At: s.now, Done: func(time.Duration) { s.waiting[from]-- }})
}

// flood keeps so many frames of a sender's waiting.
func (s *server) flood(from charter.ID, frames int, next func() frame.Frame) {
	for s.waiting[from] < frames {
		s.add(from, next())
	}
}

func (s *server) round(handle func(from charter.ID, f frame.Frame)) time.Duration {
	began, each := s.now, func(from transport.Peer, f frame.Frame) { handle(from.Member, f) }
	s.Serve(each)
	s.Admit(each)
	s.EndRound()
	return s.now - began
}

func calls(n int) func() frame.Frame {
	return func() frame.Frame { return &frame.Requests{Calls: make([]frame.Call, n)} }
}

func callsOf(f frame.Frame) []frame.Call { return f.(*frame.Requests).Calls }

func TestFirmsGetEqualSharesWhateverTheSizeOfTheirBatches(t *testing.T) {
	s := newServer()
	var served [3]int
	for range 100 {
		for firm, size := range []int{1, 50, frame.MaxCalls} {
			s.flood(charter.ID(firm), 2+2048/size, calls(size))
		}
		s.round(func(from charter.ID, f frame.Frame) { served[from] += len(callsOf(f)) })
	}
	if least := slices.Min(served[:]); least == 0 || slices.Max(served[:])-least > 32 {
		t.Errorf("served %v", served)
	}
}

func TestFirmsGetEqualTimeWhateverTheirRequestsCost(t *testing.T) {
	s, costs := newServer(), []time.Duration{20 * time.Microsecond, 2 * time.Millisecond}
	var spent [2]time.Duration
	read := func() frame.Frame { return &frame.Requests{Calls: []frame.Call{{Direct: true}}} }
	for range 500 {
		s.flood(0, 2048, read)
		s.flood(1, 2048, read)
		s.round(func(from charter.ID, _ frame.Frame) { s.now, spent[from] = s.now+costs[from], spent[from]+costs[from] })
	}
	if (spent[0] - spent[1]).Abs() > 2*costs[1] {
		t.Errorf("the firms had %v", spent)
	}
}

// The rogue's servers keep all their places filled with frames that take 25 ms each.
func TestOneFirmsServersDelayNoBatchAndTakeOnlyTimeThatIsSpareOrTheirs(t *testing.T) {
	const toHandle, lasts = 25 * time.Millisecond, 20 * time.Second
	for name, parts := range map[string]int{"busy": 1, "idle": 1, "bundles": frame.BundleParts} {
		s, busy := newServer(), name != "idle"
		var sent, handled uint64
		var longest time.Duration
		for s.now < lasts {
			s.flood(firstServer, 16, func() frame.Frame {
				b := new(frame.Bundle)
				for range parts {
					b.Parts, sent = append(b.Parts, &frame.Want{ID: sent}), sent+1
				}
				if parts == 1 {
					return b.Parts[0]
				}
				return b
			})
			if busy {
				s.flood(1, 100, calls(1))
			}
			longest = max(longest, s.round(func(from charter.ID, f frame.Frame) {
				if from != firstServer {
					s.now += time.Millisecond
				} else if s.now, handled = s.now+toHandle, handled+1; f.(*frame.Want).ID != handled-1 {
					t.Fatal("the frames are out of order")
				}
			}))
		}
		share := float64(time.Duration(handled)*toHandle) / float64(s.now-time.Second)
		if longest > 4*toHandle || busy && (share < 0.45 || share > 0.55) || !busy && share < 0.9 {
			t.Errorf("%s: the longest round took %v, and the rogue had %.2f of the time", name, longest, share)
		}
	}
}

func TestEveryOtherClassPassesAFloodOfNewCalls(t *testing.T) {
	s := newServer()
	s.flood(1, 10, calls(frame.MaxCalls))
	finish := frame.Call{Request: reference.Request{Step: &reference.Step{Txn: new(reference.Txn)}}}
	s.add(1, &frame.Requests{Calls: []frame.Call{{}, finish, {}}})
	s.add(1, new(frame.StatusAsk))
	s.add(firstServer, new(frame.Statements))
	s.add(firstServer, new(frame.Ping))
	var got []frame.Frame
	s.round(func(_ charter.ID, f frame.Frame) { got = append(got, f) })
	_, isPing := got[0].(*frame.Ping)
	_, isStatements := got[1].(*frame.Statements)
	_, isAsk := got[3].(*frame.StatusAsk)
	if steps := callsOf(got[2]); !isPing || !isStatements || len(steps) != 1 || !steps[0].IsFinishing() || !isAsk || len(callsOf(got[4])) == 0 {
		t.Errorf("the round began with %T, %T, %+v and %T", got[0], got[1], got[2], got[3])
	}
}

func TestAFloodDelaysAnotherFirmsCallByOneQuantum(t *testing.T) {
	s := newServer()
	s.flood(1, 2, calls(frame.MaxCalls))
	s.add(2, calls(1)())
	s.round(func(charter.ID, frame.Frame) {})
	s.add(2, calls(1)())
	taken := 0
	if s.round(func(_ charter.ID, f frame.Frame) { taken += len(callsOf(f)) }); s.waiting[2] > 0 || taken > 250 || !s.HasWork(true) {
		t.Errorf("a round took %d calls, and left %d frames of the other firm", taken, s.waiting[2])
	}
}

func TestACallWhoseCallerHasGivenUpIsDropped(t *testing.T) {
	s := newServer()
	s.add(1, &frame.Requests{Calls: []frame.Call{{Epoch: 1, Left: time.Second}, {Epoch: 2, Left: 3 * time.Second}, {Epoch: 3}}})
	s.now += 2 * time.Second
	var got []frame.Call
	s.round(func(_ charter.ID, f frame.Frame) { got = append(got, callsOf(f)...) })
	if len(got) != 2 || got[0].Epoch != 2 || got[0].Left != time.Second || got[1].Left != 0 || s.waiting[1] != 0 || s.HasWork(true) {
		t.Errorf("handled %+v", got)
	}
}
