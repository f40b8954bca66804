package dispute

import (
	"maps"
	"runtime"
	"slices"
	"testing"
	"weak"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/replica/replicatest"
)

// countedJobs is a member's world, in which its jobs are counted.
type countedJobs struct {
	*member
	begun, running, mostAtOnce int
}

func (c *countedJobs) Go(payer loop.Payer, job func() func()) {
	c.begun, c.running = c.begun+1, c.running+1
	c.mostAtOnce = max(c.mostAtOnce, c.running)
	c.member.Go(payer, func() func() {
		then := job()
		return func() { c.running--; then() }
	})
}

func (s *member) paddedProof(bytes int) *evidence.Segment {
	return replicatest.PaddedProof(s.Signer, s.charter().ShardsOf(s.id())[0], bytes)
}

func TestCopiesOfAProofAreJudgedOnceAndProofsOneAtATime(t *testing.T) {
	u := newUnion(t, 8)
	judge, rogues := u.members[0], u.members[1:3]
	jobs := &countedJobs{member: judge}
	judge.World = jobs
	for _, rogue := range rogues {
		for _, from := range u.members[1:] {
			judge.Handle(from.peer(), &frame.Evidence{Item: rogue.paddedProof(1 << 20)})
		}
	}
	expect := func(when string) {
		u.run(step)
		if judge.State(rogues[0].id()) != Exposed || judge.State(rogues[1].id()) != Exposed || jobs.begun != 2 || jobs.mostAtOnce != 1 {
			t.Fatalf("%s it holds %d files, after %d replays, of which %d at once", when, len(judge.Files()), jobs.begun, jobs.mostAtOnce)
		}
	}
	expect("at first")
	jobs.begun = 0
	judge.Tracker = NewTracker(judge.Config, slices.Sorted(maps.Keys(judge.files)))
	expect("after a restart")
}

func TestOneFirmsFalseProofsNeitherConvictNorHoldUpATrueOne(t *testing.T) {
	u := newUnion(t, 40)
	judge, rogue, honest := u.members[0], u.members[1], u.members[2]
	jobs := &countedJobs{member: judge}
	judge.World = jobs
	for _, framed := range u.members {
		forged := rogue.paddedProof(1 << 20)
		forged.End.Stream.Server = framed.id()
		forged.End.Signature[0]++
		judge.Handle(rogue.peer(), &frame.Evidence{Item: forged})
	}
	judge.Handle(honest.peer(), &frame.Evidence{Item: rogue.paddedProof(1 << 20)})
	if u.run(step); judge.State(rogue.id()) != Exposed {
		t.Fatal("the true proof waits behind the false ones")
	}
	if u.run(10 * step); len(judge.Files()) != 1 || jobs.begun > maxSupposed+2 {
		t.Fatalf("it holds %d files, after %d replays", len(judge.Files()), jobs.begun)
	}
}

// A firm has thirty servers at the intended size, and each can make a proof against itself as large as the bounds allow.
func TestBugPaddedProofStaysInEveryMembersMemory(t *testing.T) {
	u := newUnion(t, 8)
	rogue, first := u.members[0], u.members[1]
	proof := rogue.paddedProof(evidence.MaxSegment)
	padding := weak.Make(&proof.Entries[1][0])
	first.Handle(rogue.peer(), &frame.Evidence{Item: proof})
	rogue.away = true
	u.run(eagerFor)
	u.everyoneKnows("the proof", func(s *member) bool {
		v, err := evidence.Judge(u.charter, evidence.File(u.charter, s.Proof(rogue.id())), nil)
		return err == nil && v.Server == rogue.id()
	})
	// What the others were sent was read from a store, and points into that.
	stored := weak.Make(&first.files[first.Files()[0].ID][0])
	clear(first.files)
	if runtime.GC(); padding.Value() != nil || stored.Value() != nil {
		t.Error("a member keeps the proof in memory, and not only in its store")
	}
	runtime.KeepAlive(u)
}
