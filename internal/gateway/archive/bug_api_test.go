package archive

import (
	"log/slog"
	"math"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
)

// Clocks need not agree, and a gateway keeps the receipt of every write for as long as it was told to.
func TestBugOneWrongReadingOfTheClockDeletesKeptReceipts(t *testing.T) {
	knownbug.Open(t, "L10", "receipts that were added within a minute, to be kept for")
	noon := time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)
	for name, clock := range map[string][3]time.Time{
		"it is a year ahead for one write": {noon, noon.AddDate(1, 0, 0), noon.Add(time.Minute)},
		"it is set only after a start":     {time.Unix(60, 0), noon, noon.Add(time.Minute)},
	} {
		t.Run(name, func(t *testing.T) {
			a, err := Open(t.TempDir(), 30*day, slog.Default())
			if err != nil {
				t.Fatal(err)
			}
			defer a.Close()
			for i, at := range clock {
				if err := a.Add([]gateway.KeptReceipt{{Key: []byte("k"), Revision: uint64(i + 1), Op: "put", Time: at, Receipt: []byte("receipt")}}); err != nil {
					t.Fatal(err)
				}
			}
			found, err := a.Find([]byte("k"), math.MaxUint64, 10)
			if err != nil || len(found) != len(clock) {
				t.Fatalf("of %d receipts that were added within a minute, to be kept for 30 days, %d are left (%v)", len(clock), len(found), err)
			}
		})
	}
}
