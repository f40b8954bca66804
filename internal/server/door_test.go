package server

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// In these tests the sender is a client that is revoked, or a server that is evicted.

// A revoked client "can do nothing", and revoking is the remedy for one that floods.
func TestBugRevokedClientStillLengthensHonestLogs(t *testing.T) {
	u, _ := movingUnion(t)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	u.run(patience)
	revoked, before := u.charter.Named("c2").ID, u.head(0).Position
	for batch := range uint64(100) {
		f := new(frame.Requests)
		for i := range uint64(replica.MaxRequests) {
			f.Calls = append(f.Calls, frame.Call{Request: replica.Request{Op: replica.Get, Client: revoked, Key: bytes.Repeat([]byte("k"), replica.MaxKey), Nonce: batch<<8 | i}})
		}
		u.deliverIfSound(revoked, u.seats[0], f)
		u.step()
	}
	if grown := u.head(0).Position - before; grown > 1000 {
		t.Errorf("in one second a revoked client has added %d entries to an honest log, which two witnesses must replay", grown)
	}
}

// overhear collects all that servers send to a member which is not running.
func (u *union) overhear(member charter.ID) (frames *[]frame.Frame) {
	frames = new([]frame.Frame)
	u.lose(func(_, to charter.ID, f frame.Frame) bool {
		if to == member {
			*frames = append(*frames, f)
		}
		return to == member
	})
	return frames
}

func (u *union) shows(frames []frame.Frame, text string) bool {
	return slices.ContainsFunc(frames, func(f frame.Frame) bool {
		b, _ := frame.Encode(u.checkers[u.client], f)
		return bytes.Contains(b, []byte(text))
	})
}

// A server that has left a seat lists its last versions to whoever may audit, and the others follow the links in those.
func TestBugRevokedClientReadsLaterWrites(t *testing.T) {
	const secret = "written after the revocation"
	u, spare := movingUnion(t)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: "c2"})
	home, disk := u.seats[2], u.backup(2)
	delete(u.nodes, home)
	u.expectSeat(2, spare)
	u.put(secret, "v")
	u.start(home, disk, 2)
	u.expectSeat(2, home)
	u.run(patience)

	revoked := u.charter.Named("c2").ID
	heard := u.overhear(revoked)
	u.deliverIfSound(revoked, spare, &frame.DiscardedAsk{})
	if u.run(time.Second); u.shows(*heard, secret) {
		t.Error("a revoked client is sent a signed write from after its revocation, with its key, writer, time and digest")
	}
}

// Eviction is the remedy for a stolen key, and for a server that floods. Nobody is to listen to it any more.
func TestBugEvictedServerStillReadsEveryLog(t *testing.T) {
	const secret = "written after the eviction"
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds)
	evicted := u.charter.Outside(0)[1]
	signer := chain.Signer{Member: evicted, Union: u.charter.Union(), Key: u.keys[evicted]}
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(evicted).Name})
	u.run(patience)
	u.put(secret, "v")

	heard := u.overhear(evicted)
	u.deliverIfSound(evicted, u.seats[0], &frame.HeadAsk{Server: u.seats[0]})
	u.run(time.Second)
	for _, f := range *heard {
		if tip, ok := f.(*frame.Tip); ok {
			ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: tip.Authenticator}}
			for _, c := range u.shard(0).log.Checkpoints { // it could walk these by the answers
				ch.Audit.From = min(c.Position, tip.Authenticator.Position-1)
				ch.Sign(signer)
				u.deliverIfSound(evicted, u.seats[0], &frame.Evidence{Item: ch})
			}
		}
	}
	if u.run(patience); u.shows(*heard, secret) {
		t.Error("a server that is evicted, and has no seat, is sent the log of writes from after its eviction")
	}
}

// A move may wait for a long time, and the server is needed in that shard meanwhile.
func TestEvictedServerWithASeatReadsNoOtherShard(t *testing.T) {
	t.Parallel()
	c, _ := chartertest.New(5, 5, 1, 10)
	evicted := c.Servers()[0]
	c = chartertest.Amended(c, charter.Change{Kind: charter.EvictServer, Name: c.Member(evicted).Name})
	for shard := range charter.Shard(c.Shards()) {
		_, seated := c.SeatOf(shard, evicted)
		for _, f := range []frame.Frame{
			&frame.Evidence{Item: &evidence.Challenge{Shard: shard}}, &frame.SegmentAsk{Stream: chain.Stream{Shard: shard}},
			&frame.VersionsAsk{Shard: shard}, &frame.DiscardedAsk{Shard: shard},
		} {
			if frame.Admitted(c, evicted, f) != seated {
				t.Errorf("%T for shard %d, in which it has a seat: %t, is admitted: %t", f, shard, seated, !seated)
			}
		}
	}
}

// No server answers its calls or its challenges, and it must not conclude that they are at fault.
func TestClientThatHasNotHeardOfItsRevocationIsToldAndSuspectsNobody(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.confirm()
	amended := chartertest.Amended(u.charter, charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(u.client).Name})
	for _, n := range u.nodes {
		u.must(n.disputes.Learn(&frame.News{Amendments: amended.Amendments(0)}))
	}
	u.session.Disputes().Ask(u.challengeToRead(u.client, 1), func(*evidence.Answer, evidence.Outcome) {})
	for op, want := range map[*session.Op]error{&readOfTheKey: session.ErrDenied, {Kind: replica.Put, Key: []byte(theKey)}: session.ErrUnknown} {
		u.session.Start(*op, promised, func(_ *session.Result, err error) {
			if !errors.Is(err, want) || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("a call ends with %q, and not with %q and the reason", err, want)
			}
		})
	}
	u.await(time.Second, "both calls have ended", func() bool { return u.session.UnderWay() == 0 })
	u.keep(3*patience, "it suspects nobody", func() bool { return u.session.Disputes().State(u.seats[0]) == dispute.Trusted })
}

// To a laboriousHost every job seems to take a second.
type laboriousHost struct {
	host
	working bool
	worked  time.Duration // in this job
}

func (h *laboriousHost) Now() time.Duration {
	now := h.host.Now() + h.worked
	if h.working {
		h.worked += time.Second
	}
	return now
}

func (h *laboriousHost) Go(payer loop.Payer, job func() func()) {
	h.host.Go(payer, func() func() {
		defer func() { h.working, h.worked = false, 0 }()
		h.working = true
		return job()
	})
}

// A firm that sends false proofs has its segments ignored for a while. A thief sends them with a key that the firm has revoked.
func TestRevokedKeyMakesNoServerOfItsFirmSuspected(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	thief, settled := u.clientOf(2), false
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(thief).Name})
	u.node(1).disputes.World = world{&laboriousHost{host: u.node(1).Host.(host)}, u.node(1)}
	forged := replicatest.PaddedProof(u.node(0).signer, 0, 1<<20)
	forged.End.Signature[0]++
	forge := func() { u.node(1).Handle(transport.Peer{Member: thief}, &frame.Evidence{Item: forged}) }
	u.every(moment, forge)
	u.run(time.Second)
	ch := &evidence.Challenge{Accused: u.seats[2], Audit: &evidence.AuditDemand{Target: u.head(2)}}
	u.lose(func(from, to charter.ID, f frame.Frame) bool { // or they would pass on its answer
		return from == u.seats[1] && to != u.seats[2] && challengeIn(f) != nil
	})
	u.node(1).disputes.Ask(ch, func(*evidence.Answer, evidence.Outcome) { settled = true })
	if u.keep(2*patience, "all are trusted", u.allTrusted); !settled {
		t.Fatal("the honest server's answer is not taken")
	}
}

// A deviation is a segment of a log, with its keys and digests.
func TestBugRevokedClientIsSentALogInAProof(t *testing.T) {
	const secret = "written after the revocation"
	t.Parallel()
	u := newUnion(t, longRetention)
	revoked := u.clientOf(2)
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(revoked).Name})
	u.put(secret, "v")
	u.denyRecords(0)
	u.expectTruth()
	u.await(promised, "the rogue is exposed", func() bool { return u.exposed(0, 1) })
	heard := u.overhear(revoked)
	u.deliver(revoked, u.seats[1], &frame.Want{Summary: u.node(1).disputes.Summary()})
	if u.run(time.Second); u.shows(*heard, secret) {
		t.Error("a revoked client is sent a key from after its revocation")
	}
}

// The client asks for the proof just before its revocation, which comes while the answer waits for its sync.
func TestProofThatWaitsForASyncGoesToNoRevokedClient(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.denyRecords(0)
	u.expectTruth()
	u.await(promised, "the rogue is exposed", func() bool { return u.exposed(0, 1) })
	n, revoked := u.node(1), u.clientOf(2)
	u.deliver(revoked, u.seats[1], &frame.Want{Summary: n.disputes.Summary()})
	batch, err := n.Seal()
	u.must(err)
	u.must(batch.Synced())
	leaves := func() bool {
		return slices.ContainsFunc(frame.Sendable(n.charter(), slices.Clone(batch.Frames)), func(out frame.Outgoing) bool {
			return out.To.Member == revoked && is[*frame.Evidence](out.Frame)
		})
	}
	if !leaves() {
		t.Fatal("a client in good standing is not sent the proof")
	}
	if u.amend(charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(revoked).Name}); leaves() {
		t.Error("the proof leaves after its receiver is revoked")
	}
}

// One that has no seat needs no proof either.
func TestEvictedServerIsSentNoLogInAProof(t *testing.T) {
	const secret = "written after the eviction"
	t.Parallel()
	u := bootUnionOf(t, 5, longRetention, firstSeeds)
	evicted := u.charter.Outside(0)[1]
	u.amend(charter.Change{Kind: charter.EvictServer, Name: u.charter.Member(evicted).Name})
	u.put(secret, "v")
	u.denyRecords(0)
	u.do(session.Op{Kind: replica.Get, Key: []byte(secret)})
	u.await(promised, "the rogue is exposed", func() bool { return u.exposed(0, 1) })
	heard := u.overhear(evicted)
	u.deliver(evicted, u.seats[1], &frame.Want{Summary: u.node(1).disputes.Summary()})
	if u.run(time.Second); u.shows(*heard, secret) {
		t.Error("an evicted server is sent a key from after its eviction")
	}
}

// The client has a result that is not confirmed, and reaches the witnesses only once it is revoked and its leader exposed.
func TestRevokedClientNeedsNoProofToEndItsReceipts(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	u.expectTruth()
	u.cutOffClient()
	u.denyRecords(0)
	u.node(0).request(transport.Peer{Member: u.client, Conn: 1}, &frame.Requests{Calls: []frame.Call{{Request: replica.Request{Op: replica.Get, Client: u.client, Key: []byte(theKey)}}}})
	u.expectProof()
	amended := chartertest.Amended(u.charter, charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(u.client).Name})
	for _, n := range u.nodes {
		u.must(n.disputes.Learn(&frame.News{Amendments: amended.Amendments(0)}))
	}
	u.intercept = nil
	if u.awaitVerdicts(); u.session.Missed() == 0 || u.session.Disputes().State(u.seats[0]) == dispute.Exposed {
		t.Fatalf("the client has the proof, or has confirmed its result\n%s", u)
	}
}

// The client challenges the leader just before its revocation, and the workers build the answer only after a later write.
func TestAnswerThatWaitsForAWorkerShowsARevokedClientNoLaterWrite(t *testing.T) {
	const secret = "written after the revocation"
	t.Parallel()
	u := newUnion(t, longRetention)
	revoked, target := u.clientOf(2), u.head(0)
	heard := u.overhear(revoked)
	for from := target.Position - 8; from < target.Position; from++ {
		ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: target, From: from}}
		ch.Sign(chain.Signer{Member: revoked, Union: u.charter.Union(), Key: u.keys[revoked]})
		u.deliver(revoked, u.seats[0], &frame.Evidence{Item: ch})
	}
	u.send(u.seats[0], u.drive(u.node(0)))
	held := u.jobs
	u.jobs = nil
	u.amend(charter.Change{Kind: charter.RevokeClient, Name: u.charter.Member(revoked).Name})
	u.put(secret, "v")
	u.jobs = append(u.jobs, held...)
	if u.run(patience); len(held) == 0 {
		t.Error("no answer was being built")
	} else if u.shows(*heard, secret) {
		t.Error("a revoked client is sent a key from after its revocation")
	}
}
