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
	"quayside.example/ledgerwatch/epoch"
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

// excerptTo returns a server's excerpt that ends with the entry of a vouch.
func (s *scene) excerptTo(server charter.ID, v *epoch.Vouch) (x *frame.Excerpt) {
	l, ctx := s.send(server, &frame.ExcerptAsk{ID: 1, Target: v}), labtest.Context(s.t)
	for x == nil {
		select {
		case e := <-l.Events:
			l.Schedule(e, admission.New(l.Now), func(_ transport.Peer, f frame.Frame) {
				if got, ok := f.(*frame.Excerpt); ok {
					x = got
				}
			})
		case <-ctx.Done():
			s.t.Fatal("no answer")
		}
	}
	return x
}

// lateExcerpt makes a put, and returns it with its first signer's excerpt that ends with it. That begins well after the first entry,
// at a root which the signer has signed. Seats may move meanwhile, so the signer is whichever home server leads.
func (s *scene) lateExcerpt() (put *client.Result, server charter.ID, own *frame.Excerpt) {
	s.fillSegment()
	s.Await(func(client.Status) error {
		put = must(s.client.Put(labtest.Context(s.t), []byte("k"), []byte("v")))
		p, home := put.Signed(), s.Charter.Home(0)
		if server = p.Epoch.Leader(); !slices.Contains(home[:], server) || !p.Vouches[0].HasRun() {
			return errors.New("no home server leads")
		}
		own = s.excerptTo(server, &p.Vouches[0].Vouch)
		own.End, own.Newest = &epoch.Final{Epoch: p.Epoch, Vouches: *p.Vouches}, p.Vouches[0].Point.Index
		if own.Start == nil || own.Segment == nil || own.Segment.From.Index == 0 {
			return errors.New("the put's segment begins at the first entry")
		}
		if seat := own.Start.Epoch.Seats.Of(server); seat < 0 || !own.Start.Vouches[seat].HasRun() {
			return errors.New("the put's segment begins at a root that its first signer has not signed")
		}
		return nil
	})
	return put, server, own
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
	_, server, late := s.lateExcerpt()
	s.supplyOnly(server, *late)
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
	s := newScene(t)
	put, server, own := s.lateExcerpt()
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
	s := newScene(t)
	var server charter.ID
	must(s.client.Put(labtest.Context(t), []byte("k"), []byte("v")))
	var got *client.Result
	s.Await(func(client.Status) error {
		got = must(s.client.Do(labtest.Context(t), undatedGet))
		signers, home := got.Signed().Epoch.Seats.Servers(), s.Charter.Home(0)
		isAway := func(id charter.ID) bool { return !slices.Contains(home[:], id) }
		if server = signers[2]; !got.Direct || slices.ContainsFunc(signers[:], isAway) {
			return errors.New("it is not read directly at home")
		}
		return nil
	})
	s.supplyOnly(server, frame.Excerpt{})
	if a := must(s.client.AuditReceipt(labtest.Context(t), got.Receipt(), nil)); a.Verdict != "clean" {
		t.Errorf("the verdict is %s, by %s", a.Verdict, a.Server)
	}
}

// A server says which receipt is its newest when an audit begins, and may learn of later ones before it ends.
func TestAReceiptIsAuditedThoughItsSignersLearnOfItLate(t *testing.T) {
	s := newScene(t)
	put, _, _ := s.lateExcerpt()
	s.Alter(func(_ string, f frame.Frame) frame.Frame {
		if x, ok := f.(*frame.Excerpt); ok && x.Start == nil {
			x.Newest = 1
		}
		return f
	})
	if a := must(s.client.AuditReceipt(labtest.Context(t), put.Receipt(), nil)); a.Verdict != "clean" {
		t.Errorf("the verdict is %s, by %s, which is said to withhold: %t", a.Verdict, a.Server, a.Withheld)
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
