package evidence_test

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
	"quayside.example/ledgerwatch/wire"
)

// sealed returns any entry with a stream's signature.
func (h *history) sealed(stream chain.Stream, entry []byte) *evidence.Ack {
	return &evidence.Ack{Authenticator: h.Signer(stream.Server).Authenticate(stream, 1000, wire.Hash{}, wire.Sum(entry)), Entry: entry}
}

func TestForgedReceipts(t *testing.T) {
	h := newHistory(t, union, 0)
	type receipt = evidence.Receipt
	follower, outside := h.log.Receipt(h.reply).Ack.Authenticator.Stream, union.Charter().Outside(0)[0]
	reply := func(stream chain.Stream, entry []byte) func(*receipt) {
		return func(p *receipt) { p.Authenticator, p.Entry = h.sealed(stream, entry).Authenticator, entry }
	}
	ack := func(stream chain.Stream, change func(*replica.Message)) func(*receipt) {
		return func(p *receipt) {
			m := must(replica.ParseMessage(p.Ack.Entry))
			change(m)
			p.Ack = h.sealed(stream, m.Append(nil))
		}
	}
	same := func(*replica.Message) {}
	for name, test := range map[string]struct {
		doctor func(*receipt)
		why    string
	}{
		"a lie under a true acknowledgement": {reply(h.stream(), h.wrongValue()), "not of this reply"},
		"the leader's next stream":           {reply(h.log.Authenticator(h.opening).Stream, h.entry(h.reply)), "not of this reply"},
		"the follower signs both":            {reply(follower, h.entry(h.reply)), "not of this reply"},
		"the leader signs both":              {ack(h.stream(), same), "not between two seats"},
		"an outsider acknowledges":           {ack(chain.StreamOf(outside, 0, follower.ID()), same), "not between two seats"},
		"an unknown roster":                  {ack(follower, func(m *replica.Message) { m.Roster++ }), "not between two seats"},
		"addressed to the third seat":        {ack(follower, func(m *replica.Message) { m.Seat = 2 }), "not of this reply"},
		"no root of results":                 {ack(follower, func(m *replica.Message) { m.Results = wire.Hash{} }), "not on an acknowledgement"},
		"a round as the second half":         {ack(follower, func(m *replica.Message) { m.Type = replica.Round }), "not on an acknowledgement"},
		"an unsigned acknowledgement":        {func(p *receipt) { p.Ack.Authenticator.Signature[0]++ }, "signature is wrong"},
		"another entry than was signed":      {func(p *receipt) { p.Ack.Entry[len(p.Ack.Entry)-1]++ }, "not on an acknowledgement"},
		"a longer path":                      {func(p *receipt) { p.Path.Siblings = append(p.Path.Siblings, wire.Hash{}) }, "not of this reply"},
	} {
		p := h.log.Receipt(h.reply)
		test.doctor(p)
		invalid(t, name, p, test.why)
	}

	alone := h.log.Receipt(h.reply)
	alone.Ack = nil
	if text := must(judge(alone)).Text; !strings.Contains(text, "is no receipt") {
		t.Errorf("a result with one signature is judged so: %s", text)
	}
}

// A deposed leader has signed its round, and a rogue follower can sign any acknowledgement of it. That
// must not make a receipt, as the leader logs no reply until it has verified the acknowledgement.
func TestLeadersRoundIsNoHalfOfAReceipt(t *testing.T) {
	h := newHistory(t, union, 0)
	p := h.log.Receipt(h.reply)
	round := h.log.Receipt(h.read + 1)
	if m := must(replica.ParseMessage(round.Entry)); m.Results != p.Path.Root(replica.ResultLeaf(p.Entry)) {
		t.Fatalf("the round does not bring the reply's root: %+v", m)
	}
	invalid(t, "in place of the reply", &evidence.Receipt{Authenticator: round.Authenticator, Entry: round.Entry, Ack: p.Ack, Path: p.Path}, "not of this reply")
	invalid(t, "as the reply's signature", &evidence.Receipt{Authenticator: round.Authenticator, Entry: p.Entry, Ack: p.Ack, Path: p.Path}, "does not match")
	byRogue := h.sealed(p.Ack.Authenticator.Stream, p.Entry)
	second := &evidence.Ack{Authenticator: round.Authenticator, Entry: round.Entry}
	invalid(t, "as the second signature", &evidence.Receipt{Authenticator: byRogue.Authenticator, Entry: p.Entry, Ack: second, Path: p.Path}, "not on an acknowledgement")

	// The invented acknowledgement convicts its signer.
	rogue := h.Servers[1]
	invented := rogue.Branch(rogue.Head().Position, p.Ack.Entry)
	convicts(t, union, segmentToEnd(invented), rogue.Member)
}

func segmentToEnd(l replicatest.Log) *evidence.Segment {
	return l.Segment(l.Starts()[len(l.Starts())-1], l.Head().Position)
}

// Two firms that do not hold a key's shard cannot speak for it, though they share another.
func TestBugReceiptOfFirmsThatNeverHeldTheKeyIsGenuine(t *testing.T) {
	h := newHistory(t, union, 0)
	signed := func(key []byte) *evidence.Receipt {
		p := h.log.Receipt(h.reply)
		reply, ack := must(replica.ParseReply(p.Entry)), must(replica.ParseMessage(p.Ack.Entry))
		reply.Request.Key = key
		entry := reply.Append(nil)
		ack.Results = replica.ResultLeaf(entry)
		return &evidence.Receipt{Authenticator: h.sealed(h.stream(), entry).Authenticator, Entry: entry, Ack: h.sealed(p.Ack.Authenticator.Stream, ack.Append(nil))}
	}
	must(judge(signed(h.Key(7, 0))))
	foreign := signed(union.New(t, 1).Key(7, 0))
	invalid(t, "with two signatures", foreign, "belongs to another shard")
	foreign.Ack = nil
	invalid(t, "with one", foreign, "belongs to another shard")
}
