package export

import (
	"bytes"
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A shard's trie is ordered by the hashes of keys, so a proof from it that a prefix is complete would have to name every
// other key. A member therefore signs a claim: on the ledger of this receipt, at its revision, these are all the keys of
// this range, each with its newest version. A claim counts when two members of the receipt's epoch have signed it, since
// at most one of them is faulty. In the shapes of package wire:
//
//	scope = reader charter prefix
//	query = receipt scope since values from
//	page  = to, list of (version value)
//	claim = page (server signature[64]) (server signature[64])
//
// A member signs, for the purpose "claim", the SHA-256 of
//
//	shard epoch point revision scope since values from page
//
// where the first four are those of the receipt. A key, a bound and a value are strings.

// Bounds on a page.
const (
	MaxRows = 2048
	// MaxClaim bounds the encoding of a claim.
	MaxClaim = 16 << 20
	// MaxQuery bounds that of a query.
	MaxQuery = 64 << 10

	maxBound = reference.MaxKey + 1
)

// A Query asks for the keys of one shard, in order, as they were at a receipt.
type Query struct {
	At *evidence.Receipt // of any request; the query's revision is the clock in its result
	Scope
	Since  uint64 // leaves out the keys whose newest version is at or below this revision
	Values bool
	From   []byte // the lowest key
}

// Append appends the query's encoding.
func (q *Query) Append(b []byte) []byte { return q.appendRange(q.At.Append(b)) }

func (q *Query) appendRange(b []byte) []byte {
	return wire.AppendBytes(wire.AppendBool(wire.AppendUint(q.append(b), q.Since), q.Values), q.From)
}

// Read decodes the query.
func (q *Query) Read(r *wire.Reader) {
	q.At = new(evidence.Receipt)
	q.At.Read(r)
	q.read(r)
	q.Since, q.Values, q.From = r.Uint(), r.Bool(), r.Bytes(maxBound)
}

// A Moment is a state of one shard. Revisions of different eras are not on one ledger.
type Moment struct {
	Era      int
	Revision uint64
}

// Open checks the query's receipt, and returns its moment.
func (q *Query) Open(c *charter.Checker) (Moment, error) {
	if q.Charter > c.Charter().Version() {
		return Moment{}, fmt.Errorf("version %d of the access rules: %w", q.Charter, charter.ErrEarly)
	}
	result, err := q.At.Open(c)
	if err != nil {
		return Moment{}, err
	}
	return Moment{result.Era, uint64(result.Clock)}, nil
}

// Digest returns what a member signs to claim that a page answers the query, which is at that moment.
func (q *Query) Digest(at Moment, p *Page) wire.Hash {
	v := q.At.Vouches.Agreed()
	b := v.Point.Append(wire.AppendUint(wire.AppendUint(nil, v.Shard), v.Epoch))
	return wire.Sum(p.Append(q.appendRange(wire.AppendUint(b, at.Revision))))
}

// A Row is a key's newest version, which may be a delete.
type Row struct {
	*reference.Version
	Value reference.Value // of a put, if the query asks for values
}

// A Page is all that a query asks for below a key.
type Page struct {
	To   []byte // the From of the next page; empty if this is the last
	Rows []Row
}

// IsLast reports whether the page reaches the end of the scope.
func (p *Page) IsLast() bool { return len(p.To) == 0 }

// Append appends the page's encoding.
func (p *Page) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendBytes(b, p.To), p.Rows, func(row *Row, b []byte) []byte {
		return wire.AppendBytes(row.Append(b), row.Value)
	})
}

// Read decodes the page.
func (p *Page) Read(r *wire.Reader) {
	p.To = r.Bytes(maxBound)
	p.Rows = wire.ReadList(r, MaxRows, func(row *Row, r *wire.Reader) {
		row.Version = new(reference.Version)
		row.Read(r)
		row.Value = r.Bytes(reference.SaltSize + reference.MaxValue)
	})
}

// A Claim is a page that two members have signed.
type Claim struct {
	Page
	Servers    [2]charter.ID
	Signatures [2]keys.Signature
}

// Append appends the claim's encoding.
func (m *Claim) Append(b []byte) []byte {
	b = m.Page.Append(b)
	for i, server := range m.Servers {
		b = append(wire.AppendUint(b, server), m.Signatures[i][:]...)
	}
	return b
}

// Read decodes the claim.
func (m *Claim) Read(r *wire.Reader) {
	m.Page.Read(r)
	for i := range m.Servers {
		m.Servers[i] = charter.ID(r.Uint32())
		r.Fill(m.Signatures[i][:])
	}
}

// Check returns an error unless the claim counts, as the answer to a query that [Query.Open] has found to be at that moment.
func (m *Claim) Check(c *charter.Checker, q *Query, at Moment) error {
	digest := q.Digest(at, &m.Page)
	for i, server := range m.Servers {
		if server == m.Servers[1-i] || !q.At.Epoch.Seats.Has(server) || !c.Signed(server, keys.ForClaim, digest, m.Signatures[i]) {
			return errors.New("a page is not the one that two members of the shard have signed for that place")
		}
	}
	if !m.IsLast() && bytes.Compare(m.To, q.From) <= 0 {
		return errors.New("a page ends before it begins")
	}
	var before []byte
	for _, row := range m.Rows {
		key := row.Write.Key
		isInOrder := bytes.Compare(before, key) < 0 && bytes.Compare(q.From, key) <= 0 && (m.IsLast() || bytes.Compare(key, m.To) < 0)
		isAskedFor := q.Has(c.Charter(), key) && c.Charter().ShardOf(key) == q.At.Epoch.Shard && q.Since < row.Revision && row.Revision <= at.Revision
		if !isInOrder || !isAskedFor || q.Values && !row.Write.Carries(row.Value) {
			return fmt.Errorf("the version at revision %d is out of place, or has another value than was put", row.Revision)
		}
		before = key
	}
	return nil
}
