package charter

import (
	"fmt"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Quorum returns how many firms must sign: more than two thirds.
func (d *Draft) Quorum() int { return quorum(len(d.Firms)) }

func quorum(firms int) int { return 2*firms/3 + 1 }

// unsigned returns the firms that have not signed, if every signature is genuine.
func (t *terms) unsigned(signatures map[string]string, purpose keys.Purpose, union, digest wire.Hash) ([]string, error) {
	var missing []string
	signers := t.signers()
	for _, f := range signers {
		var sig keys.Signature
		if text, signed := signatures[f.name]; !signed {
			missing = append(missing, f.name)
		} else if !unhex(sig[:], text) || !f.key.Verify(purpose, union, digest, sig) {
			return nil, fmt.Errorf("the signature of firm %s is not on these terms: if they were changed, remove it and have the firm sign again", f.name)
		}
	}
	if len(missing)+len(signatures) != len(signers) {
		return nil, fmt.Errorf("the %s has a signature under a name that is not one of its firms: remove it", purpose)
	}
	return missing, nil
}

// agreed checks that every signature is genuine and that there is a quorum of them.
func (t *terms) agreed(signatures map[string]string, purpose keys.Purpose, union, digest wire.Hash) error {
	missing, err := t.unsigned(signatures, purpose, union, digest)
	if need := quorum(len(t.signers())); err == nil && len(signatures) < need {
		return fmt.Errorf("the %s has %d of the %d signatures that it needs: have more of %v sign it with `ledgerwatch charter sign`", purpose, len(signatures), need, missing)
	}
	return err
}
