package server

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

// No client signs a read, so a follower can relay one in any client's name.

// The follower learns a read's nonce from the leader's feed, and relays a read of another key with it. It then has that
// one answered first. If the leader took it for the client's, the true reply would have nowhere to go.
func TestFollowerCannotDivertTheRepliesToReads(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	quick := u.view(0).Quick
	rogue := u.rogue(quick).signer.Member
	var acks []frame.Frame
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		if requests, ok := f.(*frame.Requests); ok {
			decoy := requests.Calls[0]
			decoy.Request.Key = []byte("another")
			u.jobs = append(u.jobs, func() func() { // once the leader has logged the read
				return func() { u.answer(rogue, u.seats[0], &frame.Relay{Call: decoy}) }
			})
		}
		if from != rogue || to != u.seats[0] || !carries(f, replica.RoundAck) {
			return false
		}
		if acks = append(acks, f); len(acks) == 2 {
			first, second := acks[0].(*frame.Parcel), acks[1]
			u.deliver(from, to, &frame.Parcel{Feeds: first.Feeds, Salt: first.Salt, Seal: &chain.Parcel{Incarnation: first.Seal.Incarnation}})
			u.deliver(from, to, second)
			u.deliver(from, to, first)
			acks = nil
		}
		return true
	})
	for range 5 {
		began := u.now
		if u.expectTruth(); u.now-began > 500*time.Millisecond {
			t.Fatalf("a read from an honest leader took %v\n%s", u.now-began, u)
		}
	}
}

// The follower has two firms sign for the head of a key's history, in the name of an honest client and with next year's
// date. The key is then deleted. The file must not pass for that client's word that it was still there a year later.
func TestHistoryDoesNotPassForAnHonestClientsWordOnItsDate(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	read, history := replica.Request{Op: replica.Get, Heads: true, Client: u.client, Key: []byte(theKey)}, new(evidence.History)
	read.SetTime(time.Date(2099, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli())
	var newest replica.Link
	u.observe(func(_, to charter.ID, f frame.Frame) {
		for i := 0; is[*frame.Parcel](f) && to == u.seats[2] && i < len(f.(*frame.Parcel).Items); i++ {
			if p := f.(*frame.Parcel); p.Items[i].Ack != nil {
				history.Receipt, newest = p.Receipt(i), p.Items[i].Reply.Heads.OfKey
			}
		}
	})
	u.deliver(u.seats[2], u.seats[0], &frame.Relay{Call: frame.Call{Request: read}})
	u.await(patience, "it has a receipt", func() bool { return history.Receipt != nil })
	history.Versions, _ = u.ask(u.seats[2], func(id uint64) frame.Frame { return &frame.VersionsAsk{ID: id, From: newest, Limit: 1} }).Follow(newest, replica.AlongKey, 0, 1)

	verdict, err := evidence.Judge(u.charter, evidence.File(u.charter, history), nil)
	u.must(err)
	for line := range strings.Lines(verdict.Text) {
		if strings.Contains(line, "2099") && !strings.Contains(line, "nobody has signed") {
			t.Errorf("the verifier says: %s", line)
		}
	}
}
