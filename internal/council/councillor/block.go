package councillor

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// All councillors must agree on these.
const (
	// BlockRows is the most epochs that one block decides.
	BlockRows = 4096
	// TermLength is the index in a log from which any block ends the term.
	TermLength = 32
)

// A block is what a councillor proposes.
type block struct {
	after     *charter.Certificate // of the block before, or nil in the first
	amendment []byte
	proposals []*closing.Proposal
}

// encode leaves out the proposals for which a value has no room, and any after those that fill enough bytes.
func (b *block) encode(enough int) []byte {
	head := wire.AppendBool(nil, b.after != nil)
	if b.after != nil {
		head = b.after.Append(head)
	}
	head = wire.AppendBytes(head, b.amendment)
	room := MaxValue - len(wire.AppendCount(head, BlockRows))
	var seals chain.Table
	var list []byte
	count := 0
	for _, p := range b.proposals {
		longer := p.Append(list, &seals)
		if len(longer) > room || len(list) >= enough {
			break
		}
		list, count = longer, count+1
	}
	return append(wire.AppendCount(head, count), list...)
}

func decodeBlock(value []byte) (*block, error) {
	b, r := new(block), wire.NewReader(value)
	if r.Bool() {
		b.after = new(charter.Certificate)
		b.after.Read(r)
	}
	b.amendment = r.Bytes(charter.MaxAmendment)
	var seals chain.Table
	b.proposals = wire.ReadList(r, BlockRows, func(p **closing.Proposal, r *wire.Reader) {
		*p = new(closing.Proposal)
		(*p).Read(r, &seals)
	})
	return b, r.Done()
}

// An outcome is what a block has decided. It has no force until it is certified.
type outcome struct {
	summary
	rows      []*row
	amendment []byte
	tree      merkle.Tree         // over the summary, the rows and the amendment
	statement charter.Certificate // with no signatures
}

// apply returns the outcome of the block after the table's, or nil if that changes nothing. It passes over whatever
// is not valid. The checker has the table's version of the charter, so every councillor gets the same outcome.
func (t *table) apply(checker *charter.Checker, b *block, index uint64, now time.Time) *outcome {
	c := checker.Charter()
	if now.IsZero() { // then no `recover` can be shown to be in force
		now = time.Date(9999, time.December, 31, 0, 0, 0, 0, time.UTC)
	}
	o := &outcome{summary: t.summary}
	o.height, o.index = t.height+1, index
	next := &table{rows: slices.Clone(t.rows)}
	decide := func(e *epoch.Epoch, former [charter.Seats]charter.ID) {
		next.rows[e.Shard] = &row{Certified: epoch.Certified{Epoch: *e}, former: former, height: o.height}
		o.rows = append(o.rows, next.rows[e.Shard])
	}

	for _, p := range b.proposals {
		s := p.Next.Shard
		if int(s) >= len(t.rows) || next.rows[s] != t.rows[s] {
			continue
		}
		if present := t.present(c, s); p.Check(checker, present, now) == nil {
			decide(&p.Next, present.Seats.Servers())
		}
	}
	// A member takes an epoch only from the newest councillors that it knows, so those certify the old rows again.
	for _, w := range next.rows {
		if w != nil && w.height <= t.seated && len(o.rows) < BlockRows {
			decide(&w.Epoch, w.former)
		}
	}
	leaves := make([]wire.Hash, 1, len(o.rows)+2)
	for _, w := range o.rows {
		leaves = append(leaves, w.Leaf())
	}
	if a, err := approve(c, b.amendment); err == nil && next.mayAdopt(c, a.after, now) {
		o.amendment, o.version, leaves = a.signed, a.after.Version(), append(leaves, a.leaf)
		if !slices.Equal(c.Councillors(), a.after.Councillors()) {
			o.seated = o.height
		}
	}

	if o.seated == o.height || index >= TermLength {
		o.term, o.index = t.term+1, 0
	} else if len(leaves) == 1 {
		return nil
	}
	o.table = t.hashWith(o.rows)
	leaves[0] = o.leaf()
	o.tree = merkle.NewTree(leaves)
	o.statement = charter.Certificate{Version: t.version, Height: o.height, Root: o.tree.Root()}
	return o
}

// mayAdopt holds an amendment in a block against the pool's checks, which a rogue proposer skips. Before rules 6 older programs make only the first.
func (t *table) mayAdopt(before, after *charter.Charter, now time.Time) bool {
	return t.checkClosers(before, after, now) == nil && (before.Rules() < charter.SixthRules || after.CheckHandover() == nil)
}

// An approved amendment is the next one, and has the firms' signatures.
type approved struct {
	signed []byte
	leaf   wire.Hash
	after  *charter.Charter // a preview, with no authority
}

func approve(c *charter.Charter, signed []byte) (*approved, error) {
	leaf, err := c.Approved(signed)
	if err != nil {
		return nil, err
	}
	a, err := charter.ParseAmendment(signed)
	if err != nil {
		return nil, err
	}
	after, err := c.Preview(a)
	return &approved{signed, leaf, after}, err
}

// checkClosers returns an error if an amendment's evictions leave an epoch that nobody can close.
func (t *table) checkClosers(before, after *charter.Charter, now time.Time) error {
	isEvicted := func(c *charter.Charter, id charter.ID) bool { return c.Member(id).Standing == charter.Evicted }
	for s := range charter.Shard(len(t.rows)) {
		e := t.present(before, s)
		var closers, lost []charter.ID
		for _, id := range e.Seats.Servers() {
			if !isEvicted(after, id) {
				closers = append(closers, id)
			} else if !isEvicted(before, id) {
				lost = append(lost, id)
			}
		}
		if len(lost) == 0 || len(closers) >= 2 {
			continue
		}
		if r := closing.Recovery(after, e, now); r == nil || r.Survivor != 0 && !slices.Contains(closers, r.Survivor) {
			return fmt.Errorf("to evict %s would leave epoch %d of shard %d with fewer than two members that can close it: "+
				"evict or drain one server at a time, and wait until it has lost its seats; if two are gone for good, add a `recover` of that epoch",
				after.Member(lost[0]).Name, e.Number, s)
		}
	}
	return nil
}
