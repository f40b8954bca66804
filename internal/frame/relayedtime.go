package frame

import (
	"errors"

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
	if !c.checker.Charter().Is(f.For, charter.Server) {
		r.Fail("not a server")
	}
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
		if !c.checker.Charter().Is(f.Councillor, charter.Councillor) || !c.checker.Signed(f.Councillor, keys.ForTime, f.Digest(), f.Signature) {
			return errors.New("no councillor has signed it")
		}
		return nil
	})
}
