package reference_test

import (
	"testing"

	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func TestDeniedWritesLeaveNothingForEver(t *testing.T) {
	knownbug.Open(t, "K18", "items are still kept")
	r := newRig(founded)
	before := r.items()
	for session := range uint64(20) {
		r.call(referencetest.NewClient(founded, "c2", session).Put(keyOf("own/"), "v"))
	}
	r.now += 365 * 24 * hour
	if kept := r.items() - before; kept > 0 {
		t.Errorf("after a year, %d items are still kept", kept)
	}
}
