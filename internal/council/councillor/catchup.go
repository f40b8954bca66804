package councillor

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A peer is what another councillor claims. Nothing of it has been checked.
type peer struct {
	tip        *frame.Tip
	heardUntil time.Duration
	first      uint64 // its height when this process first heard it
	ticked     uint64 // and at the last tick
}

func (p *peer) height() uint64 {
	if p.tip.Certificate == nil {
		return 0
	}
	return p.tip.Certificate.Height
}

// colleagues returns the other firms' councillors: those of the table's charter, and those of the newest.
func (n *Node) colleagues() []charter.ID {
	c := n.newest.Charter()
	all := slices.Concat(n.inForce.Charter().Councillors(), c.Councillors())
	slices.Sort(all)
	return slices.DeleteFunc(slices.Compact(all), func(id charter.ID) bool { return c.Member(id).Firm == c.Member(n.signer.Member).Firm })
}

func (n *Node) tip(asks bool) *frame.Tip {
	f := &frame.Tip{Asks: asks, Abstains: n.log.Abstains(), Term: n.table.term, Certificate: n.table.decision.Certificate}
	if n.pending != nil {
		f.Endorsement = new(n.endorsement)
	}
	return f
}

func (n *Node) announce(to []charter.ID) {
	f := n.tip(n.state == starting)
	for _, id := range to {
		n.send(id, f)
	}
}

func (n *Node) onTip(from transport.Peer, f *frame.Tip) {
	p := n.peers[from.Member]
	if p == nil {
		p = &peer{tip: f}
		p.first, n.peers[from.Member] = p.height(), p
	}
	p.tip, p.heardUntil = f, n.host.Now()+unheardAfter
	if f.Abstains {
		n.abstainerUntil = p.heardUntil
	}
	if f.Asks {
		n.host.Send(from, n.tip(false))
	}
	version := 0
	if f.Certificate != nil {
		version = f.Certificate.Version
		n.observe(f.Certificate)
	}
	n.tellIfRetired(from, version)
	n.countEndorsements()
	n.catchUp()
}

// tellIfRetired gives a councillor the amendments after a version, if they have retired it. Nobody else speaks to one that
// was cut off meanwhile, and the new councillors may need it to hand over the time.
func (n *Node) tellIfRetired(from transport.Peer, version int) {
	c := n.newest.Charter()
	if version < c.Version() && !slices.Contains(c.Councillors(), from.Member) && n.canAfford(from) {
		n.answer(from, n.decisions(version, nil))
	}
}

// hasQuorum reports whether something holds for enough of the other councillors in force to make a quorum.
func (n *Node) hasQuorum(holds func(*peer) bool) bool {
	c, count := n.inForce.Charter(), 0
	for _, id := range c.Councillors() {
		if p := n.peers[id]; id == n.signer.Member || p != nil && holds(p) {
			count++
		}
	}
	return count >= c.Quorum()
}

// isVoting reports whether the councillor has caught up, may vote, and hears enough others to decide.
func (n *Node) isVoting() bool {
	now := n.host.Now()
	return n.state == running && n.isSeated() && !n.log.Abstains() && n.hasQuorum(func(p *peer) bool {
		return now < p.heardUntil && p.ticked <= n.table.height+1 && !p.tip.Abstains
	})
}

// catchUp begins to vote once the table is as new as those of a quorum were after this process started.
// It fetches the table at once if the log cannot bring what is missing.
func (n *Node) catchUp() {
	if n.state == starting && n.hasQuorum(func(p *peer) bool { return p.first <= n.table.height }) {
		n.state = running
		n.logger.Info("the councillor has caught up", "height", n.table.height, "charter", n.table.version)
		n.beginTerm()
	}
	n.fetchIf(func(p *peer) bool { return n.state == starting || p.tip.Term > n.table.term })
}

// watchLag fetches the table if the log has not brought, within a tick, what another councillor has.
func (n *Node) watchLag(now time.Duration) {
	if n.fetch != nil && now >= n.fetch.until {
		n.fetch = nil
	}
	n.fetchIf(func(p *peer) bool { return p.ticked > n.table.height })
	for _, p := range n.peers {
		p.ticked = p.height()
	}
}

// A fetch gathers from one councillor the rows that the table lacks.
type fetch struct {
	through uint64
	rows    map[charter.Shard]*row
	pages   int
	until   time.Duration
}

// fetchIf asks one of the councillors that are ahead. They take turns, so a rogue cannot keep the others from being asked.
func (n *Node) fetchIf(isDue func(*peer) bool) {
	if n.state == stopped || n.fetch != nil {
		return
	}
	all := slices.Sorted(maps.Keys(n.peers))
	turn, _ := slices.BinarySearch(all, n.source+1)
	for _, id := range slices.Concat(all[turn:], all[:turn]) {
		if p := n.peers[id]; n.host.Now() < p.heardUntil && p.height() > n.table.height && isDue(p) {
			n.source, n.fetch = id, &fetch{through: n.table.height, rows: map[charter.Shard]*row{}}
			n.askForPage()
			return
		}
	}
}

func (n *Node) askForPage() {
	n.fetch.until = n.host.Now() + pageWait
	n.send(n.source, &frame.TableAsk{Charter: n.newest.Charter().Version(), Since: n.fetch.through})
}

func (n *Node) onTableAsk(from transport.Peer, f *frame.TableAsk) {
	if f.Since >= n.table.height || !n.canAfford(from) {
		return
	}
	rows, through := n.table.since(f.Since, func(*row) bool { return true })
	page := &frame.TablePage{Since: f.Since, Rows: *n.decisions(f.Charter, rows), Summary: n.table.summary.append(nil), Decision: n.table.decision}
	page.Rows.Height = through
	for _, w := range rows {
		page.Former = append(page.Former, w.former)
	}
	n.answer(from, page)
}

// onTablePage leaves a fetch that has gone wrong to time out, which paces the work that a rogue can cause.
func (n *Node) onTablePage(from transport.Peer, f *frame.TablePage) {
	if n.fetch == nil || n.fetch.rows == nil || from.Member != n.source || f.Since != n.fetch.through {
		return
	}
	if err := n.takePage(f); err != nil {
		n.logger.Warn("another councillor's table cannot be used", "from", n.newest.Charter().Member(from.Member).Name, "error", err)
		n.fetch.rows = nil
	}
	n.catchUp()
}

func (n *Node) takePage(f *frame.TablePage) error {
	if err := n.learn(f.Rows.Amendments...); err != nil {
		return err
	}
	var s summary
	r := wire.NewReader(f.Summary)
	s.read(r)
	if err := cmp.Or(r.Done(), f.Decision.Check(n.newest, s.leaf())); err != nil {
		return err
	}
	if s.version < n.newest.Charter().Version() { // it may be waiting for the certificate that one of these carries
		n.send(n.source, n.decisions(s.version, nil))
	}
	if s.height <= n.table.height || s.version > n.newest.Charter().Version() || !n.isOfNewestCouncil(f.Decision.Certificate) {
		return errors.New("it is out of date, or lacks an amendment")
	}
	for i, e := range f.Rows.Epochs {
		if err := e.Check(n.newest); err != nil {
			return err
		}
		c := e.Decision.Certificate
		if c.Height > s.seated && !n.sameCouncillors(c.Version, s.version) {
			return errors.New("a row is certified by councillors that had retired")
		}
		n.fetch.rows[e.Shard] = &row{Certified: *e, former: f.Former[i], height: c.Height}
	}
	n.fetch.through = f.Rows.Height
	// Rows may change while they are fetched, but not for ever faster than they come.
	// Only a full page has another after it, or a rogue could restart the wait with empty ones.
	isFull := len(f.Rows.Epochs) >= BlockRows
	if n.fetch.pages++; n.fetch.through < s.height && isFull && n.fetch.pages < 4+2*len(n.table.rows)/BlockRows {
		n.askForPage()
		return nil
	}
	rows := slices.SortedFunc(maps.Values(n.fetch.rows), byHeight)
	if n.table.hashWith(rows) != s.table {
		return errors.New("its rows are not those that the council has certified")
	}
	n.advance(s, f.Decision, rows)
	return nil
}

// isOfNewestCouncil reports whether a genuine certificate is by the newest councillors that are known, or is the one that seated them.
//
// Attack: the keys of retired councillors leak, and certify a table of the thief's choice. Defence: nothing else of theirs is believed.
func (n *Node) isOfNewestCouncil(c *charter.Certificate) bool {
	newest := n.newest.Charter()
	if n.sameCouncillors(c.Version, newest.Version()) {
		return true
	}
	return n.sameCouncillors(c.Version+1, newest.Version()) && newest.At(c.Version+1).Certificate().Digest() == c.Digest()
}
