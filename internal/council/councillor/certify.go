package councillor

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/keys"
)

// ErrSplit is wrapped when a councillor has seen the council certify two things in one place. It never runs again.
var ErrSplit = errors.New("the council has certified two different decisions in one place, so a third of it or more is faulty: " +
	"stop the union, keep every councillor's data folder, and found a successor union")

func (n *Node) endorse(o *outcome) {
	n.pending, n.endorsement = o, n.signer.Sign(keys.ForDecisions, o.statement.Digest())
	n.announce(n.colleagues())
	for _, id := range n.colleagues() {
		if p := n.peers[id]; p != nil && p.tip.Certificate != nil {
			n.observe(p.tip.Certificate)
		}
	}
	n.countEndorsements()
}

// countEndorsements certifies the pending block if a quorum has endorsed it. Its amendment may have come ahead, with that certificate.
func (n *Node) countEndorsements() {
	if next := n.newest.Charter().At(n.table.version + 1); next != nil && n.pending != nil {
		n.observe(next.Certificate())
	}
	if n.state != running || n.pending == nil {
		return
	}
	c, certificate := n.inForce.Charter(), n.pending.statement
	var claimed []charter.Endorsement
	for _, id := range c.Councillors() {
		if id == n.signer.Member {
			claimed = append(claimed, charter.Endorsement{Councillor: id, Signature: n.endorsement})
		} else if p := n.peers[id]; p != nil && p.tip.Endorsement != nil && p.height() == n.table.height {
			claimed = append(claimed, charter.Endorsement{Councillor: id, Signature: *p.tip.Endorsement})
		}
	}
	genuine := slices.DeleteFunc(claimed, func(e charter.Endorsement) bool {
		return !n.inForce.Signed(e.Councillor, keys.ForDecisions, certificate.Digest(), e.Signature)
	})
	if len(genuine) >= c.Quorum() {
		certificate.Signatures = genuine[:c.Quorum()] // every receipt carries these
		n.settle(&certificate)
	}
}

// observe acts on a certificate from anyone: it may be that of the pending block, or conflict with one that is kept.
func (n *Node) observe(c *charter.Certificate) {
	own := n.table.certificate(c.Height)
	isPending := n.pending != nil && c.Height == n.pending.height
	if isPending {
		own = &n.pending.statement
	}
	if n.state == stopped || own == nil {
		return
	}
	isSame := c.Digest() == own.Digest()
	switch {
	case isSame && !isPending:
	case !n.isInForce(c.Version) || c.Check(n.newest) != nil:
	case isSame:
		n.settle(c)
	case isPending:
		n.stop(fmt.Errorf("the others have certified another outcome of block %d than this councillor's: check that all run the same release, and start it again", c.Height))
	default:
		n.split(&frame.Split{*own, *c})
	}
}

// sameCouncillors reports whether two versions of the charter are known, and have the same councillors.
func (n *Node) sameCouncillors(a, b int) bool {
	c := n.newest.Charter()
	return max(a, b) <= c.Version() && slices.Equal(c.At(a).Councillors(), c.At(b).Councillors())
}

// isInForce reports whether a version of the charter has the table's councillors. Nothing that others sign halts the council,
// as the keys of retired councillors need no longer be safe.
func (n *Node) isInForce(version int) bool { return n.sameCouncillors(version, n.table.version) }

// settle gives force to the pending block.
func (n *Node) settle(c *charter.Certificate) {
	o := n.pending
	decision := func(leaf int) charter.Decision { return charter.Decision{Certificate: c, Path: o.tree.Path(leaf)} }
	for i, w := range o.rows {
		w.Decision = decision(1 + i)
	}
	if o.amendment != nil {
		if err := n.learn(charter.Certify(o.amendment, decision(1+len(o.rows)))); err != nil {
			n.stop(err)
			return
		}
	}
	n.advance(o.summary, decision(0), o.rows)
}

// advance moves the table to a later certified summary, whose amendments are known, and tells whom that concerns.
func (n *Node) advance(to summary, d charter.Decision, rows []*row) {
	from, colleagues := n.table.summary, n.colleagues()
	n.pending, n.fetch = nil, nil
	n.storeTable(to, d, rows)
	if !n.sync() { // before the log may forget the term
		return
	}
	n.logger.Debug("certified", "height", to.height, "epochs", len(rows), "charter", to.version)
	n.announce(colleagues)
	n.push(from.version, rows)
	n.sweep(to.version != from.version)
	if to.term != from.term {
		n.last.Index = 0
	}
	if n.state == running {
		n.beginTerm()
	}
}

// learn adopts certified amendments, as far as they are valid.
func (n *Node) learn(amendments ...[]byte) error {
	for _, certified := range amendments {
		c, err := n.newest.Charter().Amend(certified)
		if errors.Is(err, charter.ErrConflict) && n.isInForce(charter.NumberOf(certified)-1) {
			n.halt(fmt.Sprintf("a rival of one of its amendments is %x", certified))
		}
		if err != nil {
			return err
		}
		n.storeAmendments(c, n.newest.Charter().Version())
		n.newest.Learn(c)
	}
	return nil
}

func (n *Node) onSplit(f *frame.Split) {
	for i := range f {
		if !n.isInForce(f[i].Version) || f[i].Check(n.newest) != nil {
			return
		}
	}
	if f[0].Height == f[1].Height && f[0].Digest() != f[1].Digest() {
		n.split(f)
	}
}

func (n *Node) split(f *frame.Split) {
	n.halt(fmt.Sprintf("the certificates for height %d are %x and %x", f[0].Height, f[0].Append(nil), f[1].Append(nil)))
	for _, id := range n.colleagues() {
		n.send(id, f)
	}
}

func (n *Node) halt(proof string) {
	n.disk.Set([]byte{haltRow}, []byte(proof))
	n.stop(halted(proof))
	n.sync()
}

func halted(proof string) error { return fmt.Errorf("%w (%s)", ErrSplit, proof) }
