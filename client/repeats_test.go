package client_test

import (
	"errors"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference/referencetest"
)

// W2209. The first copy has read, and is then denied. It runs alone, as it changes a limit.
func TestAChainThatWasLeftLongAgoDoesNotGoOn(t *testing.T) {
	u := labtest.InProcess(t, 4, 4, 1, 1, func(d *charter.Draft) {
		d.Rules, d.Access = charter.FourthRules-1, []charter.Rule{{Prefix: "pay", Read: []string{"f1"}, Create: []string{"f1"}}}
	})
	c, ctx, key := u.Client("c1"), labtest.Context(t), []byte("pay")
	pay := func(name string) (*client.TxnResult, error) {
		return c.Txn(ctx, client.Txn{If: []client.Compare{{Key: key, Target: client.Value, Value: []byte("due")}}, Then: []client.Action{{Kind: client.Put, Key: key}}, IdempotencyKey: name})
	}
	if _, err := c.Put(ctx, key, []byte("due")); err != nil {
		t.Fatal(err)
	}
	if r, err := pay("left"); !errors.Is(err, client.ErrDenied) {
		t.Fatalf("the first copy gives %+v, %v", r, err)
	}
	u.Amend(charter.Change{Kind: charter.SetAccess})
	defer func(usual time.Duration) { *client.ChainLife = usual }(*client.ChainLife)
	*client.ChainLife, c = time.Nanosecond, u.Client("c1")
	for range 2 {
		if r, err := pay("left"); !errors.Is(err, client.ErrRefused) {
			t.Errorf("a late copy gives %+v, %v", r, err)
		}
	}
	*client.ChainLife = time.Hour
	paid, err := pay("prompt")
	if err != nil || paid.Branch != client.Then {
		t.Fatalf("another payment gives %+v, %v", paid, err)
	}
	*client.ChainLife = time.Nanosecond
	if r, err := pay("prompt"); err != nil || r.Branch != client.Then || r.Revision != paid.Revision {
		t.Errorf("its late repeat gives %+v, %v", r, err)
	}
}

// H2446. No read at a revision is answered, as while a transaction with a stopped shard is unfinished.
func TestAShortfallIsCheckedBesideATransactionThatIsStuck(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 1, 2, func(d *charter.Draft) { d.Rules = charter.FourthRules - 1 })
	c, ctx := u.Client("c1"), labtest.Context(t)
	key := func(s charter.Shard, name string) []byte { return []byte(referencetest.Key(u.Charter, s, name)) }
	payer, payee := key(0, "payer"), key(1, "payee")
	if _, err := c.Txn(ctx, client.Txn{Then: []client.Action{{Kind: client.Put, Key: payer, Value: []byte("0")}, {Kind: client.Put, Key: payee, Value: []byte("0")}}}); err != nil {
		t.Fatal(err)
	}
	u.Lose(func(_ string, f frame.Frame) bool {
		_, isAsk := f.(*frame.ClaimsAsk)
		return isAsk
	})
	for isChecked := false; !isChecked; payer, payee = payee, payer { // it is not if the payer's own shard proposes the revision
		r, err := c.Txn(ctx, client.Txn{Then: []client.Action{{Kind: client.Add, Key: payer, By: -1}, {Kind: client.Add, Key: payee, By: 1}}})
		if err != nil || r.Branch != client.Short {
			t.Fatalf("the payment gives %+v, %v", r, err)
		}
		isChecked = r.UnguardedAdd() != nil
	}
}
