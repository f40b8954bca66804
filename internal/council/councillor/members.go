package councillor

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// An account pays for what some members make a councillor send and check. A firm has one for each
// role, and others for the members that it has lost, so that none of those can starve the rest.
type account struct {
	firm  charter.Firm
	role  charter.Role
	isOut bool
}

// Work is priced in the bytes that could be sent in the same time.
const (
	allowance      = 64 << 20 // for an account in each second; a councillor has four times that, to fetch the largest table
	rowPrice       = 16       // to look at one
	signaturePrice = 8 << 10
	amendmentPrice = 4 << 20
	maxAmendments  = 4 << 20 // about the most bytes of them in one frame
)

func (n *Node) account(of transport.Peer) account {
	m := n.newest.Charter().Member(of.Member)
	return account{m.Firm, m.Role, IsOut(m)}
}

// IsOut reports whether a member no longer counts as its firm's.
func IsOut(m *charter.Member) bool {
	return m.Standing == charter.Evicted || m.Standing == charter.Revoked
}

func (n *Node) canAfford(asker transport.Peer) bool {
	a := n.account(asker)
	return n.spent[a] < allowance || a.role == charter.Councillor && n.spent[a] < 4*allowance
}

func (n *Node) charge(asker transport.Peer, price int) { n.spent[n.account(asker)] += price }

func (n *Node) answer(to transport.Peer, f frame.Frame) {
	n.charge(to, frame.Size(f))
	n.host.Send(to, f)
}

// decisions returns some rows, and the amendments after a version.
func (n *Node) decisions(version int, rows []*row) *frame.Decisions {
	f, size := new(frame.Decisions), 0
	if c := n.newest.Charter(); version < c.Version() {
		for _, a := range c.Amendments(version) {
			if size += len(a); size <= maxAmendments {
				f.Amendments = append(f.Amendments, a)
			}
		}
	}
	for _, w := range rows {
		f.Epochs = append(f.Epochs, &w.Certified)
	}
	return f
}

// push sends new rows to the servers concerned, and the amendments after a version to all.
func (n *Node) push(version int, rows []*row) {
	c := n.newest.Charter()
	news := map[charter.ID][]*row{}
	if version < n.table.version {
		for _, id := range c.Servers() {
			if m := c.At(version).Member(id); m == nil || m.Standing != charter.Evicted {
				news[id] = nil
			}
		}
	}
	for _, w := range rows {
		for _, id := range w.concerned(c) {
			news[id] = append(news[id], w)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(news)) {
		n.send(id, n.decisions(version, news[id]))
	}
}

func (n *Node) onPoll(from transport.Peer, f *frame.Poll) {
	reply := &frame.Decisions{Height: f.Since}
	if n.canAfford(from) {
		if f.Newest != nil {
			n.charge(from, signaturePrice)
			n.deposit(from, *f.Newest)
		}
		reply = n.news(from, f)
	}
	reply.Polled, reply.Voting = true, n.isVoting()
	n.answer(from, reply)
	// A councillor that has missed the others' new keys can hear of those only from a server.
	if version := n.newest.Charter().Version(); f.Charter > version && n.canAfford(from) {
		n.answer(from, &frame.Poll{Charter: version})
	}
}

func (n *Node) news(from transport.Peer, f *frame.Poll) *frame.Decisions {
	c := n.newest.Charter()
	n.charge(from, rowPrice*len(n.table.after(f.Since)))
	isServer := c.Is(from.Member, charter.Server)
	rows, through := n.table.since(f.Since, func(w *row) bool { return !isServer || w.concerns(c, from.Member) })
	for _, s := range f.Shards[:min(len(f.Shards), BlockRows)] {
		if w := n.table.rows[s]; w != nil {
			rows = append(rows, w)
		}
	}
	slices.SortFunc(rows, byHeight)
	reply := n.decisions(f.Charter, slices.Compact(rows))
	reply.Height = through
	return reply
}

func (n *Node) onPropose(from transport.Peer, f *frame.Propose) {
	c, now, sender := n.inForce.Charter(), n.time(), n.account(from)
	var newer []*row
	for _, p := range f.Proposals {
		if !n.canAfford(from) || len(newer) == BlockRows {
			break
		}
		s := p.Next.Shard
		switch w, waiting := n.table.rows[s], n.pool.proposals[s]; {
		case w != nil && p.Next.Number <= w.Number:
			newer = append(newer, w)
		case sender.isOut || waiting != nil && waiting.Next == p.Next:
		default:
			n.charge(from, signaturePrice)
			if err := p.Check(n.inForce, n.table.present(c, s), now); err != nil {
				n.logger.Debug("a proposal is refused", "from", from.Member, "shard", s, "epoch", p.Next.Number, "error", err)
			} else {
				n.pool.add(sender.firm, p)
			}
		}
	}
	if len(newer) > 0 {
		slices.SortFunc(newer, byHeight)
		n.answer(from, n.decisions(n.newest.Charter().Version(), newer))
	}
}

func (n *Node) onAmend(from transport.Peer, f *frame.Amend) {
	isWaiting := n.pool.amendment != nil && bytes.Equal(n.pool.amendment.signed, f.Signed)
	if !isWaiting && n.canAfford(from) {
		n.charge(from, amendmentPrice)
		n.takeAmendment(from, f.Signed)
	}
}

// takeAmendment lets an amendment wait for a block, or says what has become of it. A councillor that may be behind does not judge.
func (n *Node) takeAmendment(from transport.Peer, signed []byte) {
	c := n.newest.Charter()
	if a, err := charter.ParseAmendment(signed); err == nil && a.Number >= 1 && a.Number <= c.Version() {
		n.answer(from, n.decisions(a.Number-1, nil))
		return
	}
	if n.state != running || n.table.version < c.Version() {
		return
	}
	a, err := approve(c, signed)
	if err == nil {
		err = cmp.Or(a.after.CheckHandover(), n.table.checkClosers(c, a.after, n.time()))
	}
	if err != nil {
		n.answer(from, &frame.Refusal{Of: wire.Sum(signed), Reason: err.Error()})
	} else if n.pool.amendment == nil {
		n.pool.amendment, n.pool.amender = a, from
	}
}

// onDecisions takes amendments from anyone, and compares certificates. Rows come only with a summary.
func (n *Node) onDecisions(from transport.Peer, f *frame.Decisions) {
	if len(f.Amendments) > 0 && n.canAfford(from) {
		n.charge(from, amendmentPrice)
		if err := n.learn(f.Amendments...); err != nil {
			return
		}
	}
	var last *charter.Certificate
	for _, e := range f.Epochs {
		if c := e.Decision.Certificate; c != last && n.canAfford(from) {
			n.charge(from, signaturePrice*len(c.Signatures))
			n.observe(c)
			last = c
		}
	}
}
