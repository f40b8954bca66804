package witness_test

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/server/admission"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// fillSegment writes enough to end one.
func (s *scene) fillSegment() {
	for range 13 {
		must(s.client.Put(labtest.Context(s.t), []byte("filler"), make([]byte, reference.MaxValue)))
	}
}

// excerpts returns all that a server supplies of its ledger.
func (s *scene) excerpts(server charter.ID) (all []*frame.Excerpt) {
	l, ctx := s.send(server, &frame.ExcerptAsk{ID: 1}), labtest.Context(s.t)
	for len(all) == 0 || all[len(all)-1].End != nil {
		select {
		case e := <-l.Events:
			l.Schedule(e, admission.New(l.Now), func(from transport.Peer, f frame.Frame) {
				if x, ok := f.(*frame.Excerpt); ok {
					if all = append(all, x); x.End != nil {
						l.Send(from, &frame.ExcerptAsk{ID: x.ID + 1, After: x.End.Vouches[0].Point.Index})
					}
				}
			})
		case <-ctx.Done():
			s.t.Fatal("no answer")
		}
	}
	return all
}

// supplyOnly puts in a server's place one that answers every auditor with the same excerpt.
func (s *scene) supplyOnly(server charter.ID, x frame.Excerpt) {
	name := s.Charter.Called(server)
	s.Stop(name)
	l := must(loop.Open(loop.Config{Charter: s.Charter, Key: s.signer(name).Key, Logger: slog.New(slog.DiscardHandler), Closed: func(transport.Peer) {}}))
	answer := func(from transport.Peer, f frame.Frame) {
		if ask, ok := f.(*frame.ExcerptAsk); ok {
			x.ID = ask.ID
			l.Send(from, new(x))
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		for ctx.Err() == nil {
			select {
			case e := <-l.Events:
				l.Schedule(e, admission.New(l.Now), answer)
			case e := <-l.Urgent:
				l.Schedule(e, admission.New(l.Now), answer)
			case <-ctx.Done():
			}
		}
	})
	s.t.Cleanup(func() { cancel(); serving.Wait(); _ = l.Close() })
}

// K15.
func TestAnAuditThatIsCutShortIsNotClean(t *testing.T) {
	s := newScene(t, impatient)
	server := s.Charter.Home(0)[0]
	beginsLate := func(x *frame.Excerpt) bool {
		if x.Start == nil || x.Segment == nil || x.Segment.From.Index == 0 {
			return false
		}
		seat := x.Start.Epoch.Seats.Of(server)
		return seat >= 0 && x.Start.Vouches[seat].HasRun()
	}
	var all []*frame.Excerpt
	s.Await(func(client.Status) error {
		s.fillSegment()
		if all = s.excerpts(server); !slices.ContainsFunc(all, beginsLate) {
			return errors.New("no segment begins at a root that it has signed")
		}
		return nil
	})
	s.supplyOnly(server, *all[slices.IndexFunc(all, beginsLate)])
	a, ctx := new(client.Audit), labtest.Context(t)
	for a.Entries == 0 { // until it has connected anew
		a = must(s.client.AuditShard(ctx, s.Charter.Called(server), 0, nil))
	}
	if a.Verdict != "none" || !a.Withheld {
		t.Errorf("%+v", a)
	}
}

// H2761. The first signer supplies the receipt's own segment, and none before it.
func TestAReceiptIsAuditedThoughItsFirstSignerWithholds(t *testing.T) {
	s := newScene(t, impatient)
	server := s.Charter.Home(0)[0]
	var put *client.Result
	var own *frame.Excerpt
	s.fillSegment()
	s.Await(func(client.Status) error {
		put = must(s.client.Put(labtest.Context(t), []byte("k"), make([]byte, reference.MaxValue)))
		for _, own = range s.excerpts(server) {
			isLed := own.Start != nil && own.Start.Epoch.Leader() == server && put.Signed().Epoch.Leader() == server
			if isLed && own.Segment.From.Index > 0 && own.End.Vouches[0].Point == put.Signed().Vouches[0].Point {
				return nil
			}
		}
		return errors.New("no late segment ends with the put")
	})
	s.supplyOnly(server, *own)
	for ctx := labtest.Context(t); !must(s.client.AuditShard(ctx, s.Charter.Called(server), 0, nil)).Withheld; {
		t.Log("the client has yet to connect anew")
	}
	if a := must(s.client.AuditReceipt(labtest.Context(t), put.Receipt(), nil)); a.Verdict != "clean" {
		t.Errorf("the verdict is %s, by %s", a.Verdict, a.Server)
	}
}

// H2760.
func TestAGetsReceiptIsAuditedThoughOneSignerSuppliesNothing(t *testing.T) {
	s := newScene(t, impatient)
	server := s.Charter.Home(0)[2]
	must(s.client.Put(labtest.Context(t), []byte("k"), []byte("v")))
	var got *client.Result
	s.Await(func(client.Status) error {
		if got = must(s.client.Do(labtest.Context(t), undatedGet)); !got.Direct || got.Signed().Epoch.Seats.Servers() != s.Charter.Home(0) {
			return errors.New("it is not read directly at home")
		}
		return nil
	})
	s.supplyOnly(server, frame.Excerpt{})
	if a := must(s.client.AuditReceipt(labtest.Context(t), got.Receipt(), nil)); a.Verdict != "clean" {
		t.Errorf("%+v", a)
	}
}

func TestAnAuditOfATruncatedLedgerIsClean(t *testing.T) {
	s := newScene(t, func(d *charter.Draft) { d.Limits.Retention = charter.Duration(time.Second) })
	s.Await(func(client.Status) error {
		s.fillSegment()
		a := must(s.client.AuditShard(labtest.Context(t), s.Charter.Called(s.Charter.Home(0)[0]), 0, nil))
		if !a.Released {
			return errors.New("nothing is truncated")
		}
		if a.Verdict != "clean" {
			t.Errorf("%+v", a)
		}
		return nil
	})
}
