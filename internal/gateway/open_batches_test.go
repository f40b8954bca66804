package gateway_test

import (
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/knownbug"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/session"
)

func TestUnderRules5TheRepeatOfANamedBatchPaysNothingAfterAGrant(t *testing.T) {
	knownbug.Open(t, "named-batch-pays-after-a-grant", `the outcomes are "ok ok"`)
	u, g := serving(t, 1, func(d *charter.Draft) { d.Rules, d.Access = charter.FifthRules, []charter.Rule{{Prefix: "fees/"}} })
	d := door{t, g}
	d.openTheDay()
	batch := []string{paying("fees/1", "a", "b", 1), paying("pay/1", "a", "b", 500)}
	d.wantOutcomes("denied short", batch, gateway.IdempotencyHeader, "one")
	d.want(200, "PUT", "/v1/kv/acct/a", "1000")
	d.amend(u, charter.Change{Kind: charter.SetAccess})
	eventually(t, "the shard has the amendment", func() bool { return d.send("PUT", "/v1/kv/fees/0", strings.NewReader("x")).code == 200 })
	d.wantOutcomes("short short", batch, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "1000")
}

func TestTheRepeatOfANamedBatchPaysNothingAfterTheSwitchToRules6(t *testing.T) {
	knownbug.Open(t, "named-batch-pays-after-the-switch", `the outcomes are "denied ok"`)
	u, g := serving(t, 1, underFifthRules, func(d *charter.Draft) { d.Access = []charter.Rule{{Prefix: "fees/"}} })
	d := door{t, g}
	d.openTheDay()
	batch := []string{paying("fees/1", "a", "b", 1), paying("pay/1", "a", "b", 500)}
	d.wantOutcomes("denied short", batch, gateway.IdempotencyHeader, "one")
	d.want(200, "PUT", "/v1/kv/acct/a", "1000")
	d.amend(u, charter.Change{Kind: charter.SetTerm, Name: "rules", Term: "6"})
	c, claim := u.Client("c2"), session.Claim([]byte("fees/0"), "probe", []byte("probe"))
	eventually(t, "the shard goes by rules 6", func() bool { _, err := c.Txn(labtest.Context(t), claim); return err == nil })
	d.wantOutcomes("denied short", batch, gateway.IdempotencyHeader, "one")
	d.holds("acct/a", "1000")
}
