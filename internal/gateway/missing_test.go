package gateway_test

import (
	"encoding/json"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/archive"
)

func TestWritesThatAGatewayMayNotReadAreNotCalledMissing(t *testing.T) {
	t.Parallel()
	u, _ := serving(t, 2, func(d *charter.Draft) {
		d.Access = []charter.Rule{{Prefix: "theirs/", Read: []string{"f1"}, Write: []string{"*"}}}
	})
	cfg := u.config(t, "c2")
	kept := must(archive.Open(t.TempDir(), time.Hour, cfg.Logger))
	t.Cleanup(func() { kept.Close() })
	cfg.Archive = kept
	d := door{t, open(t, cfg)}
	d.want(200, "PUT", gateway.KeyPath+"theirs/k", "v")
	d.want(200, "PUT", gateway.KeyPath+"ours/k", "v")
	var page gateway.Missing
	if err := json.Unmarshal([]byte(d.want(200, "GET", gateway.MissingPath, "").body), &page); err != nil || page.Checked != 2 || page.Unreadable != 1 || len(page.Writes) > 0 {
		t.Errorf("the page is %+v: %v", page, err)
	}
}
