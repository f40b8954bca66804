package councillor_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/storage/disk"
)

// A slowDisk takes as long as a tick over each sync that has anything to write.
type slowDisk struct {
	*disk.Memory
	council *council
}

func (d slowDisk) Commit() (func() error, error) {
	if d.Pending() > 0 {
		d.council.now += councillor.TickEvery
	}
	return d.Memory.Commit()
}

// It synced servers' seals at each tick, and so was nearly always deaf when a proposal came.
func TestACouncillorWithASlowDiskSeldomSyncsAndKnowsHowLongThatTakes(t *testing.T) {
	k := newCouncil(t, 4, 1)
	s := k.seats[0]
	var err error
	s.Node, err = councillor.NewNode(councillor.Setup{
		Host: s, Checker: k.checker.Beside(s.file), Key: chartertest.KeyOf(s.file, s.id), Disk: slowDisk{s.disk, k}, Log: s.log(),
	})
	if err != nil {
		t.Fatal(err)
	}
	const ticks = 30
	sealer, began := sealing.NewSealer(charter.NewSigner(k.charter(), chartertest.KeyOf(k.charter(), 1)), chain.Incarnation{1}, 1), k.now
	for range ticks {
		k.poll(1, &frame.Poll{Newest: new(sealer.Seal(chain.Nonce{1}, [][]byte{{1}}).Revealed()[0].Head())}, s)
		k.run(1)
	}
	if syncs := (k.now-began)/councillor.TickEvery - ticks; syncs > ticks/3 || syncs < ticks/4 {
		t.Errorf("it has synced %d times in %d ticks", syncs, ticks)
	}
	if took := s.SyncTime(); took != councillor.TickEvery {
		t.Errorf("it says that a sync takes %v", took)
	}
	if k.run(int(time.Minute / councillor.TickEvery)); s.SyncTime() != 0 {
		t.Errorf("after an idle minute it says that a sync takes %v", s.SyncTime())
	}
}
