package server

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// frameOffer delivers a frame unless the transport or its receiver would drop it.
func frameOffer(u *union, from, to charter.ID, f frame.Frame) {
	encoded, _ := frame.Encode(u.checkers[to], f)
	if _, err := frame.Decode(u.checkers[to], from, to, encoded); err == nil && len(encoded) <= transport.MaxFrame {
		u.deliver(from, to, f)
	}
}

// frameTooLarge is the intercept for frames that no member can decode, as they have more evidence than a file holds.
func frameTooLarge(_, _ charter.ID, f frame.Frame) bool {
	return is[*frame.Evidence](f) && frame.Size(f) > evidence.MaxFile+1<<19
}

// frameJunk returns a deviation of seat 0's whose file has about so many bytes, all of them signed.
func frameJunk(u *union, bytes int, selfContained bool) *evidence.Segment {
	s, signer := new(evidence.Segment), u.rogue(0).signer
	var before, head chain.Head
	for ; bytes > 0; bytes -= replica.MaxEntry {
		entry := slices.Repeat([]byte{byte(replica.KindRefusal)}, min(bytes, replica.MaxEntry))
		s.Entries, before, head = append(s.Entries, entry), head, head.Next(wire.Sum(entry))
	}
	s.End = signer.Authenticate(chain.StreamOf(signer.Member, 0, madeUp(1)), head.Position, before.Hash, wire.Sum(s.Entries[len(s.Entries)-1]))
	if selfContained {
		s.Full = new(evidence.Full)
		s.SignFull(signer)
	}
	return s
}

// frameVerdicts returns whether some honest member holds a file by which the standalone verifier convicts seat 0's
// first holder, and what it says of the files that do not.
func frameVerdicts(u *union, rogue charter.ID) (convicted bool, refusal error) {
	trackers := []*dispute.Tracker{u.session.Disputes()}
	for id, n := range u.nodes {
		if id != rogue {
			trackers = append(trackers, n.disputes)
		}
	}
	for _, d := range trackers {
		if proof := d.Proof(rogue); proof != nil {
			v, err := evidence.Judge(u.charter, evidence.File(d.Checker.Charter(), proof), nil)
			if convicted = convicted || err == nil && v.Guilt != nil; err != nil {
				refusal = err
			}
		}
	}
	return convicted, refusal
}

// A member keeps the first proof against a server, and then audits it no more. So a rogue that has forked, and
// given a stale read, gets in first with a proof against itself that is too large for a file.
func TestBugOversizedProofShutsOutEveryTrueOne(t *testing.T) {
	knownbug.Open(t, "A2", "a minute after its witnesses met, no member has a file that convicts t")
	for name, preempt := range map[string]func(u *union){
		"as a segment that its witnesses ask for": func(u *union) {
			junk, rogue := &frame.Segment{Segment: frameJunk(u, evidence.MaxFile+1<<20, true)}, u.seats[0]
			asked := map[charter.ID]bool{}
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				if to == rogue && is[*frame.SegmentAsk](f) && !asked[from] {
					asked[from] = true
					u.jobs = append(u.jobs, func() func() { return func() { frameOffer(u, rogue, from, junk) } })
				}
				return to == rogue && is[*frame.SegmentAsk](f)
			})
			for _, witness := range u.seats[1:] {
				u.deliver(rogue, witness, u.forge(0, u.stream(0), u.head(0).Position+2*frame.FarBehind, frame.Item{}))
			}
		},
		"as gossip, just under the limit until its seat moves": func(u *union) {
			const framing = 300
			junk := frameJunk(u, evidence.MaxFile-framing, false)
			for _, id := range []charter.ID{u.seats[1], u.seats[2], u.outside(), u.client} {
				frameOffer(u, u.seats[0], id, &frame.Evidence{Item: junk})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			near, far := twoSides(t, longRetention)
			readStale(near, far)
			u, rogue := near, near.seats[0]
			u.takeIn(far, u.seats[2])
			u.intercept = frameTooLarge
			u.part(1, 2)
			preempt(u)
			u.run(2 * time.Second)
			u.switchOff(0)
			u.intercept = frameTooLarge // all meet again
			u.run(promised)
			if convicted, refusal := frameVerdicts(u, rogue); !convicted {
				t.Fatalf("a minute after its witnesses met, no member has a file that convicts the rogue of its fork; the verifier says: %v; the fourth server holds it %v, and the client %v",
					refusal, u.nodes[u.outside()].disputes.State(rogue), u.session.Disputes().State(rogue))
			}
		})
	}
}

// frameLongBackfill answers a witness's request with the true feed of all the rest of seat 0's log, in one run.
func frameLongBackfill(u *union, ask *frame.BackfillAsk) *frame.Backfill {
	s := u.shard(0)
	start, _, _ := s.log.SegmentAt(ask.From)
	end := s.log.Checkpoints[len(s.log.Checkpoints)-1].Point
	var entries, beside [][]byte
	for i, c := range s.log.Checkpoints[:len(s.log.Checkpoints)-1] {
		if c.Position >= start.Position {
			more, moreBeside, err := storage.ReadSegment(s.n.Disk, 0, c, s.log.Checkpoints[i+1].Position-1)
			u.must(err)
			entries, beside = append(entries, more...), append(beside, moreBeside...)
		}
	}
	again := refeeding{ask: &frame.FeedAsk{From: ask.From, Inline: true}, witness: 2}
	run, err := again.feedOf(s.n.Disk, start.Position, entries, beside)
	u.must(err)
	return &frame.Backfill{
		From: ask.From, Run: run, End: s.authenticate(end),
		Before: chain.Head{Position: start.Position - 1, Hash: start.Prev}, Start: startOf(entries, ask.From-start.Position),
	}
}

// The rogue has one witness skip to the other's branch, and then feeds it all that it has skipped at once. The witness
// finds the fork, but its proof has a longer trail than any file may.
func TestBugForkProofThatAWitnessBuildsCannotBeRead(t *testing.T) {
	knownbug.Open(t, "A2", "a minute after its witnesses met, no member has a file that convicts t")
	near, far := twoSides(t, longRetention)
	u, rogue := near, near.seats[0]
	for range evidence.MaxTrail/2000 + 2 {
		u.pad(2000)
		u.run(2 * moment)
	}
	readStale(near, far)
	u.shard(0).logEvent(replica.Checkpoint, 0)
	u.run(patience)
	u.takeIn(far, u.seats[2])
	unreadable := func(_, to charter.ID, f frame.Frame) bool {
		encoded, _ := frame.Encode(u.checkers[to], f)
		_, err := evidence.Decode(u.charter.Union(), encoded[1:])
		return is[*frame.Evidence](f) && err != nil
	}
	u.lose(unreadable)
	u.part(1, 2)
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.BackfillAsk)
		if ok && to == rogue {
			long := frameLongBackfill(u, ask)
			u.jobs = append(u.jobs, func() func() { return func() { frameOffer(u, rogue, from, long) } })
		}
		return ok
	})
	u.happens(promised/2, func() bool { return u.exposed(0, 2) })
	u.switchOff(0)
	u.intercept = unreadable // all meet again
	u.run(promised)
	if convicted, refusal := frameVerdicts(u, rogue); !convicted {
		t.Fatalf("a minute after its witnesses met, no member has a file that convicts the rogue of its fork; the verifier says: %v; its other witness holds it %v",
			refusal, u.node(1).disputes.State(rogue))
	}
}

// frameFlood has one rogue firm hand every client a challenge to seat 0, each for another segment, as often as
// they will take one. It returns the clients.
func frameFlood(t *testing.T, clients int) (*union, map[charter.ID]*session.Session) {
	const segments, toBuildOne = 100, 200 * time.Millisecond
	u := bootUnionOf(t, 4, longRetention, firstSeeds, func(d *charter.Draft) { d.Clients = chartertest.Draft(4, 4, clients, 1).Clients })
	u.put(theKey, truth)
	for range segments {
		u.get()
		u.shard(0).logEvent(replica.Checkpoint, 0)
	}
	u.run(patience)
	u.slowJobs(0, toBuildOne)
	crowd, checkpoints, signed, target := u.crowd(), slices.Clone(u.shard(0).log.Checkpoints), 0, u.head(0)
	u.every(patience/2, func() {
		u.node(0).defence.built = builtSegments{} // real segments are too large for it to keep many
		next := func() frame.Frame {
			signed++
			ch := &evidence.Challenge{Accused: u.seats[0], Audit: &evidence.AuditDemand{Target: target, From: checkpoints[signed%segments].Position + uint64(signed/segments%2)}}
			ch.Sign(u.node(2).signer)
			return &frame.Evidence{Item: ch}
		}
		for _, id := range u.charter.Clients()[1:] {
			crowd[id].Handle(transport.Peer{Member: u.seats[2]}, next())
		}
		u.deliver(u.seats[2], u.seats[1], next())
		u.deliver(u.seats[2], u.outside(), next())
	})
	return u, crowd
}

func TestBugRelayedAuditsMakeAnHonestServerSuspected(t *testing.T) {
	knownbug.Open(t, "A8", "clients at once; by its honest peer: true; it lost the lead: true")
	t.Parallel()
	for name, c := range map[string]struct {
		clients int
		from    time.Duration
	}{
		"for a while, by 100 clients": {100, 0},
		"for good, by 400":            {400, 4 * promised},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			u, crowd := frameFlood(t, c.clients)
			u.run(c.from)
			most, byItsPeer, deposed := 0, false, false
			u.every(time.Second, func() {
				suspecting := 0
				for _, s := range crowd {
					if s.Disputes().State(u.seats[0]) != dispute.Trusted {
						suspecting++
					}
				}
				most, byItsPeer, deposed = max(most, suspecting), byItsPeer || !u.node(1).trusts(u.seats[0]), deposed || u.view(1).Lead != 0
			})
			if u.run(promised); most > 0 || byItsPeer {
				t.Fatalf("an honest server that answers every challenge was suspected by %d clients at once; by its honest peer: %t; it lost the lead: %t", most, byItsPeer, deposed)
			}
		})
	}
}
