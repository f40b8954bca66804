package transfer_test

import (
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/transfer"
)

// Firm f1 has two gateways, each with its own key. Firm f2 has a prefix of its own, which the exports have no key of.
func twoGateways(t *testing.T) (to *union, first, second *transfer.Gateway, path string) {
	t.Parallel()
	from := start(t, 1)
	to = start(t, 2)
	to.Charter = chartertest.Amended(to.Charter,
		charter.Change{Kind: charter.AddClient, Name: "colleague", Firm: "f1", Key: chartertest.Key("colleague").Public().String()},
		charter.Change{Kind: charter.SetAccess, Rules: []charter.Rule{{Prefix: "f2/", Read: []string{"f1", "f2"}, Write: []string{"f2"}}}})
	must(0, to.client.Learn(to.Charter))
	first = to.gateway("c1")
	from.put(map[string]string{"paid": "v", "kept": "v"})
	path, meter := filepath.Join(t.TempDir(), "export"), new(transfer.Meter)
	source := from.gateway("c1")
	must(source.Export(t.Context(), transfer.ExportOptions{Path: path}, meter))
	must(from.client.Delete(t.Context(), []byte("paid")))
	must(source.Export(t.Context(), transfer.ExportOptions{Path: path + ".2", Since: path}, meter))
	return to, first, to.gateway("colleague"), path
}

func TestAnOlderExportThroughAnotherGatewayBringsNoKeyBack(t *testing.T) {
	to, first, second, path := twoGateways(t)
	for _, p := range []string{path, path + ".2"} {
		must(first.Import(t.Context(), transfer.ImportOptions{Path: p}, new(transfer.Meter)))
	}
	done, err := second.Import(t.Context(), transfer.ImportOptions{Path: path}, new(transfer.Meter))
	if err == nil {
		t.Errorf("the older export is imported: %+v", done.Tally)
	}
	to.holds(first, map[string]string{"kept": "v"})
}

// The import is repeated through the firm's other gateway, after a key that it wrote has been deleted.
func TestARepeatedImportThroughAnotherGatewayWritesNoKeyTwice(t *testing.T) {
	to, first, second, path := twoGateways(t)
	o := transfer.ImportOptions{Path: path}
	must(first.Import(t.Context(), o, new(transfer.Meter)))
	must(to.client.Delete(t.Context(), []byte("paid")))
	if done := must(second.Import(t.Context(), o, new(transfer.Meter))); !done.Already {
		t.Errorf("it is imported again: %+v", done.Tally)
	}
	to.holds(first, map[string]string{"kept": "v"})
}
