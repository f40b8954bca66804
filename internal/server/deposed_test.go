package server

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
)

// A rogue wins a term with the old leader's vote, and tells the third replica nothing. That one must
// not go on relaying calls to the old leader, and then ignore it for giving no receipts.
func TestReplicaDoesNotBlameALeaderThatWasReplacedUnseen(t *testing.T) {
	u := newUnion(t, longRetention)
	u.intercept = func(from, to charter.ID, f frame.Frame) bool {
		_, parcel := f.(*frame.Parcel)
		return parcel && from == u.seats[2] && to == u.seats[1]
	}
	u.shard(2).transferAt = u.now + 3*patience // it does not hand back
	u.shard(2).logEvent(replica.Depose, 0)
	u.await(patience, "the rogue leads", func() bool { return u.view(0).Lead == 2 })
	read := frame.Call{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey), Nonce: 1}}
	u.node(1).Handle(transport.Peer{Member: u.client, Conn: 1}, &frame.Relay{Call: read})
	u.keep(2*patience, "the old leader is not ignored", func() bool { return u.shard(1).peerAt(0).nuisance.until == 0 })
}
