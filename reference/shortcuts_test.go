package reference_test

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/reference"
)

// replayTwice runs a shard's ledger on two new machines, each in its own way, and requires the same outcomes.
func replayTwice(t *testing.T, s *evidencetest.Participant, plain, quick func(*reference.Machine, *reference.Entry) *reference.Outcome) {
	t.Helper()
	var entries []*reference.Entry
	for at := s.Machine.Point(); at.Index > 0; at = s.Find(at).Before() {
		entries = append(entries, s.Find(at))
	}
	open := func() *reference.Machine {
		return must(reference.Open(s.Checker, s.Epoch.Shard, s.State, reference.Checkpoint{}, epoch.Notarize))
	}
	first, second := open(), open()
	for _, e := range slices.Backward(entries) {
		want, got := plain(first, e), quick(second, e)
		if got.Root != want.Root || got.IsUnsound != want.IsUnsound || len(got.Changes) != len(want.Changes) || !slices.Equal(got.Finished, want.Finished) {
			t.Fatalf("entry %d gives %+v, and should give %+v", e.Index, got, want)
		}
		for i := range e.Requests {
			if !bytes.Equal(got.Encoded(i), want.Encoded(i)) || !reflect.DeepEqual(got.Path(i), want.Path(i)) {
				t.Fatalf("result %d of entry %d has another encoding or path", i, e.Index)
			}
		}
	}
}

func runPlainly(m *reference.Machine, e *reference.Entry) *reference.Outcome { return must(m.Run(e)) }

// The sessions fall due in the middle of a segment, by a step of age.
func TestNotLookingForIdleSessionsChangesNoOutcome(t *testing.T) {
	b := newestBank(t)
	for _, name := range []string{"a", "b", "c"} {
		b.keyedPut(name)
	}
	for range 20 {
		b.Wait(day)
	}
	alwaysLooking := func(m *reference.Machine, e *reference.Entry) *reference.Outcome {
		m.LookForIdleSessionsAgain()
		return runPlainly(m, e)
	}
	replayTwice(t, b.Shards[0], alwaysLooking, runPlainly)
}

func TestAnOutcomeThatIsUsedAgainKeepsNothingOfTheLast(t *testing.T) {
	b := newestBank(t)
	for _, name := range []string{"a", "a", "b"} {
		b.keyedPut(name)
		b.Commit(b.payment(10, 0))
		b.Wait(reference.Memory)
	}
	spare := new(reference.Outcome)
	replayTwice(t, b.Shards[0], runPlainly, func(m *reference.Machine, e *reference.Entry) *reference.Outcome { return must(m.RunInto(spare, e)) })
}
