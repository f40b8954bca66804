package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// This file is where a server gives up writes that a recovery, a restore or a succession has not kept. They go into a salvage file first.
// The file is synced before the copy changes, so after a crash the server has the copy, the file or both.
//
// A copy that can go on sets those entries aside at once. Any other is deleted and filled again, but only when other servers
// say that they hold the shard. Until then it is frozen, since it may be the best that a `recover` could begin with.

const (
	askHoldersEvery = 2 * time.Second
	// salvageAfter is for how long two servers must have held the shard, and salvageAloneAfter for how long one.
	salvageAfter      = 4 * time.Second
	salvageAloneAfter = 15 * time.Second
	salvageRetry      = time.Minute
)

// keptIn returns the index through which the copy's ledger is taken to be part of a later era's. It errs low, as the charter does not say which restores took effect.
func (m *Member) keptIn(era int) uint64 {
	return keptBy(m.srv.Checker.Charter().At(era), m.shard, m.copy, m.provenEra)
}

func keptBy(union *charter.Charter, s charter.Shard, c *store.Copy, provenEra int) uint64 {
	own := ranking.Rank{Era: provenEra, Point: c.Head()}
	var in uint64
	for _, proof := range [...][]byte{c.Final().Proof, c.Held().Proof} {
		if served := ranking.EpochOf(proof); served.Era == own.Era {
			in = served.Epoch
		}
	}
	if slices.ContainsFunc(ranking.Rivals(union, s, own, in), func(p reference.Point) bool { return !c.Has(p) }) {
		return 0 // the shard has gone on in another branch, and the charter need not show where the two part
	}
	return ranking.Kept(union, s, own, in)
}

// hasSurvivorSince reports whether a shard has had a survivor's `recover` after an era. The charter does not have the base of that.
func hasSurvivorSince(union *charter.Charter, s charter.Shard, era int) bool {
	for r := union.NewestRecovery(s); r != nil && r.Era > era; r = union.At(r.Era - 1).NewestRecovery(s) {
		if r.Survivor != 0 {
			return true
		}
	}
	return false
}

// GivenUp reports whether, by the charter alone, a restore may have given up entries of a copy, and after which. It is given the shard's row.
func GivenUp(union *charter.Charter, s charter.Shard, c *store.Copy, saved []byte) (kept uint64, isCut bool, err error) {
	w, err := decodeRow(s, saved)
	if err != nil {
		return 0, false, err
	}
	if kept = keptBy(union, s, c, w.provenEra); kept < c.Head().Index && hasSurvivorSince(union, s, w.provenEra) {
		return 0, true, nil
	}
	return kept, kept < c.Head().Index, nil
}

// hasPartedAt reports whether a restore at an index explains why the copy does not fit. If not, any of its writes may be lost.
// That is so too if it has missed a survivor's `recover`.
func (m *Member) hasPartedAt(kept uint64) bool {
	if hasSurvivorSince(m.srv.Checker.Charter().At(m.epoch.Era), m.shard, m.provenEra) {
		return false
	}
	if m.state == Frozen {
		return kept < m.copy.Head().Index
	}
	next, ok := m.copy.FinalAfter(kept) // the ledger's head may be of the present era
	return kept < m.copy.Ran().Index || ok && eraOf(next) <= m.provenEra
}

// salvageTail is called before the copy gives up entries for the first epoch that it knows of an era.
// If that fails the server stops, with the disk as it was.
func (m *Member) salvageTail(e *epoch.Epoch) {
	if m.copy.Diverged() || m.state == Frozen && !m.begins(e) || m.copy.HeldIndex() > e.Base.Index {
		return // it gives up nothing yet
	}
	if err := m.srv.Salvage(m.shard, e.Era, min(m.keptIn(e.Era), e.Base.Index)); err != nil {
		m.srv.Fail(err)
	}
}

// salvageAndRefill empties the copy, once all that is not shown to be kept is in a file. With isWhole that is everything.
func (m *Member) salvageAndRefill(isWhole bool) {
	for m.state == Frozen && m.runNext() { // so that the file shows what each request did
	}
	kept := m.keptIn(m.epoch.Era)
	if isWhole || !m.hasPartedAt(kept) {
		kept = 0
	}
	if err := m.srv.Salvage(m.shard, m.epoch.Era, kept); err != nil {
		m.srv.Logger.Error("a frozen copy stays as it is, and the server will try again", "shard", m.shard, "why", err)
		m.holders.notBefore = m.srv.Now() + salvageRetry
		return
	}
	m.srv.Logger.Info("a frozen copy is deleted, and the shard can be fetched afresh", "shard", m.shard)
	m.leaveOpenCrew()
	m.leader.end()
	m.resolver.end()
	for _, f := range m.fetchers() {
		f.Cancel()
	}
	switch m.copy.Delete(); {
	case m.seat() < 0:
		m.state = Outside
	case m.epoch.Number == 0:
		m.state = Stopped
	default: // the entries that it has vouched for are gone, so it must not close the epoch
		m.state = Lost
	}
	m.leader, m.follower, m.opening, m.receipt, m.beforeEra = nil, nil, nil, nil, nil
	m.provenEra, m.kept, m.holders, m.filler = m.epoch.Era, closing.Kept{}, holders{}, newFiller(m)
	m.tracker.found = nil
	m.filler.begin()
	m.save()
}

// holdsShard reports whether this server has all of the shard, in an era that no `recover` is about to replace.
func (m *Member) holdsShard() bool {
	return m.isFull() && !m.filler.isUnproven() && m.filler.hasVersions && !m.standing.isHeldBack() && m.standing.restoration() == nil
}

// holders are the servers that have lately told a frozen copy's server that they hold the shard.
type holders struct {
	byFirm    map[charter.Firm]span
	notBefore time.Duration // after a failure
}

type span struct{ first, last time.Duration }

func (s span) isFresh(now time.Duration) bool { return s.last > 0 && now-s.last < 2*askHoldersEvery }

func (h *holders) hear(firm charter.Firm, now time.Duration) {
	if h.byFirm == nil {
		h.byFirm = map[charter.Firm]span{}
	}
	said := h.byFirm[firm]
	if !said.isFresh(now) {
		said.first = now
	}
	h.byFirm[firm] = span{said.first, now}
}

// count returns how many firms have said so for some time, and still do.
func (h *holders) count(atLeast, now time.Duration) (firms int) {
	for _, said := range h.byFirm {
		if now-said.last < askHoldersEvery && said.last-said.first >= atLeast {
			firms++
		}
	}
	return firms
}

// isToBeSalvaged leaves out a copy that has diverged within its own era. That shows a bug or collusion, and waits for its operator.
// One of an earlier era may contradict the receipts only because a recovery has given its entries up.
func (m *Member) isToBeSalvaged() bool {
	awaitsOperator := m.copy.Diverged() && !m.filler.isUnproven()
	return !awaitsOperator && (m.state == Frozen || m.filler.isUnproven() && m.isOfNoUse())
}

// tickSalvage empties a copy that the shard can do without.
//
// Attack: a rogue says that it holds the shard, to have the last records deleted. Defence: on one firm's word, the file takes the whole copy.
func (m *Member) tickSalvage() {
	if !m.isToBeSalvaged() {
		return
	}
	asks, now := &m.srv.salvaging, m.srv.Now()
	if !slices.Contains(asks.members, m) {
		asks.members = append(asks.members, m)
	}
	if now < max(m.holders.notBefore, asks.restsUntil) || m.isNamedFirst() {
		return
	}
	isSeconded := m.holders.count(salvageAfter, now) >= 2
	if isSeconded && !m.isSeated() || m.holders.count(salvageAloneAfter, now) > 0 { // two full members soon take its seat
		m.salvageAndRefill(!isSeconded)
		asks.restsUntil = m.srv.Now() + 3*(m.srv.Now()-now) // the server's other shards have waited meanwhile
	}
}

// salvaging is what a server's frozen copies share.
type salvaging struct {
	members           []*Member
	askAt, restsUntil time.Duration
}

// askForHolders asks every server, since nobody tells a frozen copy of later epochs.
func (s *Server) askForHolders() {
	v := &s.salvaging
	if s.Now() < v.askAt || len(v.members) == 0 {
		return
	}
	v.askAt = s.Now() + askHoldersEvery
	v.members = slices.DeleteFunc(v.members, func(m *Member) bool { return !m.isToBeSalvaged() })
	for some := range slices.Chunk(v.members, frame.MaxAsked) {
		ask := new(frame.StatusAsk) // with no clock, by which a census tells that the answer is not for it
		for _, m := range some {
			ask.Shards = append(ask.Shards, m.shard)
		}
		for _, id := range s.Checker.Charter().Servers() {
			if id != s.Self.Server && s.heeds(id) {
				s.Send(transport.Peer{Member: id}, ask)
			}
		}
	}
}

func (s *Server) hearHolder(from charter.ID, f *frame.Status) {
	for _, m := range s.salvaging.members {
		if era, holds := f.Holds[m.shard]; holds && era >= m.epoch.Era && s.heeds(from) {
			m.holders.hear(s.Checker.Charter().Member(from).Firm, s.Now())
		}
	}
}
