package charter

import (
	"errors"

	"quayside.example/ledgerwatch/keys"
)

// ApprovalOf decodes a pending amendment, and checks that it is the next, that a firm has signed it, and that all
// its signatures are genuine. It does not judge the changes, which may cost far more.
func (c *Charter) ApprovalOf(f Firm, signed []byte) (*Amendment, error) {
	a, err := ParseAmendment(signed)
	if err != nil {
		return nil, err
	}
	if int(f) >= c.Firms() || a.Signatures[c.FirmName(f)] == "" || a.Number != c.Version()+1 {
		return nil, errors.New("it is not the next amendment, or the firm has not signed it")
	}
	_, err = c.unsigned(a.Signatures, keys.ForAmendment, c.union, c.HashOf(a))
	return a, err
}
