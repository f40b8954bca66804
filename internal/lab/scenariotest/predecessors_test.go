package scenariotest

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/sim"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// L3140: the first successor serves, and is lost with all its disks. Duplicates of two from before it are left.
func TestASecondSuccessorBeginsFromCopiesOfTheFirstUnion(t *testing.T) {
	play(t, sim.Setting{}, func(s *scene) {
		s.isBeyondPromise = true // the oracle excuses no loss of a predecessor's write
		s.writeWithNoStoredReceipt()
		left := map[charter.ID]*disk.Memory{b: s.Image(b), c: s.Image(c)}
		s.found(s.successorAt(s.Charter(), s.successorsBase(left[b], left[c])), map[charter.ID]*disk.Memory{b: s.Image(b), c: s.Image(c)})
		s.put(alice, "later", "lost")
		base := s.successorsBase(left[b], left[c])
		if base.IsWhole {
			s.Error("nobody is told that the first successor's writes are lost")
		}
		s.found(s.successorAt(s.Charter(), base), left)
		s.expect(bob, "k", "new")
		s.expectWhole()
	})
}

// L3140: all three backups freeze, and too few firms are left beside them for a `recover`.
func TestStatusNeverSaysToDiscardTheLastRecords(t *testing.T) {
	play(t, sim.Setting{Lease: shortLease}, func(s *scene) {
		s.isBeyondPromise = true // the oracle knows of no write that returns
		var newer []*disk.Memory
		s.loseAllSince(func() {
			newer = []*disk.Memory{s.backUpLongAfter(5), s.truncated(s.backUp(b)), s.truncated(s.backUp(a))}
		})
		s.wipe(servers...)
		for i, id := range (ids{c, b, a}) {
			s.StartOn(id, newer[i])
		}
		gone := servers[4:]
		s.Kill(gone...)
		s.Wait(10 * second)
		advice, h := s.advise(gone...), s.status().Shards[0]
		last, other := h.Disks[0].Server, h.Disks[1].Server
		_, discarded, _ := strings.Cut(h.Reason, "`ledgerwatch discard`")
		if advice.Amendment != "" || strings.Contains(discarded, union.Called(last)) || !strings.Contains(discarded, union.Called(other)) {
			s.Fatalf("the advice is %q, and status says %q", advice.Amendment, h.Reason)
		}
		if err := s.discard(other); err != nil {
			s.Fatal(err)
		}
		s.Wait(10 * second)
		s.recoverAsAdvised(gone...)
		s.expect(bob, "k", "old")
	})
}
