package archive

import (
	"os"
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/storage/store"
)

// Three days are kept, so the last 48 hours are whole at any time of day.
func TestTheLastTwoDaysAloneRebuildAShard(t *testing.T) {
	knownbug.Open(t, "two-days-do-not-rebuild", "the last days are not enough")
	r := newRig(t, 1)
	s := r.servers[0]
	s.passDays(5)
	r.expectRestored(r.open(s))
	days := must(listDays(s.dir))
	for _, day := range days[:len(days)-3] {
		must(0, os.RemoveAll(filepath.Join(s.dir, day)))
	}
	a, d := r.open(s), disk.NewMemory()
	c := must(store.Open(d, charter.NewChecker(r.Charter), 1<<20)).Copy(0)
	if _, err := a.Restore(0, c, func() error { return disk.CommitAndSync(d) }); err != nil || c.Ran() != r.Shards[0].Machine.Point() {
		t.Errorf("the last days are not enough: the rebuild has reached entry %d: %v", c.Ran().Index, err)
	}
}
