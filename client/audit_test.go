package client_test

import (
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// A2431.
func TestLongAnAuditOfASilentShardKeepsItsChallenge(t *testing.T) {
	labtest.Long(t)
	u := labtest.InProcess(t, 4, 4, 1, 1, func(d *charter.Draft) { d.Limits.Patience = charter.Duration(time.Second) })
	auditor := u.Client("c1")
	put, err := auditor.Put(labtest.Context(t), []byte("k"), []byte("v"))
	expect(t, err, nil)
	home := u.Charter.Home(0)
	for _, id := range slices.Concat(u.Charter.Councillors(), home[:]) {
		u.Stop(u.Charter.Member(id).Name)
	}
	a, err := auditor.AuditReceipt(t.Context(), put.Receipt(), nil)
	if expect(t, err, nil); a.Verdict != "open" || a.File == nil {
		t.Errorf("the verdict is %q, with a file of %d bytes", a.Verdict, len(a.File))
	}
}

// H2544.
func TestAReceiptIsAuditedThoughItsLeaderHasBeenDrained(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 8, 1, 1) // any server may come to lead, and a firm's only one cannot be drained
	auditor := u.Client("c1")
	put, err := auditor.Put(labtest.Context(t), []byte("k"), []byte("v"))
	expect(t, err, nil)
	leader := u.Charter.Called(put.Signed().Epoch.Leader())
	u.Amend(charter.Change{Kind: charter.DrainServer, Name: leader})
	u.AwaitHome()
	u.Stop(leader)
	a, err := u.Client("c1").AuditReceipt(t.Context(), put.Receipt(), nil)
	if expect(t, err, nil); a.Verdict != "clean" {
		t.Errorf("the audit gives %+v", a)
	}
}
