// Package session is a client's side of the protocol.
//
// A write's way through a Session: Start numbers it (calls.go). Flush signs and sends it
// (backlog.go), once its server has room (window.go). Handle keeps the receipt (receipts.go),
// and then ends the call or has it tried again (replies.go), as when its shard has gone back (highwater.go). Tick reports the receipt
// until both witnesses have compared it (reports.go), or no longer can (missed.go). If that
// takes long, it waits on disk (shelf.go). No write is sent whose condition names a revision that may have been undone (reuse.go),
// and one may wait until that revision is confirmed (premise.go).
//
// Like a server's Node it is driven by one goroutine and has no clock or socket of its
// own, so the simulator runs it as it is. Package client wraps it for programs.
package session

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/dispute"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
)

// TickEvery is how often a Session needs Tick.
const TickEvery = 20 * time.Millisecond

// Config is everything that a Session knows of the world.
type Config struct {
	Checker *chain.Checker
	Key     *keys.Private
	Host    dispute.Host
	Logger  *slog.Logger
	// Clock tells the wall-clock time, which every write is signed with. One that is far behind
	// can also cost one write to each shard an unknown outcome.
	Clock func() time.Time
	// Watch makes the Session poll the servers in turn, for their status and evidence.
	Watch bool

	// Spool and Store keep receipts and evidence across restarts, and may be nil.
	// Kept has the IDs of the files that the store had kept.
	Spool Spool
	Store dispute.Store
	Kept  []string
	// HighWater is what [Session.TakeHighWater] last returned in an earlier run, or nil.
	HighWater []byte
	// Credulous makes the Session keep no high-water marks, and go on calling a shard that has stopped. Only tests of servers set it: their one
	// client stands for many, and must not hide a shard's fault by refusing it.
	// It gains nothing else, and would let a shard go back unnoticed: never turn it on outside a test
	// (journal/bug-w2-a-shard-that-went-back.md).
	Credulous bool
	// Shelf, if set, takes the receipts that have long waited for a witness, once there are MinBundle for
	// one. Zero means a number that suits a disk.
	Shelf     Shelf
	MinBundle int
}

// A Session is one run of a client.
type Session struct {
	Config
	signer   chain.Signer
	disputes *dispute.Tracker
	servers  []*server // in order of first use
	byID     map[charter.ID]*server
	shards   []*shard // made on first use
	first    uint64   // the session number that every shard starts with

	calls     map[callKey]*call
	active    []*call // new, in flight or pausing; Tick removes the others
	underWay  int
	ledger    ledger
	readings  readings
	toSpot    int     // bytes of data until the next tip
	forbidden []*call // writes that wait to hear whether the charter still forbids them
	ended     []ended
	out       []frame.Outgoing

	backlogs
	premising
	highWaters
	shelving
	watching
	heads     map[headAsk]*chain.Authenticator // nil while asked for
	versions  asks[*frame.Versions]
	pages     asks[[]byte]
	inquireAt time.Duration
	inquired  int
	// OnStatus, if set, is called after each server's answer to a Poll.
	OnStatus func()
}

// server is a client's knowledge of one server.
type server struct {
	id                 charter.ID
	heardAt            time.Duration
	silent             bool          // it let a request time out, and has said nothing since
	silentAt           time.Duration // when it was last found to be
	probeAt, inquireAt time.Duration
	handOverAt         time.Duration // when a reply of its may next be handed to its witnesses at once
	challenged         bool
	releases           map[charter.Shard]*evidence.Certificate // of its logs, the last that a witness has shown
	unsigned           *unsignedResult                         // or nil

	window
	polled
	reports
}

// ErrNotClient reports a key that cannot open a session.
var ErrNotClient = errors.New("the key is not that of a client in the charter: check the key file and the charter")

// New returns a client's session.
func New(cfg Config) (*Session, error) {
	c := cfg.Checker.Charter()
	self := c.Owner(cfg.Key)
	if self == nil || self.Server {
		return nil, ErrNotClient
	}
	cfg.MinBundle = cmp.Or(cfg.MinBundle, minBundle)
	s := &Session{
		Config: cfg, signer: chain.Signer{Member: self.ID, Union: c.Union(), Key: cfg.Key},
		shards: make([]*shard, c.Shards()), calls: map[callKey]*call{}, ledger: ledger{streams: map[chain.Stream]*sighted{}, unsure: map[string]*unsure{}},
		byID:  map[charter.ID]*server{},
		heads: map[headAsk]*chain.Authenticator{}, versions: asks[*frame.Versions]{}, pages: asks[[]byte]{},
		// Later runs get higher numbers, and runs that start together different ones.
		first: uint64(min(max(cfg.Clock().UnixMilli(), 1), 1<<41))<<20 | cfg.Host.Random()>>44,
	}
	s.drawSpot()
	if cfg.Store == nil {
		cfg.Store = dispute.MemoryStore{}
	}
	s.disputes = dispute.NewTracker(dispute.Config{
		World: world{cfg.Host, s}, Checker: cfg.Checker, Signer: s.signer, Store: cfg.Store, Logger: cfg.Logger, Amended: s.amended,
	}, cfg.Kept)
	// Only now does the charter have the stored amendments and moves, which say where each shard is.
	if cfg.HighWater != nil {
		if err := s.RecoverHighWater(cfg.HighWater); err != nil {
			return nil, err
		}
	}
	return s, nil
}

type world struct {
	dispute.Host
	s *Session
}

func (w world) Send(to transport.Peer, f frame.Frame) { w.s.send(to.Member, f) }

func (s *Session) send(to charter.ID, f frame.Frame) {
	s.out = append(s.out, frame.Outgoing{To: transport.Peer{Member: to}, Frame: f})
}

func (s *Session) server(id charter.ID) *server {
	v := s.byID[id]
	if v == nil {
		v = &server{id: id}
		s.byID[id], s.servers = v, append(s.servers, v)
	}
	return v
}

func (s *Session) charter() *charter.Charter { return s.Checker.Charter() }

func (s *Session) name(v *server) string { return s.charter().Member(v.id).Name }

func (s *Session) shunned(id charter.ID) bool { return s.disputes.Shunned(id) }

func (s *Session) exposed(id charter.ID) bool { return s.disputes.State(id) == dispute.Exposed }

// Disputes returns the client's challenges and evidence.
func (s *Session) Disputes() *dispute.Tracker { return s.disputes }

// Handle acts on a decoded frame from a server.
func (s *Session) Handle(from transport.Peer, f frame.Frame) {
	v := s.server(from.Member)
	if v.silent {
		s.disputes.Retry(v.id)
	}
	v.heardAt, v.silent = s.Host.Now(), false
	if s.disputes.Handle(from, f) {
		return
	}
	switch f := f.(type) {
	case *frame.Parcel:
		s.hear(f)
	case *frame.Relayed:
		s.relayed(v, f.Parcel())
	case *frame.Busy:
		v.heardBusy(f.Batch, v.heardAt)
	case *frame.Value:
		s.supplied(f)
	case *frame.Verdicts:
		if f.Version > uint64(s.charter().Version()) {
			s.disputes.Inquire(from)
		}
		s.judged(v, f)
	case *frame.Status:
		v.answered(f, v.heardAt)
		s.disputes.Notice(from, f.Summary.Charter)
		if s.disputes.Consider(from, &f.Summary); s.OnStatus != nil {
			s.OnStatus()
		}
	case *frame.Versions:
		s.versions.answer(askKey{v.id, f.ID}, f)
	case *frame.PointAnswer:
		s.heardOfPoint(v.id, f)
	case *frame.PointStatement:
		s.shownStatement(f)
	case *frame.Page:
		s.pages.answer(askKey{v.id, f.ID}, f.Page)
	case *frame.Certificates:
		s.shownReleases(v, f)
	case *frame.Tip:
		s.shownHead(v, &f.Authenticator)
		s.surveyed(v, &f.Authenticator)
	}
}

// Tick retries, gives up, reports receipts and polls.
func (s *Session) Tick() {
	now := s.Host.Now()
	s.tickForbidden(now)
	s.tickEnded(now)
	s.tickPremised(now)
	s.tickUnsigned(now)
	s.tickHighWaters()
	s.tickCalls(now)
	s.report(now)
	s.disputes.Tick()
	s.watch(now)
}

// Idle reports whether a Flush would have nothing to do.
func (s *Session) Idle() bool { return !s.sendable && len(s.out) == 0 }

// UnderWay counts the operations that are not done.
func (s *Session) UnderWay() int { return s.underWay }

// Flush signs the waiting writes with one signature, and returns all that is to be sent.
func (s *Session) Flush() []frame.Outgoing {
	s.dispatch()
	out := s.out
	s.out = nil
	return out
}
