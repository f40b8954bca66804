package dispute

import (
	"log/slog"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// A State is what one member makes of a server.
type State byte

// The states.
const (
	Trusted   State = iota
	Suspected       // this member delivered a valid challenge, and is still waiting; or see [Tracker.Untraced] and [Tracker.Unsigned]
	Exposed         // this member holds a proof
)

// String returns the state's name.
func (s State) String() string { return [...]string{"trusted", "suspected", "exposed"}[s] }

// A Store keeps evidence, amendments and moves across restarts, as named files.
type Store interface {
	Keep(id string, file []byte)
	Drop(id string)
	// Load returns a file that was kept, in this run or an earlier one, or nil.
	Load(id string) []byte
}

// A MemoryStore is the Store of a member that has no disk.
type MemoryStore map[string][]byte

// Keep stores a file.
func (s MemoryStore) Keep(id string, file []byte) { s[id] = file }

// Drop deletes a file.
func (s MemoryStore) Drop(id string) { delete(s, id) }

// Load returns a file, or nil.
func (s MemoryStore) Load(id string) []byte { return s[id] }

// Config is what a Tracker shares with the rest of its member.
type Config struct {
	World   World
	Checker *chain.Checker
	Signer  chain.Signer
	Store   Store
	Logger  *slog.Logger
	// Compare, if set, is given the authenticators found in challenges and answers.
	Compare func(*chain.Authenticator)
	// Amended, if set, is called when the Checker has a newer charter.
	Amended func()
	// Unsent, if set, reports whether the frames that were given to the World at a time have yet to leave this member.
	Unsent func(at time.Duration) bool
}

// A Tracker holds a member's open challenges, its evidence, and the amendments and
// moves that it has learnt.
type Tracker struct {
	Config
	timeouts timeouts
	lastTick time.Duration

	servers    serverRecords
	challenges map[wire.Hash]*pending // all that are not closed, by ID
	cleared    clearedChallenges
	replays    charter.PerFirm[replayQueue]
	waste      wasteAccounts
	supposed   proofQueue

	gossipTimer  gossipTimer
	gossipPaidAt charter.PerFirm[time.Duration] // see oblige
	auditsPaidAt charter.PerFirm[time.Duration] // see auditEvery
	partners     gossipPartners
	saved        savedCharter
	exchange     charterExchange
	conflicts    conflicts

	amendedAt time.Duration // when the charter last was
}

// NewTracker returns a tracker that holds the files which its store had kept under some IDs.
func NewTracker(cfg Config, kept []string) *Tracker {
	d := &Tracker{
		Config:     cfg,
		timeouts:   newTimeouts(cfg.Checker.Charter().Limits().Patience),
		servers:    serverRecords{byID: map[charter.ID]*serverRecord{}},
		challenges: map[wire.Hash]*pending{},
		waste:      wasteAccounts{},
		saved:      savedCharter{moves: map[charter.Shard]int{}},
		exchange:   charterExchange{askedAt: map[charter.ID]time.Duration{}},
		conflicts:  conflicts{},
	}
	var files [][]byte
	for _, id := range kept {
		file := d.Store.Load(id)
		if kind := evidence.KindOf(file); kind == evidence.KindFork || kind == evidence.KindDeviation {
			d.supposed.stored = append(d.supposed.stored, id)
		} else {
			files = append(files, file)
		}
	}
	evidenceFiles := d.loadCharterChanges(files)
	for _, file := range evidenceFiles {
		if err := d.loadEvidence(file); err != nil {
			d.Logger.Warn("ignoring a damaged evidence file", "error", err)
		}
	}
	d.judgeNext()
	return d
}

func (d *Tracker) loadEvidence(file []byte) error {
	item, err := evidence.Decode(d.Signer.Union, file)
	if err != nil {
		return err
	}
	switch item := item.(type) {
	case *evidence.Loss:
		if err := item.Check(d.Checker); err != nil {
			return err
		}
		d.recordLoss(item)
	case *evidence.Challenge:
		if err := item.Check(d.Checker); err != nil {
			return err
		}
		d.relay(fromStore, item)
		if p := d.challenges[item.ID()]; p != nil {
			p.reloaded = true
		} else {
			d.Store.Drop(fileID(item.ID()))
		}
	}
	return nil
}

// State returns what this member makes of a server.
func (d *Tracker) State(server charter.ID) State {
	switch s := d.servers.find(server); {
	case s == nil:
		return Trusted
	case s.proof != nil:
		return Exposed
	case s.suspected():
		return Suspected
	}
	return Trusted
}

// Forked reports whether the proof that is held against a server is of a fork.
func (d *Tracker) Forked(server charter.ID) bool {
	s := d.servers.find(server)
	return s != nil && s.proof != nil && s.proof.Kind == evidence.KindFork
}

// Untraced says whether a server has taken too long to show, by one answer after another, where a signature of its in a shard comes from.
// It is suspected for as long as that holds.
func (d *Tracker) Untraced(server charter.ID, shard charter.Shard, overdue bool) {
	s := d.servers.findOrAdd(server)
	if s.untraced = slices.DeleteFunc(s.untraced, func(id charter.Shard) bool { return id == shard }); overdue {
		s.untraced = append(s.untraced, shard)
		d.Logger.Warn("a server is suspected until it has shown all of a long run of its log that nobody followed", "server", d.name(server), "shard", shard)
	}
}

// Unsigned says whether a server has given this client a result that no other firm is seen to have signed. It is suspected meanwhile.
func (d *Tracker) Unsigned(server charter.ID, unsigned bool) {
	d.servers.findOrAdd(server).unsigned = unsigned
}

// Shunned reports whether a server is exposed or evicted, so that nobody acts on what it says.
func (d *Tracker) Shunned(server charter.ID) bool {
	return d.State(server) == Exposed || d.evicted(server)
}

// Ended reports whether there is nothing more to ask of a server: it is exposed,
// or evicted and out of its last seat.
func (d *Tracker) Ended(server charter.ID) bool {
	return d.State(server) == Exposed || d.evicted(server) && len(d.charter().ShardsOf(server)) == 0
}

// Handle acts on a frame that is for the tracker, and reports whether it was. A
// challenge to the member itself is not. It also takes any frame that its sender may no longer send.
func (d *Tracker) Handle(from transport.Peer, f frame.Frame) bool {
	if !frame.Admitted(d.charter(), from.Member, f) {
		d.sendSummary(from) // so that it asks for the amendment, if it has not heard of that
		return true
	}
	switch f := f.(type) {
	case *frame.Summary:
		d.Notice(from, f.Charter)
		d.Consider(from, f)
		d.tellRetired(from, f)
	case *frame.CharterAsk:
		d.sendCharterChanges(from, f)
	case *frame.News:
		d.receiveCharterChanges(from, f)
	case *frame.Want:
		d.sendWanted(from, f)
	case *frame.Evidence:
		return d.receiveEvidence(from, f)
	default:
		return false
	}
	return true
}

// receiveEvidence relies on package frame, which has checked all but a deviation and an answer.
func (d *Tracker) receiveEvidence(from transport.Peer, f *frame.Evidence) bool {
	switch item := f.Item.(type) {
	case *evidence.Fork:
		d.expose(item, f.Guilt)
	case *evidence.Segment:
		d.receiveDeviation(from, item)
	case *evidence.Loss:
		d.recordLoss(item)
	case *evidence.Answer:
		d.receiveAnswer(from, item)
	case *evidence.Challenge:
		if item.Accused == d.Signer.Member {
			return false
		}
		if d.challenges[item.ID()] != nil || d.relaysFor(d.servers.findOrAdd(item.Accused)) {
			d.relay(from, item)
		}
	}
	return true
}

// Tick retries challenges, forms suspicion and gossips. Call it every few tens of
// milliseconds.
func (d *Tracker) Tick() {
	now := d.World.Now()
	elapsed := now - d.lastTick
	paused := d.lastTick != 0 && elapsed > d.timeouts.pause
	d.lastTick = now
	d.tickChallenges(now, elapsed, paused)
	if d.gossipTimer.due(now) {
		d.gossipTimer.restart(now)
		d.gossip(now)
	}
}

func (d *Tracker) charter() *charter.Charter       { return d.Checker.Charter() }
func (d *Tracker) name(id charter.ID) string       { return d.charter().Member(id).Name }
func (d *Tracker) firm(id charter.ID) charter.Firm { return d.charter().Member(id).Firm }
func (d *Tracker) sameFirm(a, b charter.ID) bool   { return d.firm(a) == d.firm(b) }
func (d *Tracker) isServer(id charter.ID) bool     { return d.charter().Member(id).Server }

func (d *Tracker) shareOf(id charter.ID) charter.Firm { return frame.ShareOf(d.charter(), id) }

func (d *Tracker) evicted(id charter.ID) bool {
	return d.charter().Member(id).Standing == charter.Evicted
}

func (d *Tracker) send(to transport.Peer, item evidence.Item) {
	d.World.Send(to, &frame.Evidence{Item: item})
}
