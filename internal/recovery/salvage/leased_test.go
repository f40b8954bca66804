package salvage_test

import (
	"testing"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestSalvageRepeatsAPutThatOnlyTookALeaseOff(t *testing.T) {
	u := labtest.InProcess(t, 4, 4, 1, 1)
	c, ctx, key, value := u.Client("c1"), labtest.Context(t), []byte("seat"), []byte("mine")
	if _, err := c.Txn(ctx, client.Txn{Then: []client.Action{session.Leased(client.Action{Kind: client.Put, Key: key, Value: value}, 7)}}); err != nil {
		t.Fatal(err)
	}
	const kept = 1 << 20 // beyond every entry of the union
	lost := salvage.Lost{Index: kept + 1, Request: reference.Request{Op: reference.Put, Key: key}, Value: value, Version: new(reference.Version)}
	file := &salvage.File{Header: salvage.Header{Cut: salvage.Cut{Kept: kept}, Ran: lost.Index}, Writes: []salvage.Lost{lost}}
	outcomes, err := salvage.Apply(u.Charter, []*salvage.File{file}, func(op client.Op) (*client.Result, error) { return c.Do(ctx, op) })
	if err != nil || outcomes[0].Verdict != salvage.Repeated {
		t.Fatalf("the outcomes are %+v: %v", outcomes, err)
	}
	if got, err := c.Do(ctx, client.Op{Kind: client.Get, Key: key}); err != nil || session.LeaseIn(got.Salt) != 0 {
		t.Errorf("the key still has its lease, or cannot be read: %v", err)
	}
}
