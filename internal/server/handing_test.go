package server

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// What a client makes of results that it cannot accept.

// Seat 0 is honest, but its old process runs on beside the new one, and the rogue in seat 2 keeps that one leading. The rogue
// is then evicted. Long after, a call reaches the old process, whose true result lies in history that has been released.
func TestResultOfADisplacedProcessIsNotTakenForABackdatedOne(t *testing.T) {
	t.Parallel()
	u, old := bootUnionOf(t, 5, shortRetention, firstSeeds), bootUnionOf(t, 5, shortRetention, firstSeeds)
	old.switchOff(1)
	for _, id := range old.charter.Outside(0) {
		delete(old.nodes, id)
	}
	u.start(u.seats[0], u.backup(0), 2)
	u.await(promised, "the new process leads", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	u.put(theKey, truth)
	u.confirm()
	u.awaitDropped(0)
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(u.seats[2]).Name})
	u.await(promised, "the client has heard of that", func() bool { u.get(); return u.session.Disputes().Shunned(u.seats[2]) })
	u.awaitDropped(0)

	results, releasers := 0, map[charter.ID]bool{}
	u.observe(func(from, to charter.ID, f frame.Frame) {
		if ch := challengeIn(f); ch != nil && ch.Audit != nil && ch.Audit.Backdated {
			t.Fatal("the client takes the result for backdated")
		} else if to == u.client && is[*frame.Certificates](f) {
			releasers[from] = true
		}
	})
	old.observe(func(from, to charter.ID, f frame.Frame) {
		if p, ok := f.(*frame.Parcel); ok && to == old.client && p.Items[0].Ack != nil {
			u.deliver(from, to, f)
			results++
		}
	})
	u.lose(func(from, _ charter.ID, f frame.Frame) bool {
		if is[*frame.Requests](f) && results == 0 {
			old.node(0).Handle(transport.Peer{Member: from, Conn: 1}, f)
			return true
		}
		return false
	})
	u.everyMoment = old.step
	u.expectTruth()
	if u.everyMoment = nil; results == 0 {
		t.Fatal("the old process gave no result")
	}
	u.await(promised, "two witnesses have shown their releases", func() bool { return len(releasers) >= 2 })
	u.keep(patience, "the client trusts seat 0", func() bool { return u.session.Disputes().State(u.seats[0]) == dispute.Trusted })
}

// The rogue has run a process that nobody follows. It signs a false result into that stream, and then a true refusal.
// The witnesses will never replay either. Asked for the refusal it shows a correct run, which only the lie contradicts.
func TestLieBeforeATrueReplyOfAGoneSpanIsProven(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.put(theKey, truth)
	hidden := u.clone(u.node(0), 5)
	u.run(time.Second)
	u.twins = nil
	for seed := range uint64(2) {
		u.start(u.seats[0], u.stop(0), 6+seed)
		u.await(promised, "it leads again", func() bool { return u.view(0).Lead == 0 && u.view(0).CaughtUp })
	}
	u.confirm()

	stream := hidden.shard().stream()
	lie := falseResult(replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)})
	u.deliver(u.seats[0], u.client, u.forge(0, stream.ID(), hidden.shard().log.Head.Position, lie))
	read := frame.Call{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)}}
	hidden.Handle(transport.Peer{Member: u.client, Conn: 1}, &frame.Requests{Calls: []frame.Call{read}})
	u.everyMoment = func() {
		for _, out := range u.drive(hidden.Node) {
			if out.To.Member == u.client || is[*frame.Evidence](out.Frame) && challengeIn(out.Frame) == nil {
				u.deliver(u.seats[0], out.To.Member, out.Frame)
			}
		}
	}
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ch := challengeIn(f)
		ofHidden := ch != nil && to == u.seats[0] && ch.Audit != nil && ch.Audit.Target.Stream == stream
		if ofHidden {
			hidden.Handle(transport.Peer{Member: from}, f)
		}
		return ofHidden
	})
	u.expectProof()
}
