package scenariotest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

var queue = []reference.Span{reference.Prefix([]byte("q/"))}

// deleteQueue has Bob delete its only key behind a fence, while Alice creates another. It calls meanwhile after the listing.
func (s *scene) deleteQueue(meanwhile func()) {
	s.put(alice, "q/old", "")
	fence, err := outcomeOf(s, s.Session(bob).RaiseFence, queue)
	if err != nil {
		s.Fatal(err)
	}
	s.expectListing(fence.Revision, "k=old q/old=")
	var created *session.Result
	s.Call(alice, put("q/new", ""), 20*second, func(r *session.Result, err error) {
		if created = r; err != nil {
			s.Error("the put fails:", err)
		}
	})
	s.Wait(5 * moment)
	meanwhile()
	var deleted *session.TxnResult
	s.Transact(bob, fence.Guard(session.Txn{Then: []session.Action{{Kind: reference.Delete, Key: []byte("q/old")}}}), 10*second, func(r *session.TxnResult, err error) {
		if deleted = r; err != nil {
			s.Error("the delete fails:", err)
		}
	})
	s.await("the range is deleted", 10*second, func() bool { return deleted != nil })
	s.Session(bob).LiftFence(fence, deleted.Revision, second, func(*session.Fence, error) {})
	s.await("the key is created", second, func() bool { return created != nil })
	s.expectListing(deleted.Revision, "k=old")
	s.expectListing(0, "k=old q/new=")
}

func TestAFenceOutlastsTheFaultOfAnyMember(t *testing.T) {
	for name, fault := range map[string]func(*scene){
		"the leader dies":        func(s *scene) { s.Kill(a) },
		"the leader is cut off":  func(s *scene) { s.Isolate(a) },
		"a follower is wiped":    func(s *scene) { s.wipe(b) },
		"all three restart":      func(s *scene) { s.Kill(a, b, c); s.Start(a, b, c) },
		"the leader dates early": func(s *scene) { s.Mislead(a, 15*moment) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, sim.Setting{}, func(s *scene) { s.deleteQueue(func() { fault(s) }) })
		})
	}
}

// The proof must replay a segment that has a fence, and a write that it has held up.
func TestALieBesideAFenceIsProven(t *testing.T) {
	play(t, sim.Setting{Rogue: c}, func(s *scene) {
		s.deleteQueue(func() { s.Order("mutate") })
		s.await("the lie is proven", 10*second, func() bool { return s.Node(b).Docket().IsExposed(c) })
		s.expectTrusted(a, b, x)
	})
}

// Each deletes one range, and creates a key in the other's.
func TestTwoTransactionsDoNotWaitAtEachOthersFences(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		clients, prefixes := []charter.ID{alice, bob}, []string{"p/", "q/"}
		var fences []*session.Fence
		for i, client := range clients {
			fence, err := outcomeOf(s, s.Session(client).RaiseFence, []reference.Span{reference.Prefix([]byte(prefixes[i]))})
			if err != nil {
				s.Fatal(err)
			}
			fences = append(fences, fence)
		}
		ended := 0
		for i, client := range clients {
			create := session.Txn{Then: []session.Action{{Kind: reference.Put, Key: []byte(prefixes[1-i] + "new")}}}
			s.Transact(client, fences[i].Guard(create), 10*second, func(_ *session.TxnResult, err error) {
				if ended++; errors.Is(err, session.ErrFenceEnded) {
					s.Session(client).LiftFence(fences[i], 0, second, func(*session.Fence, error) {})
				} else if err != nil {
					s.Error(err)
				}
			})
		}
		s.await("both have ended, long before their fences", reference.MaxFenceLife/2, func() bool { return ended == len(clients) })
	})
}

func TestAClientThatRaisesFenceUponFenceKeepsNoKeyOut(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		hog := func() { s.Session(bob).RaiseFence(queue, 10*second, func(*session.Fence, error) {}) }
		for i := range 3 {
			hog()
			s.Wait(5 * moment)
			began, isCreated := s.Wall(), false
			s.Call(alice, put(fmt.Sprint("q/", i), ""), time.Minute, func(_ *session.Result, err error) { isCreated = err == nil })
			for !isCreated {
				if hog(); s.Wall().Sub(began) > reference.MaxFenceLife+second {
					s.Fatal("the key is still not created")
				}
				s.Wait(5 * moment)
			}
		}
	})
}
