// Package chain is how a server signs: one seal for all the statements of a batch, and one hash chain of seals for each run of its program.
//
// A seal is a signature, for [keys.ForSeal], on the hash of
//
//	'Z' server incarnation[16] number previous[32] SHA-256(nonce)[32] root[32] [stamp timer]
//
// where root is that of a Merkle tree whose leaves are the statements, and previous is the hash of the seal before,
// or zeros in an incarnation's first. The server reveals the nonce only once it has synced the batch, and the seal's number with it.
// So it can sign and send while it syncs, and yet nobody can show that it has stored what it may still lose.
//
// The stamp is the latest that the union's time could be when the server sealed. A server that does not know that leaves it out.
// With it goes the server's own timer, in milliseconds. Only the difference between two of one process means anything.
//
// In the shapes of package wire:
//
//	process       = server incarnation[16]
//	seal          = process number previous[32] flags (nonce[16] | SHA-256(nonce)[32]) [stamp timer] signature[64]
//	flags         = 1 if the nonce is shown, plus 2 if there is a stamp
//	authenticator = seal path
//	head          = seal root[32]
package chain

import (
	"encoding/hex"
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// ErrUnsigned reports a seal that its server has not signed.
var ErrUnsigned = errors.New("a seal's signature is wrong")

// An Incarnation names one run of a server's program. It is random.
type Incarnation [16]byte

// String returns its first bytes in hexadecimal, for people to read.
func (i Incarnation) String() string { return hex.EncodeToString(i[:6]) }

// A Process is a server in one incarnation.
type Process struct {
	Server      charter.ID
	Incarnation Incarnation
}

// Append appends the process's encoding.
func (p *Process) Append(b []byte) []byte {
	return append(wire.AppendUint(b, p.Server), p.Incarnation[:]...)
}

// Read decodes the process.
func (p *Process) Read(r *wire.Reader) {
	p.Server = charter.ID(r.Uint32())
	r.Fill(p.Incarnation[:])
}

// A Nonce is the secret by which a server says that it has synced a batch.
type Nonce [16]byte

// A Seal is a process's signature on a batch. It does not hold the batch's root, which follows from any statement and its path.
// It never changes once it is made, so many statements can share it.
type Seal struct {
	Process
	Number    uint64
	Previous  wire.Hash
	Stamp     uint64 // zero if there is none
	Timer     uint64 // counts only with a stamp
	Signature keys.Signature

	nonceHash wire.Hash
	nonce     Nonce
	synced    bool
}

const showsNonce, hasStamp = 1, 2

// CommitTo gives a seal that is not yet signed the hash of its nonce.
func (s *Seal) CommitTo(nonce Nonce) { s.nonceHash = wire.Sum(nonce[:]) }

// Revealed returns a copy of the seal that shows its nonce. With any other nonce, its signature is wrong.
func (s *Seal) Revealed(nonce Nonce) *Seal {
	shown := *s
	shown.CommitTo(nonce)
	shown.nonce, shown.synced = nonce, true
	return &shown
}

// Synced reports whether the seal comes with its nonce.
func (s *Seal) Synced() bool { return s.synced }

// Hash returns what the seal signs, if its batch has that root.
func (s *Seal) Hash(root wire.Hash) wire.Hash {
	var buf [160]byte
	b := wire.AppendUint(s.Process.Append(append(buf[:0], 'Z')), s.Number)
	return wire.Sum(s.appendStamp(append(append(append(b, s.Previous[:]...), s.nonceHash[:]...), root[:]...)))
}

func (s *Seal) appendStamp(b []byte) []byte {
	if s.Stamp == 0 {
		return b
	}
	return wire.AppendUint(wire.AppendUint(b, s.Stamp), s.Timer)
}

func (s *Seal) flags() (f byte) {
	if s.synced {
		f |= showsNonce
	}
	if s.Stamp != 0 {
		f |= hasStamp
	}
	return f
}

// Check returns an error unless the seal is a server's on that root.
func (s *Seal) Check(c *charter.Checker, root wire.Hash) error {
	if c.Charter().Member(s.Server) == nil {
		return charter.ErrEarly
	}
	if !c.Charter().Is(s.Server, charter.Server) || !c.Signed(s.Server, keys.ForSeal, s.Hash(root), s.Signature) {
		return ErrUnsigned
	}
	return nil
}

// Append appends the seal's encoding.
func (s *Seal) Append(b []byte) []byte {
	b = append(wire.AppendUint(s.Process.Append(b), s.Number), s.Previous[:]...)
	if b = append(b, s.flags()); s.synced {
		b = append(b, s.nonce[:]...)
	} else {
		b = append(b, s.nonceHash[:]...)
	}
	return append(s.appendStamp(b), s.Signature[:]...)
}

// Read decodes the seal.
func (s *Seal) Read(r *wire.Reader) {
	s.Process.Read(r)
	s.Number, s.Previous = r.Uint(), r.Hash()
	flags := r.UintBelow(4)
	if s.synced = flags&showsNonce != 0; s.synced {
		r.Fill(s.nonce[:])
		s.nonceHash = wire.Sum(s.nonce[:])
	} else {
		s.nonceHash = r.Hash()
	}
	if s.Stamp, s.Timer = 0, 0; flags&hasStamp != 0 {
		r.NoteRules(charter.FifthRules)
		if s.Stamp, s.Timer = r.Uint(), r.Uint(); s.Stamp == 0 {
			r.Fail("a stamp of zero")
		}
	}
	r.Fill(s.Signature[:])
}

// An Authenticator shows that a process has made a statement.
type Authenticator struct {
	Seal *Seal
	Path merkle.Path
}

// Head returns the seal with the root to which the statement leads.
func (a *Authenticator) Head(statement []byte) Head {
	return Head{Seal: a.Seal, Root: a.Path.Root(merkle.Leaf(statement))}
}

// Check returns an error unless the seal covers the statement.
func (a *Authenticator) Check(c *charter.Checker, statement []byte) error {
	return a.Seal.Check(c, a.Head(statement).Root)
}

// Append appends the authenticator's encoding.
func (a *Authenticator) Append(b []byte, t *Table) []byte { return a.Path.Append(t.append(b, a.Seal)) }

// Read decodes the authenticator.
func (a *Authenticator) Read(r *wire.Reader, t *Table) {
	a.Seal = t.read(r)
	a.Path.Read(r)
}

// A Head is a seal that can be checked without any of its statements.
type Head struct {
	Seal *Seal
	Root wire.Hash
}

// Hash returns the hash by which the next seal names this one.
func (h *Head) Hash() wire.Hash { return h.Seal.Hash(h.Root) }

// Check returns an error unless the seal is genuine.
func (h *Head) Check(c *charter.Checker) error { return h.Seal.Check(c, h.Root) }

// Append appends the head's encoding.
func (h *Head) Append(b []byte) []byte { return append(h.Seal.Append(b), h.Root[:]...) }

// Read decodes the head.
func (h *Head) Read(r *wire.Reader) {
	h.Seal = new(Seal)
	h.Seal.Read(r)
	h.Root = r.Hash()
}
