package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/fetch"
	"quayside.example/ledgerwatch/wire"
)

// Members report only what the last `recover` has kept (eras.go). After the next one, its survivor may be alone in remembering that,
// and one word must not have a copy replaced. So servers keep the two signed reports, and hand them on.

// A testimony is the word of two members of an epoch on what its era has kept.
//
//	testimony = certified epoch, twice (report authenticator)
type testimony struct {
	epoch   epoch.Certified
	reports [2]frame.SignedReport
}

// mostTestimonies is for how many of a shard's eras a server keeps one.
const mostTestimonies = 8

func (t *testimony) append(b []byte) []byte {
	b = t.epoch.Append(b)
	for _, p := range t.reports {
		b = p.By.Append(p.Append(b), nil)
	}
	return b
}

func (t *testimony) read(r *wire.Reader) {
	t.epoch.Read(r)
	for i := range t.reports {
		p := &t.reports[i]
		p.Report = new(closing.Report)
		p.Read(r)
		p.By.Read(r, nil)
	}
}

// kept returns the lower of its words.
func (t *testimony) kept() closing.Kept {
	return closing.Kept{Era: t.reports[0].Kept.Era, Index: min(t.reports[0].Kept.Index, t.reports[1].Kept.Index)}
}

func (t *testimony) isGenuine(c *charter.Checker, s charter.Shard) bool {
	for _, p := range t.reports {
		isOfMember := p.Shard == s && p.Epoch == t.epoch.Number && t.epoch.Seats.Has(p.By.Seal.Server)
		if !isOfMember || p.Kept.Era != t.kept().Era || p.By.Check(c, p.Append(nil)) != nil {
			return false
		}
	}
	return t.reports[0].By.Seal.Server != t.reports[1].By.Seal.Server && t.epoch.Shard == s && t.epoch.Check(c) == nil
}

// A hearing gathers the testimonies that the members of one epoch have.
type hearing struct {
	asks  int
	dueAt time.Duration
}

// testimonies returns those that are stored, the newest era first.
func (m *Member) testimonies() []testimony {
	return wire.ReadList(wire.NewReader(m.srv.Note(m.shard, []byte{noteKept})), mostTestimonies, (*testimony).read)
}

// keepTestimony stores one that is genuine, if it says more than is known of its era.
func (m *Member) keepTestimony(t testimony) {
	list := m.testimonies()
	i, isKnown := slices.BinarySearchFunc(list, t.epoch.Era, func(own testimony, era int) int { return era - own.epoch.Era })
	if isKnown && list[i].kept().Index >= t.kept().Index || !t.isGenuine(m.srv.Checker, m.shard) {
		return
	}
	if isKnown {
		list[i] = t
	} else {
		list = slices.Insert(list, i, t)
	}
	m.srv.KeepNote(m.shard, []byte{noteKept}, wire.AppendList(nil, list[:min(len(list), mostTestimonies)], (*testimony).append))
}

// noteTestimony pairs a member's report, which has news of what was kept, with another's.
func (m *Member) noteTestimony(r frame.SignedReport) {
	for _, p := range m.standing.places {
		if p.report.Report != nil && p.report.Kept.Index > 0 && p.id != r.By.Seal.Server && m.epoch.Seats.Has(p.id) {
			m.keepTestimony(testimony{*m.epoch, [2]frame.SignedReport{r, p.report}})
		}
	}
}

// askForTestimonies has a member ask each of the others once in an epoch. A server whose copy is unproven keeps asking.
func (f *filler) askForTestimonies(now time.Duration) {
	m, h := f.m, &f.hearing
	hasEarlierRecovery := m.kept.Era > m.srv.Checker.Charter().Founding().Version()
	isWanted := f.isUnproven() || hasEarlierRecovery && m.state == Open && h.asks < charter.Seats
	if !isWanted || m.state == Frozen || now < h.dueAt || f.receipts.IsBusy() {
		return
	}
	from := m.epoch.Seats[h.asks%charter.Seats].Server
	if h.asks++; h.asks%charter.Seats == 0 {
		h.dueAt = now + repeatLast
	}
	if from == m.srv.Self.Server {
		return
	}
	f.receipts.Testimonies(fetch.Source{Server: from, Urgent: true, Wait: m.srv.Peers.Timeout()}, func(encoded []byte) {
		r := wire.NewReader(encoded)
		if list := wire.ReadList(r, mostTestimonies, (*testimony).read); r.Done() == nil {
			for _, t := range list {
				m.keepTestimony(t)
			}
		}
	})
}

// allKept returns what the present ledger is known to hold of each earlier era's.
func (m *Member) allKept() []closing.Kept {
	all := []closing.Kept{m.kept}
	for _, t := range m.testimonies() {
		if later := all[len(all)-1]; t.epoch.Era == m.epoch.Era && t.kept().Index > later.Index { // two members may be lost by now
			all[0] = t.kept()
		} else if t.epoch.Era == later.Era {
			all = append(all, closing.Kept{Era: t.kept().Era, Index: min(t.kept().Index, later.Index)})
		}
	}
	return all
}
