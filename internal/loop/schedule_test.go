package loop

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

func TestRevokedClientTakesNothingOfItsFirmsShares(t *testing.T) {
	c, _ := chartertest.New(4, 4, 8, 1)
	c = chartertest.Amended(c, charter.Change{Kind: charter.RevokeClient, Name: "c1"})
	l := &Loop{Events: make(chan Event, queued), Checker: charter.NewChecker(c), self: c.Member(c.Servers()[0]), timer: since(time.Now())}
	revoked, other := c.Named("c1"), c.Named("c5")
	read, _ := frame.Encode(&frame.Requests{Calls: []frame.Call{{Request: reference.Request{Op: reference.Get, Client: revoked.ID, Key: []byte("k")}}}})
	l.receive(transport.Peer{Member: revoked.ID}, transport.Fast, read)
	if e := <-l.Events; e.reserved != nil || other.Firm != revoked.Firm || e.source == l.sourceOf(other, read) || !e.source.metered {
		t.Error("its request has room of its firm's, or has a place of its firm's, or is not metered")
	}
}

func TestALongLineTurnsAwayItsOwnFirmOnly(t *testing.T) {
	var l Loop
	var held []*reservation
	for r := l.reserve(0, 64); r != nil; r = l.reserve(0, 64) {
		held = append(held, r)
	}
	if len(held) != mostWaiting/64 || l.reserve(1, 1) == nil {
		t.Fatalf("%d frames had room, or another firm's had none", len(held))
	}
	if held[0].cancel(); l.reserve(0, 64) == nil {
		t.Error("a frame that was handled has left no room")
	}
}
