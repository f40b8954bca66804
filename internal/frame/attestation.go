package frame

import (
	"errors"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// An AttestationAsk asks a peer replica for its newest Attestation.
type AttestationAsk struct{ Shard charter.Shard }

func (*AttestationAsk) kind() kind { return kindAttestationAsk }

func (f *AttestationAsk) append(b []byte, _ *coder) []byte { return wire.AppendUint(b, f.Shard) }

func (f *AttestationAsk) read(r *wire.Reader, c *coder) { f.Shard = readShard(r, c) }

// An Attestation is a replica's signed word that it has seen all three holders of a roster commit the log up to a point.
// It is not evidence. Decoding a frame checks the signature.
type Attestation struct {
	Signer charter.ID
	Shard  charter.Shard
	Roster uint64
	Point  replica.Point
	// Past has the last incarnations in which the signer's disk has committed anything in the shard, oldest first.
	Past      []chain.Incarnation
	Signature keys.Signature
}

// MaxPast bounds an Attestation's incarnations.
const MaxPast = 32

// AppendPast appends the encoding of such a list.
func AppendPast(b []byte, past []chain.Incarnation) []byte {
	return wire.AppendList(b, past, func(i *chain.Incarnation, b []byte) []byte { return append(b, i[:]...) })
}

// ReadPast decodes one.
func ReadPast(r *wire.Reader) []chain.Incarnation {
	return wire.ReadList(r, MaxPast, func(i *chain.Incarnation, r *wire.Reader) { r.Fill(i[:]) })
}

// Attest signs an Attestation.
func Attest(s chain.Signer, shard charter.Shard, roster uint64, p replica.Point, past ...chain.Incarnation) *Attestation {
	f := &Attestation{Signer: s.Member, Shard: shard, Roster: roster, Point: p, Past: past}
	f.Signature = s.Sign(keys.ForAttestation, wire.Sum(f.appendBody(nil)))
	return f
}

func (f *Attestation) appendBody(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.Signer), f.Shard), f.Roster)
	return AppendPast(append(wire.AppendUint(b, f.Point.Index), f.Point.Hash[:]...), f.Past)
}

// Append appends the attestation's encoding.
func (f *Attestation) Append(b []byte) []byte { return append(f.appendBody(b), f.Signature[:]...) }

// Read decodes the attestation, and does not check it.
func (f *Attestation) Read(r *wire.Reader) {
	f.Signer, f.Shard, f.Roster = charter.ID(r.Uint32()), charter.Shard(r.Uint32()), r.Uint()
	f.Point = replica.Point{Index: r.Uint(), Hash: r.Hash()}
	f.Past = ReadPast(r)
	r.Fill(f.Signature[:])
}

func (*Attestation) kind() kind { return kindAttestation }

func (f *Attestation) append(b []byte, _ *coder) []byte { return f.Append(b) }

func (f *Attestation) read(r *wire.Reader, c *coder) {
	f.Read(r)
	must(r, func() error {
		if !c.checker.Signed(f.Signer, keys.ForAttestation, wire.Sum(f.appendBody(nil)), f.Signature) {
			return errors.New("an attestation that its signer has not signed")
		}
		return nil
	})
}
