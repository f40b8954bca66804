package evidence

import (
	"errors"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Page is two members' claims about one query, with the rows on which they agree. Each member chooses where its claim ends, and the
// page ends with the shorter.
//
//	page = certified epoch, twice (vouches extract authenticator), list of (version value 0)
type Page struct {
	Epoch  *epoch.Certified
	Claims [2]BackedClaim
	Rows   []reference.Row
}

// A BackedClaim has the receipt of the ledger that it names.
//
// Attack: two members agree on a false claim about a ledger that they have made up, so nobody can refute it.
// Defence: it counts only with that ledger's receipt, so the third member has the ledger too.
type BackedClaim struct {
	Claim
	Receipt *epoch.Vouches
}

// NewBackedClaim returns the unsigned claim of an extract, on the ledger of a receipt.
func NewBackedClaim(receipt *epoch.Vouches, q *reference.Query, x Extract) BackedClaim {
	v := receipt.Agreed()
	return BackedClaim{Claim{Shard: v.Shard, Epoch: v.Epoch, Point: v.Point, Checkpoint: v.Checkpoint, Query: q, Extract: x}, receipt}
}

// IsBacked reports whether the receipt is a synced one of the claim's ledger.
func (m *BackedClaim) IsBacked() bool {
	v := m.Receipt.Agreed()
	return m.Receipt.Synced() && v.Shard == m.Shard && v.Epoch == m.Epoch && v.Point == m.Point && v.Checkpoint == m.Checkpoint
}

func (m *BackedClaim) appendToPage(b []byte) []byte {
	return m.By.Append(m.Extract.Append(m.Receipt.Append(b, nil)), nil)
}

func (m *BackedClaim) readFromPage(r *wire.Reader, q *reference.Query) {
	m.Receipt = new(epoch.Vouches)
	m.Receipt.Read(r, nil)
	m.Extract.Read(r)
	*m = NewBackedClaim(m.Receipt, q, m.Extract)
	m.By.Read(r, nil)
}

// End returns the start of the next page, which is [reference.EndOfKeys] if this is the last.
func (p *Page) End() string { return min(p.Claims[0].End, p.Claims[1].End) }

// Append appends the page's encoding.
func (p *Page) Append(b []byte) []byte {
	b = p.Epoch.Append(b)
	for i := range p.Claims {
		b = p.Claims[i].appendToPage(b)
	}
	return wire.AppendList(b, p.Rows, (*reference.Row).Append)
}

// Read decodes a page that answers a query.
func (p *Page) Read(r *wire.Reader, q *reference.Query) {
	p.Epoch = new(epoch.Certified)
	p.Epoch.Read(r)
	for i := range p.Claims {
		p.Claims[i].readFromPage(r, q)
	}
	p.Rows = wire.ReadList(r, MaxLines, (*reference.Row).Read)
}

// Check returns an error unless the page counts, as one of that shard from that position on, with rows in that detail.
func (p *Page) Check(c *charter.Checker, shard charter.Shard, start string, d reference.Detail) error {
	if p.Epoch.Shard != shard || p.Claims[0].Start != start || p.Claims[1].Start != start || p.End() <= start {
		return errors.New("a page is missing or out of place")
	}
	for i := range p.Claims {
		m, server := &p.Claims[i], p.Claims[i].By.Seal.Server
		if server == p.Claims[1-i].By.Seal.Server || !p.Epoch.Seats.Has(server) {
			return errors.New("a page is not signed by two members of the shard")
		}
		if err := errors.Join((&epoch.Final{Epoch: p.Epoch, Vouches: *m.Receipt}).Check(c), m.Check(c)); err != nil {
			return err
		}
	}
	lines, disputed := p.Claims[0].Compare(&p.Claims[1].Claim)
	if disputed != nil {
		return errors.New("the two members that have signed a page disagree")
	}
	for _, l := range lines {
		if c.Charter().ShardOf(l.Key) != shard {
			return errors.New("a page has a key of another shard")
		}
	}
	return CheckRows(lines, p.Rows, d)
}
