package dispute

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

func TestAProofGetsPastTwoFirmsAndToThoseWhoWereAway(t *testing.T) {
	u := newUnion(t, 1000)
	for _, id := range u.charter.Servers() {
		u.member(id).away = u.charter.Member(id).Firm < 2 || u.random.IntN(10) == 0
	}
	const liar = 1
	exposed := func(s *member) bool { return s.Signer.Member == liar || s.State(liar) == Exposed }
	u.member(u.charter.Clients()[0]).Accuse(&evidence.Fork{A: evidence.TrailOf(u.signed(liar, "a")), B: evidence.TrailOf(u.signed(liar, "b"))})
	u.run(5 * time.Second)
	u.everyoneKnows("the proof", exposed)

	u.run(2 * eagerFor)
	for _, s := range u.members {
		s.away = false
	}
	u.run(eagerFor + 2*time.Second)
	u.everyoneKnows("the proof, after its return", exposed)
	u.dialledFew()
}

func TestNewsGetsPastTwoFirms(t *testing.T) {
	u := newUnion(t, 240)
	for _, id := range u.charter.Servers() {
		u.member(id).away = u.charter.Member(id).Firm < 2
	}
	amendment := chartertest.Amend(u.charter, chartertest.AddClient("new", u.charter.FirmName(0)))
	if err := u.member(u.charter.Clients()[0]).Learn(&frame.News{Amendments: [][]byte{amendment}}); err != nil {
		t.Fatal(err)
	}
	u.run(5 * time.Second)
	u.everyoneKnows("the amendment", func(s *member) bool { return s.Checker.Charter().Version() == 1 })
	u.dialledFew()
}

// Nobody picks a retired server as a partner, and its own gossip is seldom.
func TestNewsReachesARetiredServerAsSoonAsTheOthers(t *testing.T) {
	u := newUnionOf(t, 16, 1)
	client := u.member(u.charter.Clients()[0])
	amend := func(change charter.Change) {
		if err := client.Learn(&frame.News{Amendments: [][]byte{chartertest.Amend(client.Checker.Charter(), change)}}); err != nil {
			t.Fatal(err)
		}
	}
	idle := slices.IndexFunc(u.members, func(s *member) bool { return len(u.charter.ShardsOf(s.Signer.Member)) == 0 })
	amend(charter.Change{Kind: charter.DrainServer, Name: u.charter.Member(u.members[idle].Signer.Member).Name})
	u.run(5 * time.Second)
	for version := 2; version < 6; version++ {
		u.run(2*eagerFor + time.Second)
		amend(charter.Change{Kind: charter.SetTerm, Name: "absence", Term: fmt.Sprint(version, "h")})
		u.run(1500 * time.Millisecond)
		u.everyoneKnows("the amendment", func(s *member) bool { return s.Checker.Charter().Version() == version })
	}
}

func TestSuspicionStaysNearTheAccused(t *testing.T) {
	u := newUnion(t, 1000)
	for _, i := range u.random.Perm(1000)[:300] {
		u.members[i].away = true
	}
	challenges := map[charter.ID]*evidence.Challenge{}
	for _, id := range u.charter.Servers() {
		target := u.signed(id, "a")
		if asker := u.member(u.charter.Residents(target.Stream.Shard, id)[0]); u.member(id).away && !asker.away {
			challenges[id] = &evidence.Challenge{Accused: id, Shard: target.Stream.Shard, Audit: &evidence.AuditDemand{Target: target}}
			asker.Ask(challenges[id], func(*evidence.Answer, evidence.Outcome) {})
		}
	}
	u.run(3 * u.charter.Limits().Patience)
	for _, s := range u.members[:1000] {
		for id, ch := range challenges {
			near := slices.Contains(slices.Concat(peerReplicas(u.charter, id), witnesses(u.charter, ch.Shard)), s.Signer.Member)
			if !s.away && near != (s.State(id) == Suspected) {
				t.Fatalf("to server %d, %d is %v; near it: %t", s.Signer.Member, id, s.State(id), near)
			}
		}
	}
	u.dialledFew()

	// Nobody can have far servers deliver a challenge by sending it to them.
	for id, ch := range challenges {
		far := u.member((id+500)%1000 + 1)
		if far.Handle(transport.Peer{Member: ch.Origin}, &frame.Evidence{Item: ch}); far.challenges[ch.ID()] != nil {
			t.Fatalf("server %d took up a challenge to %d", far.Signer.Member, id)
		}
	}
}

// A member with a newer charter may hold evidence against a server that this one lacks.
func TestASummaryMayNameUnknownServers(t *testing.T) {
	u := newUnion(t, 8)
	s, lines := u.member(1), []frame.Standing{{Server: 2, Exposed: true}, {Server: 1 << 20, Exposed: true, Suspected: true, Losses: 1}}
	s.Handle(transport.Peer{Member: 3}, &frame.Summary{Servers: lines})
	s.Handle(transport.Peer{Member: 3}, &frame.Want{Summary: frame.Summary{Servers: lines}})
	u.run(eagerFor)
	if s.servers.find(2) == nil || s.servers.find(1<<20) != nil {
		t.Errorf("it has records of %v", s.servers.byID)
	}
}
