package transfer

import (
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/export"
)

// Only c1 may write the keys under books/, and its import of a full export was interrupted. A colleague has said in the bookmark
// that it is complete. A third client of that firm, with the colleague's rights, now has the export that continues it.
func TestAColleaguesBookmarkLetsNoExportBeSkipped(t *testing.T) {
	c, _ := chartertest.New(4, 4, 4, 1)
	changes := []charter.Change{{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "books/", Read: []string{"f1"}, Write: []string{"c1"}}}}}
	for _, name := range []string{"colleague", "nightly"} {
		changes = append(changes, charter.Change{Kind: charter.AddClient, Name: name, Firm: "f1", Key: chartertest.Key(name).Public().String()})
	}
	c = chartertest.Amended(c, changes...)
	m := &importer{
		target: c, report: &export.Report{ID: "changes", Since: "full"},
		found:       stored{value: []byte(`{"id": "full", "complete": true}`)},
		foundCounts: mayMark(c, c.Named("nightly"), c.Named("colleague"), nil),
	}
	if m.findPlace() == nil {
		t.Fatal("the import goes ahead, although the export before it was never imported")
	}
}
