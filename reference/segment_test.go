package reference_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

func TestAnIdleShardHasCheckpointsWithinItsRetention(t *testing.T) {
	r := newRig(founded)
	r.amend(charter.Change{Kind: charter.SetTerm, Name: "retention", Term: (5 * time.Second).String()})
	for range 10 {
		r.now += second
		if o := r.run(); o.Point.Index-o.Checkpoint.Index > 1 || o.Root == (wire.Hash{}) {
			t.Fatalf("a tick gives %+v", o)
		}
	}
}

func TestALedgerOfReadsHasCheckpoints(t *testing.T) {
	r, c := newRig(founded), referencetest.NewClient(founded, "c1", 0)
	r.items() // so that segments do not begin at a multiple of 64
	r.now = 0
	for range 3 * reference.MaxSegment {
		if o := r.run(c.Get(keyOf("a"))); o.Point.Index-o.Checkpoint.Index >= reference.MaxSegment || o.IsCheckpoint() && o.Point.Index%64 != 0 {
			t.Fatalf("entry %d has the checkpoint %d", o.Point.Index, o.Checkpoint.Index)
		}
	}
}

func TestASegmentHasAtMost16MiBOfValues(t *testing.T) {
	r, write := newRig(founded), referencetest.NewClient(founded, "c1", 0).Put(keyOf("a"), strings.Repeat("v", reference.MaxValue))
	for range 20 {
		if from, o := r.Checkpoint(), r.run(write, write, write); 3*(o.Point.Index-from.Index) > 16 {
			t.Fatalf("a segment from %d to %d", from.Index, o.Point.Index)
		}
	}
}

// batch returns a full entry's calls, signed at once.
func batch(c *referencetest.Client, each func() referencetest.Call) []referencetest.Call {
	calls, writes := make([]referencetest.Call, reference.MaxRequests), []*reference.Request{}
	for i := range calls {
		if calls[i] = each(); !calls[i].IsRead() {
			writes = append(writes, &calls[i].Request)
		}
	}
	reference.SignWrites(c.Signer, writes)
	return calls
}

func TestAProofOfAnyEntryStaysSmall(t *testing.T) {
	r, c, n := newRig(founded), referencetest.NewClient(founded, "c1", 0), 0
	long := keyOf(strings.Repeat("k", reference.MaxKey-16))
	write := func() referencetest.Call { n++; return c.Put(fmt.Sprint(long, n), "", referencetest.Idempotent("x")) }
	read := func() referencetest.Call { n++; return c.Get(fmt.Sprint(long, n)) }
	var segment []*reference.Entry
	largest := 0
	for i := range 192 {
		// The first segments are of writes, whose keys then expire amid others, with long runs of reads between.
		var e *reference.Entry
		if i < 24 || i%64 >= 60 {
			e = r.ledger.Append(reference.Time(1+i/64*2)*hour, batch(c, write)...)
		} else {
			e = r.ledger.Append(0, batch(c, read)...)
		}
		from, o := r.Checkpoint(), must(r.Run(e))
		if slices.ContainsFunc(o.Results, func(p reference.Result) bool { return p.Status != reference.OK }) {
			t.Fatalf("entry %d refuses an honest request", e.Index)
		}
		if !o.IsCheckpoint() {
			segment = append(segment, e)
			continue
		}
		recorder := trie.RecordOpened(r.state)
		checkReplay(t, r.open(recorder, from), segment, e, o)
		proof := e.Append(bytes.Join(recorder.ProofNodes(), nil))
		for _, e := range segment {
			proof = e.AppendAbridged(proof)
		}
		largest, segment = max(largest, len(proof)), nil
	}
	if t.Logf("the largest proof has %d bytes", largest); largest == 0 || largest > 8<<20 {
		t.Fail()
	}
}

// deep makes every key seem to have been ground to lie under 20 full branches.
type deep struct{ trie.State }

func (d deep) Get(root, key wire.Hash) (trie.Found, error) {
	found, err := d.State.Get(root, key)
	return trie.Found{Value: found.Value, Cost: 16 << 10}, err
}

func TestWritesBeyondWhatAProofCanHoldWaitForTheNextEntry(t *testing.T) {
	r, c, n := newRig(founded), referencetest.NewClient(founded, "c1", 0), 0
	r.Machine = r.open(deep{r.state}, reference.Checkpoint{})
	calls := batch(c, func() referencetest.Call { n++; return c.Put(keyOf(fmt.Sprint(n)), "", referencetest.Idempotent("x")) })
	first := r.run(calls...)
	applied := len(first.Changes)
	if applied*4*(16<<10) > 6<<20 || first.Results[applied].Status != reference.Busy || !first.IsCheckpoint() {
		t.Fatalf("%d writes of four items each were applied", applied)
	}
	if rest := len(r.run(calls[applied:]...).Changes); applied+rest != len(calls) {
		t.Errorf("%d and then %d writes were applied", applied, rest)
	}
}
