package frame

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A SignedTimeAsk polls the councillors for a server that cannot reach them. That sends it to a peer, which passes it on.
type SignedTimeAsk struct {
	For charter.ID
	// Nonce is drawn as the poll leaves, so that no reply to it can have been made earlier.
	Nonce uint64
}

func (*SignedTimeAsk) kind() kind { return kindSignedTimeAsk }

func (f *SignedTimeAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendUint(b, f.For), f.Nonce)
}

func (f *SignedTimeAsk) read(r *wire.Reader, c *coder) {
	f.For, f.Nonce = charter.ID(r.Uint32()), r.Uint()
	c.must(r, func() error { return checkRole(c.checker.Charter(), f.For, charter.Server) })
}

// checkRole takes an unknown member for one that an amendment has just added, which the sender may have heard of first.
func checkRole(union *charter.Charter, id charter.ID, role charter.Role) error {
	switch m := union.Member(id); {
	case m == nil:
		return charter.ErrEarly
	case m.Role != role:
		return fmt.Errorf("not a %s", role)
	}
	return nil
}

// A SignedTime answers a [SignedTimeAsk], by the same way. Decoding checks its signature.
type SignedTime struct {
	SignedTimeAsk
	Time       Time // with a zero Ask
	Councillor charter.ID
	Signature  keys.Signature // for [keys.ForTime]
}

// Digest returns what the councillor signs.
func (f *SignedTime) Digest() wire.Hash { return wire.Sum(f.appendSigned(nil)) }

func (*SignedTime) kind() kind { return kindSignedTime }

func (f *SignedTime) appendSigned(b []byte) []byte {
	return wire.AppendUint(f.Time.append(f.SignedTimeAsk.append(b, nil), nil), f.Councillor)
}

func (f *SignedTime) append(b []byte, _ *coder) []byte {
	return append(f.appendSigned(b), f.Signature[:]...)
}

func (f *SignedTime) read(r *wire.Reader, c *coder) {
	f.SignedTimeAsk.read(r, c)
	f.Time.read(r, c)
	f.Councillor = charter.ID(r.Uint32())
	copy(f.Signature[:], r.Fixed(len(f.Signature)))
	c.must(r, func() error {
		if err := checkRole(c.checker.Charter(), f.Councillor, charter.Councillor); err != nil {
			return err
		}
		if !c.checker.Signed(f.Councillor, keys.ForTime, f.Digest(), f.Signature) {
			return errors.New("no councillor has signed it")
		}
		return nil
	})
}
