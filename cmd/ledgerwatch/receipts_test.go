package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/wire"
)

// A waiver has undone a page of writes. The one since has the revision with which that page ends.
func TestReceiptFromAfterAWaiverIsListedFirst(t *testing.T) {
	c, private := chartertest.New(4, 4, 1, 1)
	server := chain.Signer{Member: c.Seats(0)[0], Union: c.Union(), Key: private[c.Seats(0)[0]]}
	kept := func(waiver, revision uint64) gateway.KeptReceipt {
		entry, stream := fmt.Append(nil, revision), chain.Stream{Server: server.Member, Number: waiver<<32 + 1}
		receipt := &evidence.Receipt{Authenticator: server.Authenticate(stream, 1, wire.Hash{}, wire.Sum(entry)), Entry: entry}
		return gateway.KeptReceipt{Revision: revision, Op: "put", Receipt: evidence.Encode(c.Union(), receipt)}
	}
	var all []gateway.KeptReceipt
	for revision := uint64(gateway.ReceiptsPage); revision > 0; revision-- {
		all = append(all, kept(0, revision))
	}
	newest := kept(1, 1)
	all = append(all, newest)
	g := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/charter" {
			_, _ = w.Write(c.File())
			return
		}
		before, _ := strconv.ParseUint(r.URL.Query().Get("before"), 10, 64)
		page := slices.DeleteFunc(slices.Clone(all), func(k gateway.KeptReceipt) bool { return k.Revision >= before })
		_ = json.NewEncoder(w).Encode(page[:min(len(page), gateway.ReceiptsPage)])
	}))
	defer g.Close()

	sh := newShell(t)
	listed := decode[[]gateway.KeptReceipt](sh, sh.ok("receipts k --json --out saved --gateway %s", g.Listener.Addr()))
	if len(listed) != len(all) || !slices.Equal(sh.read("saved"), newest.Receipt) {
		t.Errorf("%d of %d receipts are listed, and the first is of revision %d", len(listed), len(all), listed[0].Revision)
	}
}
