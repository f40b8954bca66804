package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// gaveWay returns a holder that has left one history for another with the same revisions, and has restarted.
func gaveWay(t *testing.T) (r *holder, old *history) {
	old = newHistory(1, 300, 32)
	r = newHolder(t, old, false).applyTo(5)
	orPanic(r.GiveWay([]byte("its state")))
	r.h = newHistory(2, 300, 32)
	orPanic(r.applyTo(7).DropRoots(r.Ordinal(0)))
	flush(r.disk)
	r.disk.crash(vfs.CrashCloneCfg{})
	r.load()
	r.checkValues(t, r.h.at(7))
	return r, old
}

func TestFallbackOutlastsAnotherHistoryAndARestart(t *testing.T) {
	r, old := gaveWay(t)
	if state := got(r.Fallback()); string(state) != "its state" {
		t.Fatalf("the replica's state is %q", state)
	}
	orPanic(r.FallBack())
	r.h = old
	r.checkRecords(t, r, old.at(5))
	r.applyTo(8).checkValues(t, old.at(8))
	r.checkNothingLeaks(t, nil)
}

func TestDroppedFallbackLeavesNothing(t *testing.T) {
	r, _ := gaveWay(t)
	orPanic(r.DropFallback())
	r.checkRecords(t, r, r.h.at(7))
	orPanic(r.GiveWay(nil)) // back to the first half, which must be empty
	orPanic(r.DropFallback())
	r.applyTo(3).checkValues(t, r.h.at(3))
	r.checkNothingLeaks(t, nil)
}
