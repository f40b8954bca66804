package replica

import (
	"quayside.example/ledgerwatch/wire"
)

// Every result names the log that it rests on, by an index and a print: half of the running hash there. A replica keeps the print of
// every index for good, so it can tell a client whether its log still has what that client was once told.
//
// The prints from one root to the next make a row, which begins with the hash of the row before. The table has the hash of
// the last row. So a replica that has installed a snapshot can take the earlier rows from anybody.

// A Print is long enough that a leader cannot find two logs with the same one.
type Print [16]byte

// A ShortPoint is a [Point] with only the print of its hash.
type ShortPoint struct {
	Index uint64
	Print Print
}

// Short returns the point's short form.
func (p Point) Short() ShortPoint { return ShortPoint{p.Index, Print(p.Hash[:])} }

// Append appends the point's encoding.
func (p ShortPoint) Append(b []byte) []byte {
	return append(wire.AppendUint(b, p.Index), p.Print[:]...)
}

// Read decodes the point.
func (p *ShortPoint) Read(r *wire.Reader) {
	p.Index = r.Uint()
	r.Fill(p.Print[:])
}

// A PrintRow is the hash of the row before, and then the prints of [RootEvery] entries.
type PrintRow []byte

// PrintRowSize is the length of every PrintRow.
const PrintRowSize = hashSize + RootEvery*len(Print{})

// Has reports whether the row that covers a point's index has its print.
func (row PrintRow) Has(p ShortPoint) bool {
	return Print(row[hashSize+int((p.Index-1)%RootEvery)*len(Print{}):]) == p.Print
}

// A RowLink names the row that ends at the index of a root.
type RowLink struct {
	End  uint64
	Hash wire.Hash
}

// Before returns the link to the row before, if the row is the one that l names.
func (l RowLink) Before(row PrintRow) (before RowLink, ok bool) {
	if len(row) != PrintRowSize || l.End < RootEvery || wire.Sum(row) != l.Hash {
		return l, false
	}
	return RowLink{l.End - RootEvery, wire.Hash(row)}, true
}

// printRow returns the row of an execution that is complete.
func (e *execution) printRow() PrintRow {
	row := append(make(PrintRow, 0, PrintRowSize), e.lastRow[:]...)
	for i := range e.effects {
		row = append(row, e.effects[i].log[:len(Print{})]...)
	}
	return row
}

// LastRow returns the link to the row that ends at the replica's root.
func (r *Replica) LastRow() RowLink { return RowLink{r.rootIndex, r.executions[0].lastRow} }

// LastRow returns the link to the row that ends at the root which an Offer offers.
func (m *Message) LastRow() RowLink {
	t, _ := parseTable(m.Table) // it has been parsed before
	return RowLink{m.Index, t.lastRow}
}

// CommittedAt returns the point of the committed log at an index, if the log still reaches back to there.
func (r *Replica) CommittedAt(index uint64) (p Point, ok bool) {
	if index > r.commit || !r.log.reaches(index) {
		return p, false
	}
	return r.log.pointAt(index), true
}

// restOn names the log at an index in a reply.
func (r *Replica) restOn(index uint64, p Reply) *Reply {
	if p.Status.Succeeded() {
		p.Later, p.Print = index-p.Index, r.log.pointAt(index).Short().Print
		p.Waiver = uint32(r.edition.Roster.Waiver())
	}
	return &p
}
