package sim

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
)

// script runs a union of one shard, with no rogue and no faults but those of a saga.
func script(seed uint64, saga func(*world)) Result {
	return runPlanned(seed, Options{}, func(w *world) {
		w.plan = plan{
			scenario: scenario{losses: true}, firms: 5, serverCount: 5, shards: 1, storm: 20 * sec, think: sec, latency: ms, sync: ms, job: ms,
			limits: charter.Limits{Retention: time.Hour, Grace: 2 * time.Hour, Patience: 2 * sec, Absence: time.Hour},
			saga:   &fault{"a script", saga},
		}
	})
}

// replaceLastHolder signs a waiver that gives the last seat to a server which is not the arbiter.
func (w *world) replaceLastHolder() {
	seats, taken := w.charter.Seats(0), map[charter.Firm]bool{}
	for _, id := range append(seats[:], w.charter.Arbiter(0, w.charter.Roster(0))) {
		taken[w.member(id).Firm] = true
	}
	seats[2] = w.spareServer(taken).ID
	w.waive(0, seats)
}

// leaveOutTheLastCopy cuts the last holder off, puts the others back on old disks, and replaces it. That makes three failed seats.
func (w *world) leaveOutTheLastCopy() {
	seats := w.seats(0)
	copies := []*storage.Memory{seats[0].process.disk.Clone(), seats[1].process.disk.Clone()}
	w.after(6*sec, func() {
		w.sunder(&cut{inside: seats[2:], out: true, in: true}, w.storm)
		for i, m := range seats[:2] {
			m.backups = copies[i : i+1]
			w.loseDiskBeside(1, m, true, 0)
		}
		w.replaceLastHolder()
	})
}

func TestLastCopyMustBringItsConfirmedWritesBack(t *testing.T) {
	var w *world
	r := script(1, func(of *world) { w = of; w.leaveOutTheLastCopy() })
	if r.Broken != nil {
		t.Fatal(r.Broken)
	}
	expectEach(t, &Survey{Counts: r.Counts}, "histories: three seats failed", "confirmed writes that a last copy must bring back")
	for _, o := range w.load.operations { // as if the last reads had missed them
		if o.Kind == replica.Get && o.Call > w.healedAt {
			o.Found, o.Revision, o.Value = false, 0, ""
		}
	}
	w.judgeHistories()
	expectBreach(t, w.result, notLost)
}

func TestFailureThatWasMadeGoodBeforeAWaiverExcusesNoStop(t *testing.T) {
	script(1, func(w *world) {
		second, keeper := w.seats(0)[1], w.seats(0)[2]
		w.loseDisk(second, false, 0)
		w.after(10*sec, func() {
			w.replaceLastHolder()
			keeper.rogue, w.ended = true, true // so that its claim need not be borne out
			excused := func() bool {
				return (&recovery{world: w}).mayBeLastCopy(0, charter.Former{ID: keeper.ID, Roster: w.founding.Roster(0)})
			}
			if excused() {
				t.Error("a disk that was refilled before the waiver excuses a stop")
			}
			if w.loseDiskBeside(1, second, false, 0); !excused() {
				t.Error("a disk that is lost after the waiver excuses no stop")
			}
		})
	})
}
