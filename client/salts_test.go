package client_test

import (
	"bytes"
	"slices"
	"testing"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

func TestAHistoryHasOnlySaltsOnWhichTwoFirmsAgree(t *testing.T) {
	t.Parallel()
	u, key, data := labtest.InProcess(t, 4, 4, 1, 1), []byte("k"), []byte("f4 owes f1 EUR 250")
	caller, home := u.Client("c1"), u.Charter.Home(0)
	for _, kind := range []reference.Op{client.Put, client.Delete, client.Put, client.Put} {
		op := client.Op{Kind: kind, Key: key}
		if kind == client.Put {
			op.Value = data
		}
		_, err := caller.Do(ctx, op)
		expect(t, err, nil)
	}
	for _, liars := range [][]int{{0}, {1}, {2}, {0, 1}} { // two liars give different salts
		u.Alter(func(server string, f frame.Frame) frame.Frame {
			seat := slices.Index(home[:], u.Charter.Named(server).ID)
			h, isHistory := f.(*frame.History)
			if !isHistory || !slices.Contains(liars, seat) {
				return f
			}
			lie := &frame.History{ID: h.ID, Whole: h.Whole}
			for _, salted := range h.Versions {
				salted = bytes.Clone(salted)
				salted[seat] ^= 1
				lie.Versions = append(lie.Versions, salted)
			}
			return lie
		})
		page, err := caller.History(labtest.Context(t), key, client.HistoryOptions{})
		expect(t, err, nil)
		for _, v := range page.Versions {
			stored := evidence.StoredValue{Digest: v.Write.Value, Salt: page.Salts[v.Revision]}
			isUnknown := stored.Salt == evidence.Salt{}
			if wantsSalt := v.Write.Op == client.Put && len(liars) == 1; wantsSalt && !stored.Matches(data) || !wantsSalt && !isUnknown {
				t.Errorf("with liars in the seats %v, the %s of revision %d has the salt %x", liars, v.Write.Op, v.Revision, stored.Salt)
			}
		}
	}
}
