package evidence

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// MaxLines bounds the lines of a claim.
const MaxLines = 1024

// A Claim is a member's word that a ledger is settled through a query's revision, and that these are all the versions which the query
// picks there, from one position up to another. Old reads, listings, watches and exports are made of claims. They are not
// replayed: a shard's trie is ordered by the hashes of keys, so a proof that a range is complete would have to name every other key.
// A reader believes what two members of one epoch claim, since at most one of them is faulty. A false one yields a [FalseClaim].
//
//	line      = key revision hash[32]
//	extract   = start bound, list of lines
//	claim     = shard epoch point checkpoint query extract authenticator
//	statement = 'L' shard epoch point checkpoint, and the SHA-256 of: query extract
type Claim struct {
	Shard      charter.Shard
	Epoch      uint64
	Point      reference.Point      // the end of a ledger that has a receipt in that epoch
	Checkpoint reference.Checkpoint // the newest at or before it
	Query      *reference.Query
	Extract
	By chain.Authenticator
}

// An Extract is the versions that a query picks, at the positions from Start up to, but without, End.
type Extract struct {
	Start, End string
	Lines      []Line
}

// A Line names a version, which may be a delete.
type Line struct {
	Key      []byte
	Revision uint64
	Hash     wire.Hash
}

// LineOf returns the line that names a row's version.
func LineOf(w *reference.Row) Line { return Line{w.Key, w.Record.Revision, w.Record.History} }

// CheckRows returns an error unless some rows are those of the lines, in that detail.
func CheckRows(lines []Line, rows []reference.Row, d reference.Detail) error {
	if !slices.EqualFunc(lines, rows, func(l Line, w reference.Row) bool { return l.Equal(LineOf(&w)) && w.Has(d) }) {
		return errors.New("a version or value is not the one that was signed for")
	}
	return nil
}

// Equal reports whether two lines are the same.
func (l *Line) Equal(other Line) bool {
	return l.Hash == other.Hash && l.Revision == other.Revision && bytes.Equal(l.Key, other.Key)
}

// Append appends the line's encoding.
func (l *Line) Append(b []byte) []byte {
	return append(wire.AppendUint(wire.AppendBytes(b, l.Key), l.Revision), l.Hash[:]...)
}

// Read decodes the line.
func (l *Line) Read(r *wire.Reader) {
	*l = Line{r.Bytes(reference.MaxKey), r.UintBelow(reference.EndOfTime), r.Hash()}
}

// Append appends the extract's encoding.
func (x *Extract) Append(b []byte) []byte {
	return wire.AppendList(reference.AppendBound(wire.AppendBytes(b, []byte(x.Start)), x.End), x.Lines, (*Line).Append)
}

// Read decodes the extract.
func (x *Extract) Read(r *wire.Reader) {
	*x = Extract{string(r.Bytes(reference.MaxPosition)), reference.ReadBound(r), wire.ReadList(r, MaxLines, (*Line).Read)}
}

// AppendLedger appends the claim's first four fields.
func (m *Claim) AppendLedger(b []byte) []byte {
	return m.Checkpoint.Append(m.Point.Append(wire.AppendUint(wire.AppendUint(b, m.Shard), m.Epoch)))
}

// ReadLedger decodes what AppendLedger wrote.
func (m *Claim) ReadLedger(r *wire.Reader) {
	m.Shard, m.Epoch = epoch.ReadShard(r), r.Uint()
	m.Point.Read(r)
	m.Checkpoint.Read(r)
}

// Head returns the claim without its query and lines. That binds its process to a ledger and a state root, and discloses no key.
func (m *Claim) Head() *epoch.SignedVouch {
	var buf [1024]byte
	return m.headWith(wire.Sum(m.Extract.Append(m.Query.Append(slices.Grow(buf[:0], 80*len(m.Lines))))))
}

func (m *Claim) headWith(digest wire.Hash) *epoch.SignedVouch {
	return &epoch.SignedVouch{Vouch: epoch.Vouch{Shard: m.Shard, Epoch: m.Epoch, Point: m.Point, Checkpoint: m.Checkpoint, Claim: &digest}, By: m.By}
}

// readVouchOrClaim decodes a signed vouch, or the head of a claim.
func readVouchOrClaim(v *epoch.SignedVouch, r *wire.Reader) {
	if rest := r.Rest(); len(rest) == 0 || rest[0] != epoch.ClaimTag {
		v.Read(r)
		return
	}
	var m Claim
	epoch.ReadTag(r, epoch.ClaimTag)
	m.ReadLedger(r)
	*v = *m.headWith(r.Hash())
	v.By.Read(r, nil)
}

// Statement returns what the member's seal covers.
func (m *Claim) Statement() []byte { return m.Head().Vouch.Append(make([]byte, 0, 128)) }

// Check returns an error unless the claim is genuine and [Claim.IsInOrder].
func (m *Claim) Check(c *charter.Checker) error {
	if !m.IsInOrder() {
		return errors.New("a claim's lines are out of order, or were not asked for")
	}
	return m.By.Check(c, m.Statement())
}

// IsInOrder reports whether the lines are in order, and are all such as the claim speaks of.
func (m *Claim) IsInOrder() bool {
	before := ""
	for _, l := range m.Lines {
		position := m.position(l)
		if position <= before || !m.speaksOf(l, position) {
			return false
		}
		before = position
	}
	return m.Start <= m.End
}

func (m *Claim) position(l Line) string { return m.Query.Position(l.Key, l.Revision) }

func (m *Claim) speaksOf(l Line, position string) bool {
	return m.Start <= position && position < m.End && m.Query.After < l.Revision && l.Revision <= m.Query.Through && m.Query.Spans.Has(l.Key)
}

func (m *Claim) search(position string) (int, bool) {
	return slices.BinarySearchFunc(m.Lines, position, func(l Line, position string) int { return strings.Compare(m.position(l), position) })
}

// Compare takes a claim with the same query and start. It returns the lines before the lower of their ends, or else the first that only one of them has.
func (m *Claim) Compare(other *Claim) (agreed []Line, disputed *Line) {
	ours, _ := m.search(other.End)
	theirs, _ := other.search(m.End)
	for i := range max(ours, theirs) {
		switch {
		case i < ours && i < theirs && m.Lines[i].Equal(other.Lines[i]):
		case i == theirs || i < ours && m.position(m.Lines[i]) < m.position(other.Lines[i]):
			return nil, &m.Lines[i]
		default:
			return nil, &other.Lines[i]
		}
	}
	return m.Lines[:ours], nil
}

// Append appends the claim's encoding.
func (m *Claim) Append(b []byte) []byte {
	return m.By.Append(m.Extract.Append(m.Query.Append(m.AppendLedger(b))), nil)
}

// Read decodes the claim.
func (m *Claim) Read(r *wire.Reader) {
	m.Query = new(reference.Query)
	m.ReadLedger(r)
	m.Query.Read(r)
	m.Extract.Read(r)
	m.By.Read(r, nil)
}
