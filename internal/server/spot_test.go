package server

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
)

// spotChecks counts the tips that the outside witness gets, the challenges that it
// makes, and the full forms with which it is answered.
type spotChecks struct{ tips, challenges, segments int }

func (u *union) outside() charter.ID { return u.charter.Outside(0)[0] }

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
	u := newUnion(t, longRetention)
	// Whatever the followers find, they keep to themselves.
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		switch f.(type) {
		case *frame.Evidence, *frame.Summary, *frame.Verdicts, *frame.Tip:
			return from == u.seats[1] || from == u.seats[2]
		}
		return false
	}
	u.node(0).Step = func(_ charter.Shard, r *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
		outputs, err := r.Step(state, in)
		for i, out := range outputs {
			if out.Reply != nil {
				lie := *out.Reply
				lie.Record = trie.Record{}
				outputs[i] = replica.Output{Entry: lie.Append(nil), Reply: &lie}
			}
		}
		return outputs, err
	}
	lie, docket := u.receipt(), u.nodes[u.outside()].docket
	if u.run(patience / 4); docket.State(u.seats[0]) != dispute.Trusted {
		t.Fatal("the outside witness has heard of the lie in some other way")
	}
	u.tipOff(u.client, u.outside(), lie.Authenticator)
	u.await(patience/4, "the outside witness holds a proof", func() bool { return docket.State(u.seats[0]) == dispute.Exposed })
}

func TestAWithheldSpotCheckIsSuspected(t *testing.T) {
	u := newUnion(t, longRetention)
	u.intercept = func(from, _ charter.ID, f frame.Frame) bool {
		_, evidence := f.(*frame.Evidence)
		return evidence && from == u.seats[0]
	}
	u.tipOff(u.seats[1], u.outside(), u.head(0))
	u.await(promised, "the outside witness suspects", func() bool { return u.nodes[u.outside()].docket.State(u.seats[0]) == dispute.Suspected })
	u.intercept = nil
	u.expectHealth()
}

func TestTipsCannotFlood(t *testing.T) {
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

// No seat can move then, so no successor would ever compare the receipt.
func TestOutsideWitnessStandsInWhenOneIsShunnedAndTheOtherSilent(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	outside := u.nodes[u.charter.Outside(0)[0]]
	delete(u.nodes, u.seats[1])
	delete(u.nodes, u.seats[2])
	evicted := u.charter.Member(u.seats[2])
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
	if u.lieAt(u.head(0).Position) != falsehood {
		t.Fatal("the rogue has told no lie")
	}
	u.await(promised, "the outside witness has a proof", func() bool { return outside.docket.State(u.seats[0]) == dispute.Exposed })
}

// The only outside witness is away, but the firm of the evicted resident has a new server.
func TestServerOfAnEvictedWitnessesFirmStandsInIfNoOtherCan(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var changes []charter.Change
	for _, id := range []charter.ID{u.seats[2], u.charter.Outside(0)[0]} {
		evicted := u.charter.Member(id)
		changes = append(changes, chartertest.AddServer("for-"+evicted.Name, u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
		delete(u.nodes, id)
	}
	delete(u.nodes, u.seats[1])
	u.amend(changes...)
	u.charter = u.newest()
	heir := u.charter.Named(changes[0].Name).ID
	u.keys = append(u.keys, chartertest.KeyOf(u.charter, heir))
	u.start(heir, storage.NewMemory(), firstBoot)
	if u.lieAt(u.head(0).Position) != falsehood {
		t.Fatal("the rogue has told no lie")
	}
	u.await(promised, "the new server has a proof", func() bool { return u.nodes[heir].docket.State(u.seats[0]) == dispute.Exposed })
}

// The other's silence is known by then, and a second wait would only use up the retention.
func TestLaterReceiptGoesToTheStandInAtOnce(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	delete(u.nodes, u.seats[2])
	evicted := u.charter.Member(u.seats[2])
	u.amend(chartertest.AddServer("fifth", u.charter.FirmName(evicted.Firm)), charter.Change{Kind: charter.EvictServer, Name: evicted.Name})
	var confirmed int
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		if v, ok := f.(*frame.Verdicts); ok && from != u.seats[1] && v.Verdicts[0] == frame.Confirmed {
			confirmed++
		}
		_, invites := f.(*frame.Invite)
		return invites || from == u.seats[1] && to == u.client
	}
	u.get()
	u.await(promised, "an outside witness confirms a receipt", func() bool { return confirmed > 0 })
	u.run(patience)
	confirmed = 0
	u.get()
	u.await(2*patience, "it confirms the next", func() bool { return confirmed > 0 })
}
