package server

import (
	"fmt"
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// deliverIfSound delivers a frame unless the transport or its receiver would drop it.
func (u *union) deliverIfSound(from, to charter.ID, f frame.Frame) {
	encoded, _ := frame.Encode(u.checkers[to], f)
	if _, err := frame.Decode(u.checkers[to], from, to, encoded); err == nil && len(encoded) <= transport.MaxFrame {
		u.deliver(from, to, f)
	}
}

// expectProofsThatVerify demands that every honest member holds a proof against a server, whose file the standalone verifier accepts.
func (u *union) expectProofsThatVerify(rogue charter.ID) {
	u.t.Helper()
	u.session.Poll()
	u.run(promised)
	holders := map[string]*dispute.Tracker{"the client": u.session.Disputes()}
	for id, n := range u.nodes {
		if id != rogue {
			holders[u.charter.Member(id).Name] = n.disputes
		}
	}
	for name, holder := range holders {
		held := holder.Proof(rogue)
		if held == nil {
			u.t.Fatalf("%s has no proof, and holds the rogue %v", name, holder.State(rogue))
		}
		file := evidence.File(u.newest(), held) // as a gateway hands it out
		if v, err := evidence.Judge(u.charter, file, nil); err != nil || v.Guilt == nil || v.Server != rogue {
			u.t.Errorf("%s's only proof against the rogue has %d bytes, and the verifier says: %v", name, len(file), err)
		}
	}
}

// almostAFile is the size of an item whose file is just under the limit, until a move is added.
const almostAFile = evidence.MaxFile - 100

// A member keeps the first proof against a server, and then audits it no more. So a rogue that has forked, and
// given a stale read, gets in first with a proof against itself that is too large for a file.
func TestBugOversizedProofShutsOutEveryTrueOne(t *testing.T) {
	for name, preempt := range map[string]func(u *union){
		"as a segment that its witnesses ask for": func(u *union) {
			signer, rogue := u.rogue(0).signer, u.seats[0]
			junk := &frame.Segment{Segment: replicatest.PaddedProof(signer, 0, evidence.MaxFile+1<<20)}
			junk.Segment.Full = new(evidence.Full)
			junk.Segment.SignFull(signer)
			asked := map[charter.ID]bool{}
			u.lose(func(from, to charter.ID, f frame.Frame) bool {
				if to == rogue && is[*frame.SegmentAsk](f) && !asked[from] {
					asked[from] = true
					u.jobs = append(u.jobs, func() func() { return func() { u.deliverIfSound(rogue, from, junk) } })
				}
				return to == rogue && is[*frame.SegmentAsk](f)
			})
			for _, witness := range u.seats[1:] {
				u.deliver(rogue, witness, u.forge(0, u.stream(0), u.head(0).Position+2*frame.FarBehind, frame.Item{}))
			}
		},
		"as gossip, just under the limit until its seat moves": func(u *union) {
			junk := replicatest.PaddedProof(u.rogue(0).signer, 0, almostAFile)
			for _, id := range []charter.ID{u.seats[1], u.seats[2], u.outside(), u.client} {
				u.deliverIfSound(u.seats[0], id, &frame.Evidence{Item: junk})
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			near, far := twoSides(t, longRetention)
			readStale(near, far)
			u, rogue := near, near.seats[0]
			u.takeIn(far, u.seats[2])
			u.intercept = nil
			u.part(1, 2)
			preempt(u)
			u.run(2 * time.Second)
			u.switchOff(0)
			u.intercept = nil // all meet again
			u.run(promised)
			u.expectProofsThatVerify(rogue)
		})
	}
}

// longBackfill answers a witness's request with the true feed of all the rest of seat 0's log, in one run.
func (u *union) longBackfill(ask *frame.BackfillAsk) *frame.Backfill {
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

// backfillAllAtOnce has seat 0 give a longBackfill whenever it is asked for one.
func (u *union) backfillAllAtOnce() (answered *bool) {
	answered, rogue := new(bool), u.seats[0]
	u.lose(func(from, to charter.ID, f frame.Frame) bool {
		ask, ok := f.(*frame.BackfillAsk)
		if ok && to == rogue {
			long := u.longBackfill(ask)
			u.jobs = append(u.jobs, func() func() { return func() { u.deliverIfSound(rogue, from, long) } })
			*answered = true
		}
		return ok
	})
	return answered
}

// padBeyondATrail lengthens seat 0's log by more entries than a trail may have.
func (u *union) padBeyondATrail() {
	for range evidence.MaxTrail/2000 + 2 {
		u.pad(2000)
		u.run(2 * moment)
	}
}

// A witness that took such an answer would store a trail that it could never read again. A later lie about those positions would go unproven.
func TestOneBackfillOfManySegmentsLeavesNoHashThatCannotBeShown(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	skipped := u.head(0).Position + 1000
	u.cutOff(2)
	u.padBeyondATrail()
	u.intercept = nil
	answered := u.backfillAllAtOnce()
	if u.run(promised); !*answered {
		t.Fatal("the witness has not asked for what it skipped")
	}
	u.intercept = nil
	u.run(promised)
	u.part(1, 2)
	u.losePower(2, 2)
	u.run(patience)
	u.deliver(u.client, u.seats[2], &frame.Tip{Authenticator: u.invent(0, skipped)})
	u.awaitProof(0, 2)
}

// The rogue has one witness skip to the other's branch, and then feeds it all that it has skipped at once. The witness
// would find the fork, but its proof would have a longer trail than any file may.
func TestBugForkProofThatAWitnessBuildsCannotBeRead(t *testing.T) {
	near, far := twoSides(t, longRetention)
	u, rogue := near, near.seats[0]
	u.padBeyondATrail()
	readStale(near, far)
	u.shard(0).logEvent(replica.Checkpoint, 0)
	u.run(patience)
	u.takeIn(far, u.seats[2])
	u.part(1, 2)
	answered := u.backfillAllAtOnce()
	if u.happens(promised/2, func() bool { return u.exposed(0, 2) }); !*answered {
		t.Fatal("the witness has not asked for what it skipped")
	}
	u.switchOff(0)
	u.intercept = nil // all meet again
	u.run(promised)
	u.expectProofsThatVerify(rogue)
}

// A member keeps the first proof that it gets against a server, and looks for no other. A rogue that is about to lie hands
// round one against itself that just fits in a file. Its seat then moves, and each member adds that move to the file.
func TestBugPaddedProofIsRefusedByTheVerifier(t *testing.T) {
	for bytes, convicts := range map[int]bool{almostAFile: false, evidence.MaxSegment + 1: false, evidence.MaxSegment: true} {
		t.Run(fmt.Sprint(bytes, " bytes"), func(t *testing.T) {
			u, spare := movingUnion(t)
			rogue, proof := u.seats[0], replicatest.PaddedProof(u.rogue(0).signer, 0, bytes)
			for _, id := range u.seats[1:] {
				u.deliverIfSound(rogue, id, &frame.Evidence{Item: proof})
			}
			if u.run(moment); u.exposed(0, 1) != convicts {
				t.Errorf("by a proof of %d bytes, the rogue is %v", bytes, u.node(1).disputes.State(rogue))
			}
			if !convicts {
				u.lieAt(u.head(0).Position + 1)
			}
			u.expectProof()
			delete(u.nodes, rogue)
			u.expectSeat(0, spare)
			u.losePower(2, 2)
			u.expectProofsThatVerify(rogue)
		})
	}
}
