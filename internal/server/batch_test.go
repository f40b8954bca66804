package server

import (
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// A measuredDisk notes the size of its largest batch.
type measuredDisk struct {
	storage.Disk
	largest int
}

func (d *measuredDisk) Commit() (func() error, error) {
	d.largest = max(d.largest, d.Pending())
	return d.Disk.Commit()
}

// A server with 27 seats is cut off until they have moved, and then hears of all the moves at once. Its store
// is handed the versions that so many writes to each shard would leave.
func loseManySeatsAtOnce(t *testing.T, writes uint64) {
	u := bootUnion(t, longRetention, firstSeeds, func(d *charter.Draft) { d.Shards, d.Limits.Absence = 36, charter.Duration(absence) })
	id := u.seats[0]
	files, err := storage.OpenDisk(t.TempDir(), storage.Options{Logger: slog.New(slog.DiscardHandler)})
	u.must(err)
	defer files.Close()
	disk := &measuredDisk{Disk: files}
	u.start(id, disk, 2)
	u.run(2 * patience)
	u.cutOff(0)
	n, version := u.nodes[id], make([]byte, replica.MaxKey+300)
	for _, s := range n.shards {
		for revision := range writes {
			s.state.PutVersion(revision+1, 0, version)
		}
		u.run(time.Second)
	}
	u.await(10*promised, "its seats have moved", func() bool { return len(u.node(1).charter().ShardsOf(id)) == 0 })
	u.intercept, disk.largest = nil, 0
	kept := slices.Clone(n.shards) // a seat may come back before the last is given up
	u.await(promised, "it has given up its logs", func() bool {
		kept = slices.DeleteFunc(kept, func(s *shard) bool { return s.replica.View().Last == 0 })
		return len(kept) == 0
	})
	u.run(2 * patience)
	if ofOneShard := int(writes) * (len(version) + 100); disk.largest > fullBatch+ofOneShard {
		t.Errorf("a batch has %d MiB", disk.largest>>20)
	}
	for _, s := range n.shards {
		if listed, err := storage.Discarded(disk, s.id, int(writes)-100, 1); err != nil || len(listed) == 0 {
			t.Errorf("shard %d has not set its versions aside (%v)", s.id, err)
		}
	}
}

func TestBugLosingManySeatsAtOnceOverflowsABatch(t *testing.T) {
	t.Parallel()
	loseManySeatsAtOnce(t, storage.MaxDiscarded/16)
}

func TestLongLosingManySeatsAtOnceOverflowsNoBatch(t *testing.T) {
	if os.Getenv("LEDGERWATCH_LONG") != "1" {
		t.Skip("set LEDGERWATCH_LONG=1 to run this")
	}
	loseManySeatsAtOnce(t, storage.MaxDiscarded)
}

// While its disk stalls, a server would otherwise take in thousands of frames of megabytes each.
func TestServerWithAFullBatchReadsNoMoreUntilItIsSealed(t *testing.T) {
	t.Parallel()
	n := newUnion(t, longRetention).node(0)
	d := newDriver(&loop.Loop{Events: make(chan loop.Event)}, nil)
	d.core, d.batchBytes = n, n.Disk.Pending
	if n.Disk.Set([]byte("a row"), make([]byte, fullBatch)); d.events() != nil || n.Idle() {
		t.Error("it goes on reading, or sees no need to seal")
	}
	if _, err := n.Seal(); err != nil || d.events() == nil {
		t.Errorf("it does not read again after the seal (%v)", err)
	}
}
