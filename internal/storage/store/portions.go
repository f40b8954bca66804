package store

import (
	"slices"

	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// Where the draft has nothing at all, there is nothing to compare. So a fill sets such subtrees aside, once they are small, and asks for each whole:
// its nodes, and its records' versions and values. The supplier finds all those by hints, and any number of such wants may be under way.
//
// That is only a short cut. Whatever a portion has not brought is simply left out. If the draft then lacks the target's root, the fill
// compares again from the top, and sets nothing aside.

const (
	// portionItems bounds the items of a portion, and so the time for which its reply holds up the taker's other shards.
	portionItems = maxWanted
	// enoughAside is how many subtrees may wait before the comparison does.
	enoughAside = 512
)

// A Portion is some subtrees of a fill's target.
type Portion struct {
	copy  *Copy
	round *round
	roots []subtree
}

// A round is one comparison from the top.
type round struct {
	comparison
	own     *Portion // what [Copy.FillWant] asks for, or nil if that is the comparison's turn
	hasLent bool
}

func newRound(root wire.Hash, setsAside bool) *round {
	return &round{comparison: comparison{subtrees: []subtree{{ref: trie.Ref{Hash: root}}}, setsAside: setsAside}}
}

func (r *round) isOver() bool { return r.comparison.isOver() && len(r.aside) == 0 && r.own == nil }

// Portion takes one out of the fill, to be fetched beside [Copy.FillWant]. It is nil if none is ready. It may be dropped.
func (c *Copy) Portion() *Portion {
	if !c.IsFilling() || len(c.fill.aside) == 0 {
		return nil
	}
	r, n := c.fill.round, 0
	for items := uint64(0); n < len(r.aside) && items+r.aside[n].ref.Count <= portionItems; n++ {
		items += r.aside[n].ref.Count
	}
	p := &Portion{c, r, slices.Clone(r.aside[:n])}
	r.aside, r.hasLent = r.aside[n:], true
	return p
}

// chooseWant follows each reply to [Copy.FillWant].
func (c *Copy) chooseWant() {
	f := c.fill
	if f.own = nil; f.comparison.isOver() || len(f.aside) >= enoughAside {
		f.own = c.Portion()
	}
	if f.isOver() && f.hasLent && f.draft.Hash != f.target.Checkpoint.Root {
		f.round = newRound(f.target.Checkpoint.Root, false)
	}
}

// Want returns what to ask another server's [Copy.Supply] for. Call it before the copy next changes.
func (p *Portion) Want() []byte {
	w := recordsWant{at: p.copy.fill.target.Checkpoint, isWhole: true}
	for _, s := range p.roots {
		w.paths = append(w.paths, s.path)
	}
	return w.append(nil)
}

// Take takes the reply, once. An error says that its supplier should not be asked for more.
func (p *Portion) Take(reply []byte) error {
	c := p.copy
	if !c.IsFilling() || c.fill.round != p.round {
		return nil
	}
	pieces, err := readReply(reply)
	if err != nil {
		p.round.aside = append(p.round.aside, p.roots...)
		return err
	}
	return p.take(pieces)
}

func (p *Portion) take(pieces *pieces) error {
	c, m := p.copy, comparison{subtrees: p.roots}
	var changes []trie.Item
	for hasNodes := true; hasNodes && len(m.subtrees) > 0; {
		hasNodes = m.takeNodes(pieces)
		more, err := m.advance(source{c}, c.fill.draft)
		if c.stopFor(err); err != nil {
			return err
		}
		changes = append(changes, more...)
	}
	records, _ := c.takeRecords(&m, pieces)
	c.editDraft(append(changes, records...))
	return pieces.verdict(m.isOver())
}

// supplyWhole gives subtrees with their records, if they are no more than a portion.
func (c *Copy) supplyWhole(out *reply, root trie.Ref, paths []trie.Path) {
	var roots []trie.Ref
	var items uint64
	for _, path := range paths {
		n, ref, depth, _ := trie.Descend(source{c}, root, path) // the source keeps its own failure
		if n == nil || depth < path.Depth || items+n.Count > portionItems {
			break
		}
		roots, items = append(roots, ref), items+n.Count
	}
	links, addresses := make([]reference.Link, 0, items), make([]address, 0, items)
	for _, l := range c.loadSubtrees(roots, true) {
		if l.Node == nil {
			continue
		}
		c.store.row = l.Append(c.store.row[:0])
		out.add(false, c.store.row)
		for i := range l.Items {
			if link := linkIn(&l.Items[i]); link.Revision != 0 {
				links, addresses = append(links, link), append(addresses, addressOf(&l.Items[i]))
			}
		}
	}
	c.supplyRecords(out, links, addresses, make([]bool, len(links)))
}
