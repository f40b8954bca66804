package evidence

import (
	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A Segment is a run of entries from a checkpoint, or from a blank opening, up
// to an authenticator. Entries that hash to that authenticator are signed by its
// server, whoever assembled them. As a file it claims to be a deviation.
type Segment struct {
	Prev       wire.Hash // the chain's hash before the first entry
	Entries    [][]byte
	End        chain.Authenticator
	ProofNodes [][]byte // trie nodes, which the state roots bind
	Full       *Full    // only the server itself can add this
}

// Full is what turns a segment into its self-contained form: the signatures that were kept
// beside the entries, and the server's own signature on all of it.
type Full struct {
	Senders []Sender // one for each receive entry
	// Handover is present if the segment opens a stream that continues
	// another. It is on that other's last entry, so that it can be audited too.
	Handover  *chain.Authenticator
	Signature keys.Signature
}

// A Sender completes the authenticator that a receive entry claims.
type Sender struct {
	Path      chain.Path
	Signature keys.Signature
}

// SenderOf returns what is kept of the authenticator that a message came with.
func SenderOf(a chain.Authenticator) *Sender { return &Sender{Path: a.Path, Signature: a.Signature} }

// Append appends the sender's encoding.
func (s *Sender) Append(b []byte) []byte { return append(s.Path.Append(b), s.Signature[:]...) }

// Read decodes the sender.
func (s *Sender) Read(r *wire.Reader) { s.Path.Read(r); r.Fill(s.Signature[:]) }

func (f *Full) appendBody(b []byte) []byte {
	return appendOptional(wire.AppendList(b, f.Senders, (*Sender).Append), f.Handover, (*chain.Authenticator).Append)
}

// Kind returns KindDeviation.
func (*Segment) Kind() Kind { return KindDeviation }

// Append appends the segment's encoding.
func (s *Segment) Append(b []byte) []byte {
	b = wire.AppendStrings(append(b, s.Prev[:]...), s.Entries)
	b = wire.AppendStrings(s.End.Append(b), s.ProofNodes)
	return appendOptional(b, s.Full, func(f *Full, b []byte) []byte { return append(f.appendBody(b), f.Signature[:]...) })
}

// Read decodes the segment.
func (s *Segment) Read(r *wire.Reader) {
	before := len(r.Rest())
	s.Prev = r.Hash()
	s.Entries = r.Strings(MaxEntries, replica.MaxEntry)
	s.End.Read(r)
	s.ProofNodes = r.Strings(maxProofNodes, maxProofNode)
	s.Full = readOptional(r, func(f *Full, r *wire.Reader) {
		f.Senders = wire.ReadList(r, MaxEntries, (*Sender).Read)
		f.Handover = readOptional(r, (*chain.Authenticator).Read)
		r.Fill(f.Signature[:])
	})
	if err := s.checkBounds(before - len(r.Rest())); r.Err() == nil && err != nil {
		r.Fail(err.Error())
	}
}

// Accused returns the server whose log it claims to be.
func (s *Segment) Accused() charter.ID { return s.End.Stream.Server }

// First returns the position of the first entry.
func (s *Segment) First() uint64 { return s.End.Position + 1 - uint64(len(s.Entries)) }

// StartsBlank reports whether the segment begins where a replica has no state: at the very
// beginning of a chain, or at a blank opening.
func (s *Segment) StartsBlank() bool {
	if s.First() == 1 && s.Prev == (wire.Hash{}) {
		return true
	}
	if len(s.Entries) == 0 || replica.KindOf(s.Entries[0]) != replica.KindOpen {
		return false
	}
	in, err := replica.ParseInput(s.Entries[0])
	return err == nil && in.Blank()
}

// fullDigest is what the self-contained segment's signature covers. The authenticator stands
// for the entries.
func (s *Segment) fullDigest() wire.Hash {
	return wire.Sum(s.Full.appendBody(wire.AppendCount(s.End.Append(nil), len(s.Entries))))
}

// SignFull signs the self-contained segment, whose other fields are set.
func (s *Segment) SignFull(signer chain.Signer) {
	s.Full.Signature = signer.Sign(keys.ForSegment, s.fullDigest())
}
