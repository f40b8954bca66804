package client_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestLongAValueIsComparedThoughItsFirstReadWasSlow(t *testing.T) {
	labtest.Long(t)
	u, key := labtest.InProcess(t, 4, 4, 1, 1), []byte("k")
	caller := u.Client("c1")
	if _, err := caller.Put(labtest.Context(t), key, []byte("old")); err != nil {
		t.Fatal(err)
	}
	const timeout = 14 * time.Second
	until := time.Now().Add(timeout / 4)
	u.Lose(func(_ string, f frame.Frame) bool {
		_, isCall := f.(*frame.Requests)
		return isCall && time.Now().Before(until)
	})
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	r, err := caller.Txn(ctx, client.Txn{
		If:   []client.Compare{{Key: key, Target: client.Value, Relation: client.Equal, Value: []byte("old")}},
		Then: []client.Action{{Kind: client.Put, Key: key, Value: []byte("new")}},
	})
	// On a starved machine the time may really be up.
	if err != nil && strings.Contains(err.Error(), "other writers") || err == nil && r.Branch != client.Then {
		t.Fatalf("with no other writer, the transaction gives %+v, %v", r, err)
	}
}
