package server

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// spotChecks counts the tips that the outside witness gets, the challenges that it
// makes, and the segments with which it is answered.
type spotChecks struct{ tips, challenges, segments int }

func (u *union) countSpotChecks() *spotChecks {
	counted := new(spotChecks)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f := f.(type) {
		case *frame.Tip:
			if f.Why == frame.ToSpot && to == u.outside() {
				counted.tips++
			}
		case *frame.Evidence:
			if _, ok := f.Item.(*evidence.Challenge); ok && from == u.outside() {
				counted.challenges++
			} else if a, ok := f.Item.(*evidence.Answer); ok && to == u.outside() && a.Segment != nil {
				counted.segments++
			}
		}
		return false
	}
	return counted
}

func (u *union) tipOff(from, to charter.ID, a chain.Authenticator) {
	u.deliver(from, to, &frame.Tip{Why: frame.ToSpot, Authenticator: a})
}

func TestDataPaysForSpotChecks(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	counted := u.countSpotChecks()
	for _, step := range []struct {
		sent uint64
		want int
	}{{dispute.SpotEvery - 1, 0}, {dispute.SpotEvery, 1}, {2*dispute.SpotEvery - 1, 1}, {2 * dispute.SpotEvery, 2}, {9 * dispute.SpotEvery, 3}} {
		u.sent = map[charter.ID]transport.Tally{u.seats[1]: {Data: step.sent, Audit: 9 * dispute.SpotEvery}}
		if u.run(3 * time.Second); *counted != (spotChecks{step.want, step.want, step.want}) {
			t.Fatalf("after %d bytes of data there were %+v, want %d of each", step.sent, *counted, step.want)
		}
	}
	u.expectHealth()
}

func TestAClientTipsOffAnOutsideWitness(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	counted := u.countSpotChecks()
	u.put(theKey, strings.Repeat("v", replica.MaxValue))
	for read := 0; counted.tips == 0; read += len(u.get().Value) {
		if read > 2*dispute.SpotEvery {
			t.Fatalf("the client has read %d bytes, and tipped nobody off", read)
		}
	}
	if u.run(2 * patience); *counted != (spotChecks{1, 1, 1}) || !u.allTrusted() {
		t.Fatalf("there were %+v\n%s", *counted, u)
	}
}

func TestASpotCheckCatchesThreeWhoCollude(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	// Whatever the followers find, they keep to themselves.
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f.(type) {
		case *frame.Evidence, *frame.Summary, *frame.Verdicts, *frame.Tip, *frame.Invite:
			return from == u.seats[1] || from == u.seats[2]
		}
		return false
	}
	u.denyRecords(0)
	var lie *evidence.Receipt
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if p, ok := f.(*frame.Parcel); ok && to == u.client && lie == nil {
			lie = p.Receipt(0)
		}
	})
	u.session.Start(readOfTheKey, promised, func(*session.Result, error) {})
	u.await(patience, "the lie is told", func() bool { return lie != nil })
	disputes := u.nodes[u.outside()].disputes
	if u.run(patience / 4); disputes.State(u.seats[0]) != dispute.Trusted {
		t.Fatal("the outside witness has heard of the lie in some other way")
	}
	u.tipOff(u.client, u.outside(), lie.Authenticator)
	u.await(patience/4, "the outside witness holds a proof", func() bool { return disputes.State(u.seats[0]) == dispute.Exposed })
}

func TestAWithheldSpotCheckIsSuspected(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		_, evidence := f.(*frame.Evidence)
		return evidence && from == u.seats[0]
	}
	u.tipOff(u.seats[1], u.outside(), u.head(0))
	u.await(promised, "the outside witness suspects", func() bool { return u.nodes[u.outside()].disputes.State(u.seats[0]) == dispute.Suspected })
	u.intercept = nil
	u.expectHealth()
}

func TestTipsCannotFlood(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	counted := u.countSpotChecks()
	const seconds = 5
	u.everyMoment = func() {
		for seat := range replica.NoSeat {
			u.tipOff(u.client, u.outside(), u.head(seat))
		}
	}
	if u.run(seconds * time.Second); counted.challenges == 0 || counted.challenges > seconds {
		t.Fatalf("one member's tips caused %d challenges in %d s", counted.challenges, seconds)
	}
}
