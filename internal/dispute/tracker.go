package dispute

import (
	"encoding/hex"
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
	Suspected       // this member delivered a valid challenge, and is still waiting
	Exposed         // this member holds a proof
)

// String returns the state's name.
func (s State) String() string { return [...]string{"trusted", "suspected", "exposed"}[s] }

// A Store keeps evidence files across restarts.
type Store interface {
	Keep(id string, file []byte)
	Drop(id string)
}

// Config is what a Tracker shares with the rest of its member.
type Config struct {
	World   World
	Checker *chain.Checker
	Signer  chain.Signer
	Store   Store
	Logger  *slog.Logger
	// Compare, if set, is given the authenticators found in challenges and answers.
	Compare func(*chain.Authenticator)
	// BearsOut, if set, says whether this member can bear out a reply.
	BearsOut func(*evidence.Receipt) bool
	// Amended, if set, is called when the Checker has a newer charter.
	Amended func()
}

// A Tracker holds a member's open challenges, its evidence, and the amendments and
// moves that it has learnt.
type Tracker struct {
	Config
	patience time.Duration
	dossiers map[charter.ID]*dossier
	accused  []*dossier // by ascending server
	cases    map[wire.Hash]*pending
	cleared  []clearance // the last few challenges that were answered late
	lastTick time.Duration
	// wastePaidAt is when each sender will have made up for its false answers: see answers.go.
	wastePaidAt map[charter.ID]time.Duration
	replaying   int
	unreplayed  []func() // one for each segment that waits for a worker
	gossiping
	news
}

// A dossier is everything that a member has about one server.
type dossier struct {
	server charter.ID
	proof  *File
	losses []*File
	// open holds the challenges delivered, oldest first; queued, the member's own
	// that wait for room among them.
	open, queued []*pending
	overdue      int
	detained     int                            // streams whose audit it is dragging out: see deadline.go
	relayAt      map[charter.Firm]time.Duration // when the next of a firm's challenges is taken up
	answeredAt   time.Duration                  // when it last met any challenge
	wantAt       time.Duration
	near         bool   // what concerns found
	nearUnder    uint64 // and under which charter
	invitedUntil time.Duration
}

// A File is a piece of evidence in a tracker.
type File struct {
	ID     string
	Server charter.ID
	Item   evidence.Item
}

type clearance struct {
	File
	answer *evidence.Answer
}

const (
	maxLosses  = 16 // for each server; one is enough to mark its record
	maxCleared = 64
)

func fileID(h wire.Hash) string { return hex.EncodeToString(h[:12]) }

// NewTracker returns a tracker that holds the files which its store had kept.
func NewTracker(cfg Config, files [][]byte) *Tracker {
	d := &Tracker{
		Config: cfg, patience: cfg.Checker.Charter().Limits().Patience,
		dossiers: map[charter.ID]*dossier{}, cases: map[wire.Hash]*pending{}, wastePaidAt: map[charter.ID]time.Duration{},
	}
	for _, file := range d.loadNews(files) {
		item, err := evidence.Decode(d.Signer.Union, file)
		switch item := item.(type) {
		case evidence.Proof:
			d.Accuse(item)
		case *evidence.Loss:
			if err = item.Check(d.Checker); err == nil {
				d.recordLoss(item)
			}
		case *evidence.Challenge:
			if err = item.Check(d.Checker); err == nil {
				d.Store.Drop(fileID(item.ID())) // it is kept again if it is overdue again
				d.relay(transport.Peer{}, item)
			}
		}
		if err != nil {
			d.Logger.Warn("ignoring a damaged evidence file", "error", err)
		}
	}
	return d
}

func (d *Tracker) dossier(server charter.ID) *dossier {
	s := d.dossiers[server]
	if s == nil {
		s = &dossier{server: server, relayAt: map[charter.Firm]time.Duration{}}
		i, _ := slices.BinarySearchFunc(d.accused, server, func(s *dossier, id charter.ID) int { return int(s.server) - int(id) })
		d.dossiers[server], d.accused = s, slices.Insert(d.accused, i, s)
	}
	return s
}

// State returns what this member makes of a server.
func (d *Tracker) State(server charter.ID) State {
	switch s := d.dossiers[server]; {
	case s == nil:
		return Trusted
	case s.proof != nil:
		return Exposed
	case s.overdue > 0 || s.detained > 0:
		return Suspected
	}
	return Trusted
}

// Accuse exposes a server if the verifier's code finds that the proof convicts it.
func (d *Tracker) Accuse(proof evidence.Proof) {
	d.World.Go(func() func() {
		guilt, err := proof.Convict(d.Checker)
		if err != nil {
			d.Logger.Warn("a supposed proof does not convict", "error", err)
			return nil
		}
		return func() { d.expose(proof, guilt) }
	})
}

func (d *Tracker) shelve(server charter.ID, item evidence.Item) *File {
	f := &File{ID: fileID(wire.Sum(evidence.Encode(d.Signer.Union, item))), Server: server, Item: item}
	d.Store.Keep(f.ID, evidence.File(d.Checker.Charter(), item))
	d.changed(0)
	return f
}

func (d *Tracker) expose(proof evidence.Proof, guilt *evidence.Guilt) {
	s := d.dossier(guilt.Stream.Server)
	if s.proof != nil {
		return
	}
	s.proof = d.shelve(s.server, proof)
	d.Logger.Error("a server is exposed", "server", d.name(s.server), "proof", s.proof.ID, "kind", proof.Kind(),
		"shard", guilt.Stream.Shard, "signed", guilt.Signed, "required", guilt.Required)
	d.closeAll(s)
	// Nobody gossips to it from now on. It may be merely broken, and then its operator should know.
	if c := d.Checker.Charter(); slices.Contains(fellows(c, s.server), d.Signer.Member) {
		d.World.Send(transport.Peer{Member: s.server}, &frame.Summary{Charter: c.Digest(), Servers: []frame.Line{s.line()}})
	}
}

func (d *Tracker) closeAll(s *dossier) {
	for _, p := range slices.Concat(s.queued, s.open) {
		d.close(p, nil, evidence.Outcome{})
	}
}

func (d *Tracker) recordLoss(loss *evidence.Loss) {
	s := d.dossier(loss.Stream.Server)
	// One admission stands for all the shards that an incarnation lost.
	known := slices.ContainsFunc(s.losses, func(f *File) bool {
		return f.Item.(*evidence.Loss).Stream.Incarnation == loss.Stream.Incarnation
	})
	if !known && len(s.losses) < maxLosses {
		s.losses = append(s.losses, d.shelve(s.server, loss))
		d.Logger.Warn("a server admits losing part of its log", "server", d.name(s.server), "incarnation", loss.Stream.Incarnation)
	}
}

func (d *Tracker) name(id charter.ID) string { return d.Checker.Charter().Member(id).Name }

// Handle acts on a frame that is for the tracker, and reports whether it was. A
// challenge to the member itself is not.
func (d *Tracker) Handle(from transport.Peer, f frame.Frame) bool {
	switch f := f.(type) {
	case *frame.Summary:
		d.Notice(from, f.Charter)
		d.Consider(from, f)
		d.tellRetired(from, f)
	case *frame.CharterAsk:
		d.tellNews(from, f)
	case *frame.News:
		d.hearNews(from, f)
	case *frame.Want:
		d.supply(from, f)
	case *frame.Plea:
		if word := d.bearOut(f.Challenge); word != nil {
			answer := *f.Answer
			answer.BorneOut = word
			d.send(from, &answer)
		}
	case *frame.Evidence:
		switch item := f.Item.(type) {
		case evidence.Proof:
			d.expose(item, f.Guilt)
		case *evidence.Loss:
			d.recordLoss(item)
		case *evidence.Answer:
			d.answered(from, item)
		case *evidence.Challenge:
			if item.Accused == d.Signer.Member {
				return false
			}
			if d.cases[item.ID()] != nil || d.concerns(d.dossier(item.Accused)) {
				d.relay(from, item)
			}
		}
	default:
		return false
	}
	return true
}

func (d *Tracker) send(to transport.Peer, item evidence.Item) {
	d.World.Send(to, &frame.Evidence{Item: item})
}

// Files lists the proofs, the admissions of loss and the overdue challenges.
func (d *Tracker) Files() (files []File) {
	for _, s := range d.accused {
		if s.proof != nil {
			files = append(files, *s.proof)
		}
		for _, f := range s.losses {
			files = append(files, *f)
		}
		for _, p := range s.open {
			if p.overdue {
				files = append(files, p.file())
			}
		}
	}
	return files
}

// Cleared lists the last few challenges that were overdue and are now answered.
func (d *Tracker) Cleared() (files []File) {
	for _, c := range d.cleared {
		files = append(files, c.File)
	}
	return files
}

// Find returns a listed file or a challenge that was cleared lately, and for such
// a challenge its answer. Both are nil if there is none.
func (d *Tracker) Find(id string) (evidence.Item, *evidence.Answer) {
	for _, f := range d.Files() {
		if f.ID == id {
			return f.Item, nil
		}
	}
	for _, c := range d.cleared {
		if c.ID == id {
			return c.Item, c.answer
		}
	}
	return nil, nil
}

// Proof returns the proof against a server, or nil.
func (d *Tracker) Proof(server charter.ID) evidence.Item {
	if s := d.dossiers[server]; s != nil && s.proof != nil {
		return s.proof.Item
	}
	return nil
}
