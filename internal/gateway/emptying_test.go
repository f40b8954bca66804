package gateway_test

import (
	"net/http"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/transfer"
	"quayside.example/ledgerwatch/reference"
)

// Salvage puts a lost key back on the condition Untouched. The gateway may read "cleared/theirs/", but not write it.
func TestClearAndRevertLeaveATraceAfterARestore(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1, func(d *charter.Draft) {
		both := []string{"f1", "f2"}
		d.Access = []charter.Rule{{Read: both, Write: both}, {Prefix: "cleared/theirs/", Read: both, Write: []string{"f2"}}}
	})
	u.AwaitHome()
	u.restoreEmpty(t, 0)
	other := u.Client("c2")
	eventually(t, "the shard serves, and the gateway knows of the restore", func() bool {
		_, err := other.Put(labtest.Context(t), []byte("k"), nil)
		return err == nil && door{t, g}.status().Version == u.Charter.Version()
	})
	ctx, commands := labtest.Context(t), &transfer.Gateway{URL: "http://" + g.HTTPAddress(), Transport: http.DefaultTransport, Patience: labtest.Patience, Parallel: 1}
	must(0, commands.Connect(ctx))
	if _, _, err := commands.Clear(ctx, []byte("cleared/")); err != nil {
		t.Fatal(err)
	}
	plan := func(prefix string) *transfer.Reversal {
		return must(commands.PlanRevert(ctx, transfer.RevertOptions{Prefix: []byte(prefix), Export: strings.NewReader(`{"key": "` + prefix + `kept", "value": "1"}`)}))
	}
	plan("only-planned/")
	must(0, commands.Revert(ctx, plan("reverted/")))
	for key, isDeleted := range map[string]bool{"cleared/a": true, "cleared/z": true, "reverted/a": true, "only-planned/a": false, "other/a": false} {
		put := client.Op{Kind: client.Put, Key: []byte(key), If: true, Expect: reference.Untouched}
		if got := must(other.Do(ctx, put)).Conflict; got != isDeleted {
			t.Errorf("the put of %q has a conflict: %t", key, got)
		}
	}
}
