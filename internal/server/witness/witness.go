// Package witness is a server's part in holding the others to account.
//
// A member already compares each vouch of the entries under way with its own. This package compares all the rest, and turns
// any contradiction into a proof, for which it needs nothing from the accused:
//
//   - It remembers the newest statements of each member of a shard's last epochs, and swaps them with the others (record.go).
//   - It holds every other vouch against those, and against the server's own ledger and log (examine.go).
//     One that it can neither confirm nor disprove draws a challenge (lines.go).
//   - It checks the answers to direct reads that clients hand in (answers.go) or doubt (doubts.go), and the claims that they dispute (claims.go).
//   - It keeps a follower's side of each epoch's end until the other has compared it (kept.go).
//   - It proves the false state root from which its own copy has diverged (diverged.go).
//   - It sees that each peer's recent seals lie on one chain (seals.go).
//   - It answers the challenges to its own server (defend.go).
//   - It supplies auditors (supply.go), and makes spot checks of shards in which it has no seat (spot.go).
//
// Nothing here convicts. What it builds goes to the server's docket, which has package evidence judge it.
// All of it runs on the server's one goroutine, at a pace (work.go).
package witness

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/docket"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// Config is a Witness's surroundings.
type Config struct {
	docket.Host
	Checker *charter.Checker
	Signer  charter.Signer
	Self    chain.Process
	Store   *store.Store
	Docket  *docket.Docket
	// Logged returns the vouches for an entry that the server has heard or said in a batch.
	Logged func(batch uint64, s charter.Shard, entry reference.Point) []*epoch.SignedVouch
	// HasCompared reports whether a vouch is known to have been given to [Witness.Heard] with its entry, and to be right.
	HasCompared func(*epoch.SignedVouch) bool
	// DeletedIn returns the epoch, with no seat for the server, in which it has last deleted its copy of a shard, or nil.
	DeletedIn func(charter.Shard) *epoch.Certified
	// IsHeirOf reports whether the disk has all that an incarnation of this server has synced.
	IsHeirOf func(chain.Incarnation) bool
	Sent     func() transport.Tally
	Rows     Rows
}

// A Witness belongs to one process of a server.
type Witness struct {
	cfg      Config
	epochs   []*epoch.Certified // the newest of each shard, or nil
	shards   [][]*sitting       // the last epochs of each in which this server has sat, oldest first
	chains   map[charter.ID]*recentSeals
	work     work
	lookUps  work                 // for doubts alone
	lines    map[charter.ID]*line // by the accused
	swap     swap
	spots    spots
	swapAt   time.Duration
	branches []*branch
	inquests map[charter.Shard]*inquest
}

// New returns a Witness that has seen nothing.
func New(cfg Config) *Witness {
	shards := cfg.Checker.Charter().Shards()
	firmOf := func(id charter.ID) charter.Firm { return cfg.Checker.Charter().Member(id).Firm }
	w := &Witness{
		cfg: cfg, epochs: make([]*epoch.Certified, shards), shards: make([][]*sitting, shards),
		chains: map[charter.ID]*recentSeals{}, swap: swap{}, inquests: map[charter.Shard]*inquest{},
		work:    work{host: cfg.Host, firmOf: firmOf, share: loop.TimeShare{Parts: workShare, Burst: workBurst}},
		lookUps: work{host: cfg.Host, firmOf: firmOf, share: loop.TimeShare{Parts: lookUpShare, Burst: workBurst}},
		lines:   map[charter.ID]*line{},
	}
	w.loadBranches()
	return w
}

// ignores reports whether nothing is to be gained by checking a server.
func (w *Witness) ignores(server charter.ID) bool {
	return server == w.cfg.Self.Server || w.cfg.Docket.IsExposed(server)
}

// Heard takes a genuine statement that its maker has sent. isKept says that the member has kept the entry that came with it.
func (w *Witness) Heard(said epoch.Statement, by chain.Authenticator, e *reference.Entry, isKept bool) {
	if v, ok := said.(*epoch.Vouch); ok {
		if r := w.recordOf(said, by); r != nil && (isKept || w.leaderCompares(r, v)) {
			r.note(&epoch.SignedVouch{Vouch: *v, By: by})
			w.checkRecord(r)
			return
		}
	}
	w.sight(by.Seal.Server, frame.Sighting{Said: said, By: by}, e, nil)
}

// leaderCompares reports whether this server leads the epoch, and still waits for that vouch.
func (w *Witness) leaderCompares(r *record, v *epoch.Vouch) bool {
	e := r.sitting.epoch
	isNext := v.Point.Index == max(r.highest.Point.Index, e.Base.Index)+1
	return isNext && e == w.epochs[v.Shard] && e.Seats[0] == w.cfg.Self && v.Point.Index <= w.cfg.Store.Copy(v.Shard).Head().Index
}

// Contradicted takes a peer's vouch that cannot be right if this server's own ledger and results are.
func (w *Witness) Contradicted(v *epoch.SignedVouch) {
	w.queue(lane{member: v.By.Seal.Server, cause: contradiction}, &inquiry{vouch: *v, mayChallenge: true})
}

// Sighted takes genuine statements and seals of third servers.
func (w *Witness) Sighted(from transport.Peer, f *frame.Sightings) {
	for _, s := range f.Statements {
		w.Sealed(s.By.Head(s.Said.Append(nil)))
		var judged func()
		if f.AreKept {
			judged = func() { w.cfg.Send(from, &frame.Judged{IDs: []wire.Hash{s.ID()}}) }
		}
		w.sight(from.Member, s, nil, judged)
	}
	for _, h := range f.Heads {
		w.Sealed(h)
	}
}

// Stray takes a genuine vouch from a reply that was no receipt.
func (w *Witness) Stray(from charter.ID, v *epoch.SignedVouch) {
	w.sight(from, frame.Sighting{Said: &v.Vouch, By: v.By}, nil, nil)
}

func (w *Witness) sight(from charter.ID, s frame.Sighting, e *reference.Entry, judged func()) {
	by := s.By
	switch said := s.Said.(type) {
	case *epoch.Vouch:
		// A server that passes a vouch on has its ledger, or will challenge it itself.
		isSwapped := from != by.Seal.Server && w.cfg.Checker.Charter().Is(from, charter.Server)
		q := &inquiry{vouch: epoch.SignedVouch{Vouch: *said, By: by}, read: s.Read, bringer: from, mayChallenge: !isSwapped && e == nil, judged: judged}
		if isSwapped && w.cfg.HasCompared(&q.vouch) {
			return
		}
		if e != nil {
			q.step = &step{e.Before(), e.Digest()}
		}
		w.queue(lane{member: from, cause: sighting, signer: by.Seal.Server, isKept: judged != nil}, q)
	case *epoch.Successor:
		if r := w.recordOf(said, by); r != nil && r.noteSuccessor(said, by) {
			w.checkRecord(r)
			w.share(r, frame.Sighting{Said: said, By: by})
		}
	}
}

// Tick lets time pass.
func (w *Witness) Tick() {
	now := w.cfg.Now()
	if now >= w.swapAt {
		w.swapAt = now + swapEvery
		w.shareLeaders()
		w.sendBranches(now)
		w.tickInquests(now)
	}
	w.swap.flush(func(to charter.ID, f frame.Frame) { w.cfg.Send(transport.Peer{Member: to}, f) })
	w.tickSpots(now)
	w.moveLines()
	w.lookUps.run()
	w.work.run()
}
