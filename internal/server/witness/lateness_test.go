package witness_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// keptSighting returns a vouch of the rogue's as a client sends it until it is judged.
func (r *rig) keptSighting(v epoch.Vouch) *frame.Sightings {
	return &frame.Sightings{Statements: []frame.Sighting{{Said: &v, By: r.rogue.Say(&v)}}, AreKept: true}
}

// The rig's copy runs its entries without vouching for them, as one does that catches up.
func TestATrueVouchIsComparedAndNotReplayed(t *testing.T) {
	r := newRig(t)
	r.grow(50)
	r.Sighted(peerOf(r.honest), r.keptSighting(r.shard.Vouch(r.last)))
	if r.Tick(); len(r.jobs) > 0 || len(sentOf[*frame.Judged](r)) != 1 {
		t.Errorf("it has begun %d jobs, and has sent %d verdicts", len(r.jobs), len(sentOf[*frame.Judged](r)))
	}
}

func TestDoubtsAreAnsweredThoughReplaysHaveUsedUpTheirShare(t *testing.T) {
	r := newRig(t)
	r.grow(50)
	r.readTakes = 400 * time.Millisecond
	lie := r.shard.Vouch(r.last)
	lie.Results[0]++
	r.Sighted(peerOf(r.honest), r.keptSighting(lie))
	for reads := r.reads; r.reads == reads; {
		r.wait(50 * time.Millisecond)
	}
	r.Doubted(peerOf(r.honest), &frame.Doubts{Doubts: []frame.Doubt{{Index: r.last.Point.Index, Gist: frame.Gist(r.last.Point, r.last.Root), IsOfEntry: true}}})
	if r.Tick(); len(sentOf[*frame.BorneOut](r)) != 1 {
		t.Error("the doubt waits")
	}
}

func TestADisputeIsCalledJudgedOnlyIfItsClaimIsTrue(t *testing.T) {
	r := newRig(t)
	put := r.run(r.honest.Put("first", "v")).Changes[0]
	r.grow(2)
	query, line := reference.Query{Spans: reference.Spans{reference.Only(put.Key)}, Through: put.Record.Revision}, evidence.Line{Key: put.Key, Revision: put.Record.Revision}
	isJudged := func(claim *evidence.Claim) bool {
		f := &frame.Dispute{Claim: *claim, Line: line}
		r.Disputed(peerOf(r.honest), f)
		r.wait(10 * time.Second)
		return slices.ContainsFunc(sentOf[*frame.Judged](r), func(j *frame.Judged) bool { return slices.Contains(j.IDs, f.ID()) })
	}
	if !isJudged(r.shard.Claim(r.rogue, r.last, query, put)) {
		t.Error("a true claim is not judged")
	}
	ahead := r.shard.Run(r.last.Point, 1)
	if isJudged(r.shard.Claim(r.rogue, ahead, query)) {
		t.Error("a false claim is called judged, though its ledger is not here")
	}
}

// A leader that was cut off has answered reads from entries that nobody else has got. Each is handed in once.
func TestEveryAnswerFromADroppedLedgerIsJudged(t *testing.T) {
	const entries, answersOfEach = 20, 10
	r := newRig(t)
	r.grow(2)
	r.readTakes = 0
	for tip := r.last.Point; tip.Index < r.last.Point.Index+entries; {
		tip = r.shard.Run(tip, 1).Point
		for i := range byte(answersOfEach) {
			r.Sighted(peerOf(r.honest), r.keptSighting(epoch.Vouch{Epoch: 1, Point: tip, Answer: &epoch.Answer{Request: wire.Hash{i}}}))
		}
	}
	union, challenges, judged := r.shard.Checker.Charter(), map[wire.Hash]bool{}, 0
	for end := r.now + 30*time.Second; r.now < end; {
		r.wait(50 * time.Millisecond)
		demands := sentOf[*frame.Demand](r)
		judged, r.sent = judged+len(sentOf[*frame.Judged](r)), nil
		for _, f := range demands {
			ch := must(evidence.OpenDemand(r.shard.Checker, f.File)).(*evidence.Challenge)
			challenges[ch.ID()] = true
			answer := evidence.File(union, &evidence.Answer{Entry: r.shard.Find(ch.Vouch.Point)})
			r.docket.Handle(transport.Peer{Member: r.rogue.Server}, &frame.Defence{ID: ch.ID(), File: answer})
		}
	}
	if judged != entries*answersOfEach || len(challenges) > 2*entries {
		t.Errorf("%d answers are judged, with %d challenges", judged, len(challenges))
	}
}

// A stand-in has vouched for these entries without results, and has run them once it had the records.
func TestAVouchForAnEntryThatWasRunLateIsNotReplayed(t *testing.T) {
	r := newRig(t)
	r.grow(50)
	first := r.shard.Run(r.last.Point, 1)
	for _, o := range []*reference.Outcome{first, r.shard.Run(first.Point, 1)} {
		r.copy.Append(r.shard.Find(o.Point), store.Note{Heard: 1, Said: 1})
	}
	r.copy.Run()
	r.copy.Run()
	r.Sighted(peerOf(r.honest), r.keptSighting(r.shard.Vouch(first)))
	if r.Tick(); len(r.jobs) > 0 || len(sentOf[*frame.Judged](r)) != 1 {
		t.Errorf("it has begun %d jobs, and has sent %d verdicts", len(r.jobs), len(sentOf[*frame.Judged](r)))
	}
}

// Followers show each other their leader's vouches every second. A stand-in searched its log for each, four times.
func TestAStandInLooksOnceAtAVouchForItsOwnLedger(t *testing.T) {
	r := newRig(t)
	skipped := r.shard.Run(reference.Point{}, 1)
	taken := r.shard.Run(skipped.Point, 1)
	r.copy.Skip(skipped.Point)
	r.copy.Append(r.shard.Find(taken.Point), store.Note{})
	v := r.shard.Vouch(taken)
	r.Sighted(transport.Peer{Member: r.shard.Members[1].Server}, &frame.Sightings{Statements: []frame.Sighting{{Said: &v, By: r.rogue.Say(&v)}}})
	r.Tick()
	reads := r.reads
	if r.wait(5 * time.Second); r.reads > reads {
		t.Errorf("it has read the disk %d times more", r.reads-reads)
	}
}
