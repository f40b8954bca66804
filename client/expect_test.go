package client_test

import (
	"errors"
	"testing"

	"quayside.example/ledgerwatch/client"
)

// L2342: such a write had no condition.
func TestAnExpectedRevisionIsNeverIgnored(t *testing.T) {
	for _, kind := range []client.Kind{client.Put, client.Delete} {
		if err := (&client.Op{Kind: kind, Key: []byte("k"), Expect: 17}).Check(); !errors.Is(err, client.ErrInvalid) {
			t.Errorf("a %v with Expect and no If gave %v", kind, err)
		}
	}
}
