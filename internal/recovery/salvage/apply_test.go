package salvage

import (
	"testing"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

func TestApplyRevivesNoLeaseAndGoesOnBeyondAKeyThatItCannotWrite(t *testing.T) {
	c, _ := chartertest.New(4, 4, 1, 1)
	f := &File{Header: Header{Ran: 3}}
	for i, key := range []string{"a\x00imported bookmark", "b", c.LeasesOf(c.Named("c1").Firm) + "term/0000000000000001"} {
		f.Writes = append(f.Writes, Lost{Index: uint64(i + 1), Request: reference.Request{Op: reference.Put, Key: []byte(key)}, Version: new(reference.Version)})
	}
	outcomes, err := Apply(c, []*File{f}, func(op session.Op) (*session.Result, error) {
		if op.Key[0] == 'a' {
			return nil, session.ErrInvalid
		} else if op.Key[0] != 'b' {
			t.Errorf("it touches %q", op.Key)
		}
		return nil, session.ErrDenied
	})
	if err != nil || len(outcomes) != 3 || !outcomes[0].Verdict.NeedsPerson() || outcomes[2].Verdict.NeedsPerson() {
		t.Errorf("the outcomes are %+v: %v", outcomes, err)
	}
}
