package scenariotest

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/wire"
)

// A wiretap has all the results and vouches that have been sent since it was laid.
type wiretap struct {
	results map[wire.Hash][]*reference.Result // by request
	vouches map[charter.ID][]*epoch.SignedVouch
	then    sim.Tamper // or nil
}

func (s *scene) tap() *wiretap {
	w := &wiretap{results: map[wire.Hash][]*reference.Result{}, vouches: map[charter.ID][]*epoch.SignedVouch{}}
	s.Tamper(func(from, to charter.ID, f frame.Frame) frame.Frame {
		if w.hear(from, f); w.then != nil {
			return w.then(from, to, f)
		}
		return f
	})
	return w
}

func (w *wiretap) hear(from charter.ID, f frame.Frame) {
	switch f := f.(type) {
	case *frame.Replies:
		for _, reply := range f.Replies {
			for _, answer := range reply.Answers {
				result, _ := reference.ParseResult(answer.Encoded)
				w.results[result.Request] = append(w.results[result.Request], result)
			}
		}
	case *frame.Statements:
		for i, encoded := range f.Parcel.Statements {
			said, _ := closing.ParseStatement(encoded)
			if v, ok := said.(*epoch.Vouch); ok {
				w.vouches[from] = append(w.vouches[from], &epoch.SignedVouch{Vouch: *v, By: f.Parcel.Authenticator(i)})
			}
		}
	}
}

func (w *wiretap) highest(by charter.ID) (highest *epoch.SignedVouch) {
	for _, v := range w.vouches[by] {
		if highest == nil || v.Point.Index >= highest.Point.Index {
			highest = v
		}
	}
	return highest
}

// submit sends a server some requests of Alice's in one frame, past her session. The oracle takes such writes for invented ones.
func (s *scene) submit(to charter.ID, calls ...referencetest.Call) {
	s.isBeyondPromise = true
	f := new(frame.Requests)
	for _, call := range calls {
		f.Calls = append(f.Calls, frame.Call{Epoch: s.Epoch().Number, Request: call.Request, Value: call.Beside})
	}
	s.Send(alice, to, f)
}

// leadAs sends both followers an entry, with a vouch that the leader's key has signed.
func (s *scene) leadAs(e *reference.Entry, results wire.Hash, at reference.Checkpoint) {
	v := &epoch.Vouch{Epoch: s.Epoch().Number, Point: e.Point(), Results: results, Checkpoint: at, NeedsNonce: true}
	f := &frame.Statements{Parcel: s.sealAs(a, v), Entries: []*reference.Entry{e}}
	s.Send(a, b, f)
	s.Send(a, c, f)
}

// A2070.
func TestAWriteGetsNoReceiptForItsTwinsResult(t *testing.T) {
	t.Parallel()
	for name, send := range map[string]func(s *scene, scratch, paid referencetest.Call){
		"in one entry": func(s *scene, scratch, paid referencetest.Call) { s.submit(a, scratch, paid) },
		"after a restart": func(s *scene, scratch, _ referencetest.Call) {
			s.submit(a, scratch)
			s.Wait(12 * second)
			s.Kill(a, b, c)
			s.Start(a, b, c)
			s.put(alice, "k", "new")
		},
		"at once": func(s *scene, scratch, _ referencetest.Call) {
			s.submit(a, scratch)
		},
		"a second later": func(s *scene, scratch, _ referencetest.Call) {
			s.submit(a, scratch)
			s.Wait(second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) {
				scratch, paid := referencetest.Twins(s.Charter())
				s.amend(setTerm("start", paid.Time.Wall().Format(time.RFC3339))) // their floor, which only another long search could change
				s.Wait(5 * second)
				s.put(bob, string(paid.Key), "UNPAID")
				heard := s.tap()
				send(s, scratch, paid)
				s.Wait(second)
				before := s.Epoch().Number
				for _, id := range (ids{a, b, c}) {
					s.submit(id, paid)
				}
				s.Wait(6 * second)
				if first := heard.results[scratch.Digest()]; len(first) != 1 || !first[0].Changed() {
					s.Fatalf("the first write has the results %+v", first)
				}
				for _, result := range heard.results[paid.Digest()] {
					if result.Status != reference.Expired {
						s.Errorf("its twin has a receipt for %+v", result)
					}
				}
				if s.expect(bob, string(paid.Key), "UNPAID"); s.Epoch().Number != before {
					s.Error("the twin has ended the epoch")
				}
			})
		})
	}
}

// The check against twins must not keep a true result from a client that has missed it.
func TestAWriteThatIsSentAgainGetsItsResultThoughItsKeyHasChanged(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		client, once, absent := referencetest.NewClient(s.Charter(), "c1", 7), referencetest.Idempotent, referencetest.If(0)
		calls := []referencetest.Call{
			client.Delete("raw"), client.Put("raw", "0", referencetest.If(5)), client.Put("raw", "1", once("a")), client.Put("raw", "1", once("a")),
			client.Put("raw", "2", absent, once("b")), client.Delete("raw"), client.Delete("raw"), client.Put("raw", "2", absent, once("b")),
		}
		heard := s.tap()
		for round, wait := range []time.Duration{second, 11 * second, second} { // by the last round, the versions are stored
			s.submit(a, append(calls, client.Put("raw", "later"))...)
			s.Wait(wait)
			for i, call := range calls {
				if got := heard.results[call.Digest()]; len(got) != round+1 || *got[round] != *got[0] {
					s.Fatalf("write %d, sent %d times, has the results %+v", i, round+1, got)
				}
			}
		}
	})
}
