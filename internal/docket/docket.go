// Package docket holds a member's evidence against servers, and passes it on. Every server and client has one [Docket].
// The terms are PeerReview's: a server is [Trusted], [Suspected] while it leaves a challenge unanswered, or [Exposed] by a proof.
//
// Evidence spreads by pulling (gossip.go): a member lists what it holds, and the hearer asks for what it lacks.
// Nothing is believed until package evidence has judged it here. Suspicion is first-hand (demands.go): a member
// suspects a server only once it has itself delivered a valid challenge, and has waited in vain.
// Proofs reach everyone who may see them (secrecy.go). A challenge reaches the clients, and a few servers of each firm (witnesses.go).
//
//	Frame     Says                               Is answered by
//	Docket    what I hold, or what I want        Docket; Evidence or Demand
//	Evidence  a proof or an admission of loss
//	Demand    answer this, or deliver it for me  Defence
//
// All of it runs on its owner's one goroutine, and sees the world through a [Host].
package docket

import (
	"encoding/hex"
	"errors"
	"log/slog"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/loop"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A State is what a member thinks of a server.
type State string

// The states.
const (
	Trusted   State = "trusted"
	Suspected State = "suspected"
	Exposed   State = "exposed"
)

// A Host is the part of a [loop.Host] that a Docket uses.
type Host interface {
	Now() time.Duration
	Wall() time.Time
	Random(b []byte)
	Send(to transport.Peer, f frame.Frame)
	Go(payer loop.Payer, job func() func())
}

// Config is a Docket's surroundings.
type Config struct {
	Host
	Checker *charter.Checker
	Signer  charter.Signer
	Shelf   Shelf
	Logger  *slog.Logger
	// Latest, if set, returns the upper end of this member's interval of the union's time, or 0.
	Latest func() reference.Time
	// Expose, if set, is called once for each server against which there is a proof.
	Expose func(charter.ID)
	// Publish, if set, is then given that proof.
	Publish func(id string, file []byte)
	// Refutes, if set, reports whether this member has itself worked out another state root than a vouch names.
	Refutes func(*epoch.Vouch) bool
}

// An Exhibit describes a file that has been checked: a proof, an admission of loss, or a challenge that is or was overdue.
type Exhibit struct {
	ID       string
	Kind     evidence.Kind
	Server   charter.ID
	Since    time.Time // when it was first held
	Answered bool
}

type exhibit struct {
	Exhibit
	topic  frame.Topic
	secret secret
}

// A Docket is one member's evidence.
type Docket struct {
	cfg      Config
	exhibits []*exhibit // oldest first
	exposed  map[charter.ID]bool
	notices  map[charter.ID]map[charter.Firm]bool // who says that there is a proof against each server
	firms    map[charter.Firm]*firm
	demands  []*demand // that are open, oldest first
	settled  map[frame.Topic]settlement
	summoned map[charter.ID]time.Duration // when a server may next be

	roll             roll
	turn             int
	ticked, gossipAt time.Duration
}

// Open returns a Docket with what the shelf holds, which it judges again.
func Open(cfg Config) (*Docket, error) {
	d := &Docket{
		cfg: cfg, exposed: map[charter.ID]bool{}, firms: map[charter.Firm]*firm{}, turn: int(cfg.Signer.Member),
		settled: map[frame.Topic]settlement{}, summoned: map[charter.ID]time.Duration{}, notices: map[charter.ID]map[charter.Firm]bool{},
	}
	labels, err := cfg.Shelf.List()
	labels = slices.DeleteFunc(labels, func(l Label) bool { return l.Name == Unjudged })
	slices.SortStableFunc(labels, func(a, b Label) int { return a.Since.Compare(b.Since) })
	for _, label := range labels {
		if err := d.restore(label); err != nil {
			cfg.Logger.Warn("passing over a stored evidence file", "id", label.Name, "error", err)
		}
	}
	return d, err
}

func (d *Docket) restore(label Label) error {
	file := d.cfg.Shelf.Load(label.Name)
	switch evidence.KindOf(file) {
	case evidence.KindAnswer:
		return nil
	case evidence.KindChallenge:
		return d.resume(label, file)
	}
	e, err := judge(d.cfg.Checker, file)
	if err == nil && d.lacks(e.topic) {
		d.hold(e, label)
		d.publish(e, file)
	}
	return err
}

func (d *Docket) charter() *charter.Charter { return d.cfg.Checker.Charter() }

// nameOf keeps the whole hash, or a rogue could find a challenge whose file takes the place of the proof against it.
func nameOf(h wire.Hash) string { return hex.EncodeToString(h[:]) }

// judge returns the exhibit for a valid proof, or for a loss that goes on a server's record. It may run on any goroutine.
func judge(c *charter.Checker, file []byte) (*exhibit, error) {
	item, of, err := evidence.Open(c.Charter(), file)
	if err != nil {
		return nil, err
	}
	if of.Union() != c.Charter().Union() { // a successor union pardons nobody
		c = charter.NewChecker(of)
	}
	var topic frame.Topic
	switch item := item.(type) {
	case evidence.Proof:
		topic = frame.Topic{Server: item.Accused(), Charge: frame.Guilty}
		_, err = item.Convict(c)
	case *evidence.Loss:
		topic = frame.Topic{Server: item.Server(), Charge: frame.Lost, Detail: item.Vouch.By.Seal.Incarnation}
		if err = item.Check(c); !item.IsFault() {
			err = errors.New("the loss is no fault")
		}
	default:
		err = errors.New("it is neither a proof nor a loss")
	}
	return &exhibit{Exhibit{ID: nameOf(wire.Sum(file)), Kind: item.Kind(), Server: topic.Server}, topic, secretOf(item)}, err
}

// Submit judges a proof or a loss that this member has come by itself, and keeps and announces it if it is valid.
// Then it calls done, if that is not nil. The caller bounds how many are under way.
func (d *Docket) Submit(item evidence.Item, done func(error)) {
	file := evidence.File(d.charter(), item)
	d.cfg.Go(loop.Own, func() func() {
		e, err := judge(d.cfg.Checker, file)
		return func() {
			if err == nil && d.keep(e, file) {
				d.announce(e.topic)
			}
			if done != nil {
				done(err)
			}
		}
	})
}

// keep stores a proof or a loss, and reports whether it is news.
func (d *Docket) keep(e *exhibit, file []byte) bool {
	if !d.lacks(e.topic) {
		return false
	}
	d.shelve(e, file)
	if name := d.charter().Called(e.Server); e.topic.Charge == frame.Guilty {
		d.cfg.Logger.Error("a server is exposed by a proof", "server", name, "kind", e.Kind.String(), "id", e.ID)
	} else {
		d.cfg.Logger.Warn("a server has admitted a loss", "server", name, "id", e.ID)
	}
	return true
}

func (d *Docket) shelve(e *exhibit, file []byte) {
	label := Label{e.ID, d.cfg.Wall().Truncate(time.Second)}
	d.hold(e, label)
	d.cfg.Shelf.Keep(label, file)
	d.publish(e, file)
}

func (d *Docket) publish(e *exhibit, file []byte) {
	if e.topic.Charge == frame.Guilty && d.cfg.Publish != nil {
		d.cfg.Publish(e.ID, file)
	}
}

func (d *Docket) hold(e *exhibit, label Label) {
	e.ID, e.Since, d.exhibits = label.Name, label.Since.UTC(), append(d.exhibits, e)
	if e.topic.Charge != frame.Guilty {
		return
	}
	if d.exposed[e.Server] = true; d.cfg.Expose != nil {
		d.cfg.Expose(e.Server)
	}
}

// lacks reports whether this member would take evidence on a topic. One proof against a server is enough.
func (d *Docket) lacks(t frame.Topic) bool {
	switch {
	case !d.charter().Is(t.Server, charter.Server):
		return false
	case t.Charge == frame.Guilty:
		return !d.exposed[t.Server]
	case t.Charge != frame.Lost:
		return d.mayAccuse(t.Server) && !d.isSettled(t) && !d.isOpen(t.Server, t.Charge) && d.watches(t.Server)
	}
	losses := 0
	for _, e := range d.exhibits {
		if e.topic == t {
			return false
		}
		if e.Server == t.Server && e.topic.Charge == frame.Lost {
			losses++
		}
	}
	return losses < mostLosses
}

// IsExposed reports whether there is a proof against a server.
func (d *Docket) IsExposed(server charter.ID) bool { return d.exposed[server] }

// State returns what this member thinks of a server.
func (d *Docket) State(server charter.ID) State {
	switch {
	case d.exposed[server], d.isSaidGuilty(server):
		return Exposed
	case slices.ContainsFunc(d.demands, func(m *demand) bool { return m.Accused() == server && m.overdue != nil }):
		return Suspected
	}
	return Trusted
}

// Exhibits returns all that is held, oldest first.
func (d *Docket) Exhibits() []Exhibit {
	list := make([]Exhibit, len(d.exhibits))
	for i, e := range d.exhibits {
		list[i] = e.Exhibit
	}
	return list
}

// Files returns an exhibit's file, and its answer if it has one. Both are nil for an unknown ID.
func (d *Docket) Files(id string) (file, answer []byte) {
	if !slices.ContainsFunc(d.exhibits, func(e *exhibit) bool { return e.ID == id }) {
		return nil, nil
	}
	return d.cfg.Shelf.Load(id), d.cfg.Shelf.Load(id + answerSuffix)
}

// Handle takes the frames of this package, and ignores any other. A demand on this member itself is for its owner to answer.
func (d *Docket) Handle(from transport.Peer, f frame.Frame) {
	switch f := f.(type) {
	case *frame.Docket:
		if f.Wants {
			d.supply(from, f.Topics)
		} else {
			d.pull(from, f.Topics)
		}
	case *frame.Evidence:
		d.hearEvidence(from, f.File)
	case *frame.Demand:
		d.relay(from, f.Demand)
	case *frame.Defence:
		d.hearDefence(from, f)
	}
}

// Tick lets time pass. Call it several times a second.
func (d *Docket) Tick() {
	now := d.cfg.Now()
	d.deliver(now, min(now-d.ticked, longestTick))
	if d.ticked = now; now >= d.gossipAt {
		d.gossipAt = now + gossipEvery
		d.gossip()
		d.forgetSettled(now)
	}
}
