package audit_test

import (
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence/evidencetest"
	"quayside.example/ledgerwatch/internal/audit"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// A2430.
func TestAHistoryFromAfterARecoveryRefutesNoReceipt(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	shard := evidencetest.NewShard(c, 0)
	o := shard.Run(reference.Point{}, reference.Time(time.Hour), referencetest.NewClient(c, "c1", 0).Put("k", "v"))
	written, err := reference.ParseVersion(o.Changes[0].Version)
	if err != nil {
		t.Fatal(err)
	}
	recovered := chartertest.Amended(c, charter.Change{Kind: charter.Recover, Epoch: 1, Seats: []string{"s1", "s2", "s3"}, Base: "empty", Term: "2027-01-01T00:00:00Z"})
	for _, history := range []struct {
		under  *charter.Charter
		newest *reference.Version
		want   string
	}{{c, written, ""}, {c, nil, audit.False}, {recovered, written, ""}, {recovered, nil, audit.Unconfirmed}} {
		if got := audit.Confirm(history.under, shard.Receipt(o, 0), &o.Results[0], history.newest); got != history.want {
			t.Errorf("with %d amendments and the version %v, the result is %q, and should be %q", history.under.Version(), history.newest, got, history.want)
		}
	}
}
