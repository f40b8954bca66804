// Package drafting is for those who write a charter or an amendment: it refuses slips, says which keys
// some rules leave open, and signs. It does no I/O.
//
// A slip is a term that is valid, but almost surely not what its writer meant. Slips are looked for when terms
// are drafted, proposed or signed, and never when a signed charter is read. So this package may grow stricter
// without stopping a union or voiding its evidence, and no verdict rests on it.
package drafting

import (
	"encoding/hex"
	"fmt"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Sign adds to a draft the signatures of the firms that hold the given keys. Changing the
// terms afterwards voids them. It refuses terms that fail [Check].
func Sign(d *charter.Draft, firmKeys ...*keys.Private) error {
	union, err := d.Union()
	if err == nil {
		err = Check(d)
	}
	if err != nil {
		return err
	}
	for _, key := range firmKeys {
		public := key.Public().String()
		i := slices.IndexFunc(d.Firms, func(f charter.DraftFirm) bool { return f.Key == public })
		if i < 0 {
			return noFirm(key)
		}
		d.Signatures = withSignature(d.Signatures, d.Firms[i].Name, key.Sign(keys.ForCharter, wire.Hash{}, union))
	}
	return nil
}

// SignAmendment adds to c's next amendment the signatures of the firms that hold the
// given keys, and judges it only by [CheckAmendment].
func SignAmendment(c *charter.Charter, a *charter.Amendment, firmKeys ...*keys.Private) error {
	if err := CheckAmendment(c, a); err != nil {
		return err
	}
	for _, key := range firmKeys {
		firm, ok := holder(c, key)
		if !ok {
			return cannotSign(c, key)
		}
		a.Signatures = withSignature(a.Signatures, c.FirmName(firm), key.Sign(keys.ForAmendment, c.Union(), c.HashOf(a)))
	}
	return nil
}

// holder returns the firm that signs c's next amendment with a key.
func holder(c *charter.Charter, key *keys.Private) (charter.Firm, bool) {
	for firm := range charter.Firm(c.Firms()) {
		if held := c.FirmKey(firm); held != nil && held.Bytes() == key.Public().Bytes() {
			return firm, true
		}
	}
	return 0, false
}

// cannotSign says why a key signs no amendment.
func cannotSign(c *charter.Charter, key *keys.Private) error {
	for version := range c.Version() {
		switch firm, ok := holder(c.At(version), key); {
		case !ok:
		case c.FirmKey(firm) == nil:
			return fmt.Errorf("firm %s has left the union, and signs no more amendments", c.FirmName(firm))
		default:
			return fmt.Errorf("that is a former key of firm %s: sign with its present one, %s", c.FirmName(firm), c.FirmKey(firm))
		}
	}
	return noFirm(key)
}

func noFirm(key *keys.Private) error {
	return fmt.Errorf("no firm in the charter has the key %s: sign with your firm's key, not a server's or client's", key.Public())
}

func withSignature(signatures map[string]string, firm string, sig keys.Signature) map[string]string {
	with := map[string]string{}
	maps.Copy(with, signatures)
	with[firm] = hex.EncodeToString(sig[:])
	return with
}
