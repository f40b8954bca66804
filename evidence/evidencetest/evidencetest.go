// Package evidencetest signs what servers would, true or false, for tests under a charter of package chartertest.
package evidencetest

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/epoch/epochtest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
	"quayside.example/ledgerwatch/trie"
)

// A Process is a server that seals whatever it is told to.
type Process struct {
	Stamp reference.Time // of what it says
	Timer time.Duration  // likewise
	chain.Process
	Signer charter.Signer
	Sealer *sealing.Sealer
}

// NewProcess returns a server's process. Two with the same incarnation fork.
func NewProcess(c *charter.Charter, server charter.ID, incarnation byte) *Process {
	p := &Process{Timer: time.Second, Process: chain.Process{Server: server, Incarnation: chain.Incarnation{incarnation}}}
	p.Signer = charter.Signer{Member: server, Key: chartertest.KeyOf(c, server), Union: c.Union()}
	p.Sealer = sealing.NewSealer(p.Signer, p.Incarnation, 1)
	return p
}

// Say puts a statement under the process's next seal, with its nonce.
func (p *Process) Say(s epoch.Statement) chain.Authenticator {
	return p.Sealer.SealAt(sealing.Moment{Stamp: uint64(p.Stamp), Timer: p.Timer}, chain.Nonce{1}, [][]byte{s.Append(nil), {0}}).Revealed()[0].Authenticator(0)
}

// SignClaim puts a claim under the process's next seal.
func (p *Process) SignClaim(m *evidence.Claim) {
	m.By = p.Sealer.Seal(chain.Nonce{1}, [][]byte{m.Statement(), {0}}).Parcels[0].Authenticator(0)
}

// Sign says a vouch.
func (p *Process) Sign(v epoch.Vouch) *epoch.SignedVouch {
	return &epoch.SignedVouch{Vouch: v, By: p.Say(&v)}
}

// A Shard has an epoch with its three processes, and every entry and state of all the branches of its ledger.
type Shard struct {
	Checker *charter.Checker
	Epoch   *epoch.Certified
	Members [charter.Seats]*Process
	State   trie.State

	entries  map[reference.Point]*reference.Entry
	outcomes map[reference.Point]*reference.Outcome
}

// NewShard returns a shard in epoch 1, at its home.
func NewShard(c *charter.Charter, shard charter.Shard) *Shard {
	s := &Shard{
		Checker: charter.NewChecker(c), Epoch: &epoch.Certified{Epoch: epoch.First(c, shard)}, State: must(trie.Open(nil)),
		entries: map[reference.Point]*reference.Entry{}, outcomes: map[reference.Point]*reference.Outcome{{}: {}},
	}
	for seat, id := range c.Home(shard) {
		s.Members[seat] = NewProcess(c, id, 1)
	}
	s.NextEpoch(reference.Point{})
	return s
}

// NextEpoch certifies a successor, which seats Members.
func (s *Shard) NextEpoch(base reference.Point) {
	s.Epoch = epochtest.Certify(s.Checker.Charter(), s.Successor(base).Next)
}

// Successor returns one of the present epoch, which seats Members.
func (s *Shard) Successor(base reference.Point) epoch.Successor {
	seats := epoch.Seats{s.Members[0].Process, s.Members[1].Process, s.Members[2].Process}
	return epoch.Successor{Next: epoch.Epoch{Shard: s.Epoch.Shard, Number: s.Epoch.Number + 1, Base: base, Seats: seats}}
}

// Run adds an entry after any point that the shard has had, and returns its true outcome.
func (s *Shard) Run(after reference.Point, at reference.Time, calls ...referencetest.Call) *reference.Outcome {
	ledger := referencetest.Ledger{Charter: s.Checker.Charter(), Shard: s.Epoch.Shard, Head: after}
	return s.Add(ledger.Append(at, calls...))
}

// Add is Run for an entry of the caller's own making.
func (s *Shard) Add(e *reference.Entry) *reference.Outcome {
	s.entries[e.Point()] = e
	s.outcomes[e.Point()] = s.Replay(s.outcomes[e.Before()].Checkpoint, e.Point())
	return s.outcomes[e.Point()]
}

// Replay returns what an entry gives after a checkpoint, which may be a false one.
func (s *Shard) Replay(from reference.Checkpoint, to reference.Point) (o *reference.Outcome) {
	entries := make([]*reference.Entry, to.Index-from.Index)
	for i := len(entries) - 1; i >= 0; i-- {
		entries[i] = s.entries[to]
		to = entries[i].Before()
	}
	m := must(reference.Open(s.Checker, s.Epoch.Shard, s.State, from, epoch.Notarize))
	for _, e := range entries {
		o = must(m.Run(e))
	}
	return o
}

// Find implements [proving.Entries].
func (s *Shard) Find(p reference.Point) *reference.Entry { return s.entries[p] }

// Nodes returns those of every checkpoint.
func (s *Shard) Nodes(reference.Checkpoint) trie.Source { return s.State.(trie.Source) }

// Vouch returns a full member's for an outcome, in the present epoch.
func (s *Shard) Vouch(o *reference.Outcome) epoch.Vouch {
	return epoch.Vouch{Shard: s.Epoch.Shard, Epoch: s.Epoch.Number, Point: o.Point, Results: o.Root, Checkpoint: o.Checkpoint, NeedsNonce: true}
}

// Final has all three members vouch for an outcome.
func (s *Shard) Final(o *reference.Outcome) *epoch.Final {
	f := &epoch.Final{Epoch: s.Epoch}
	for seat, p := range s.Members {
		f.Vouches[seat] = *p.Sign(s.Vouch(o))
	}
	return f
}

// Receipt has all three members vouch for an outcome, and returns the receipt for its result i. That of a put has the salt.
func (s *Shard) Receipt(o *reference.Outcome, i int) *evidence.Receipt {
	e := s.entries[o.Point]
	return &evidence.Receipt{Epoch: s.Epoch, Vouches: &s.Final(o).Vouches, Result: o.Encoded(i), Path: o.Path(i), Request: e.Requests[i], Salt: e.Values[i].Salt()}
}

// Answer returns a full member's to a direct read, with a record that has a receipt, after an outcome.
func (s *Shard) Answer(o *reference.Outcome, read *reference.Request, record *reference.Record) epoch.Vouch {
	a := &epoch.Answer{Request: read.Digest(), Record: epoch.RecordHash(record), Clock: o.Clock}
	return epoch.Vouch{Shard: s.Epoch.Shard, Epoch: s.Epoch.Number, Point: o.Point, Checkpoint: o.Checkpoint, Answer: a}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Version returns the encoding of one that any entry has left, or nil.
func (s *Shard) Version(l reference.Link) []byte {
	for _, o := range s.outcomes {
		for _, change := range o.Changes {
			if change.Record.Link() == l {
				return change.Version
			}
		}
	}
	return nil
}

// Claim returns a process's claim, on the ledger of an outcome, that a query picks just the versions of some changes.
func (s *Shard) Claim(by *Process, o *reference.Outcome, q reference.Query, picked ...reference.Change) *evidence.Claim {
	m := &evidence.Claim{Shard: s.Epoch.Shard, Epoch: s.Epoch.Number, Point: o.Point, Checkpoint: o.Checkpoint, Query: &q}
	for _, c := range picked {
		m.Lines = append(m.Lines, evidence.Line{Key: c.Key, Revision: c.Record.Revision, Hash: c.Record.History})
	}
	m.End = reference.EndOfKeys
	by.SignClaim(m)
	return m
}

// Prepared returns the transaction for which the shard has made a proposal, or nil.
func (s *Shard) Prepared(proposal uint64) *reference.Txn {
	for _, o := range s.outcomes {
		for _, p := range o.Prepared {
			if p.Proposal == proposal {
				return s.Find(o.Point).Requests[p.Position].Step.Txn
			}
		}
	}
	return nil
}
