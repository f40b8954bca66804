// Package counciltest stands in for the consensus library, so that a test or a simulator can run
// real councillors deterministically, on one goroutine.
package counciltest

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/council/councillor"
)

// A Node is what a log calls. A [councillor.Node] is one; a rogue may wrap it.
type Node interface {
	Propose(term uint64, room int) []byte
	Decide(councillor.Value)
}

// An Agreement is the logs of a whole council. Like the real ones, they decide only while over
// two thirds of a term's councillors are running, have caught up, and reach the proposer.
// The zero value is ready to use.
type Agreement struct {
	logs   []*Log
	values map[uint64][]councillor.Value // by term
	turn   int
}

// A Log is one councillor's part of an Agreement. It outlives the councillor's processes, as a disk does.
type Log struct {
	id      charter.ID
	node    Node // nil while no process runs
	begun   bool
	wanted  bool
	term    councillor.Term
	stored  int // how many of the term's values it holds
	given   int // and has given to this process
	givenUp int // the index at which it abstains, or 0
}

// Log returns a councillor's log, the same one each time.
func (a *Agreement) Log(id charter.ID) *Log {
	if i := slices.IndexFunc(a.logs, func(l *Log) bool { return l.id == id }); i >= 0 {
		return a.logs[i]
	}
	a.logs = append(a.logs, &Log{id: id})
	return a.logs[len(a.logs)-1]
}

// Attach names the node that was made with this log.
func (l *Log) Attach(n Node) { l.node = n }

// Crash ends the councillor's process.
func (l *Log) Crash() { l.node, l.begun, l.wanted, l.given = nil, false, false, 0 }

// Begin implements [councillor.Log].
func (l *Log) Begin(t councillor.Term) {
	if t.Number != l.term.Number {
		l.stored, l.given, l.givenUp = 0, 0, 0
	}
	l.term, l.begun = t, true
}

// Want implements [councillor.Log].
func (l *Log) Want(wanted bool) { l.wanted = wanted }

// Abstains implements [councillor.Log].
func (l *Log) Abstains() bool { return l.stored < l.givenUp }

// GiveUp has the log say that it abstains, until it holds another value. It still counts towards a decision.
func (l *Log) GiveUp() { l.givenUp = l.stored + 1 }

func (l *Log) takesPart() bool {
	return l.node != nil && l.begun && slices.ContainsFunc(l.term.Councillors, func(m *charter.Member) bool { return m.ID == l.id })
}

// Step plays one round, in which the next councillor has its turn to propose. A value that is
// decided reaches those who reach the proposer, and the others in later steps.
func (a *Agreement) Step(now time.Time, reaches func(a, b charter.ID) bool) {
	if len(a.logs) == 0 {
		return
	}
	near := func(l *Log) []*Log {
		return slices.DeleteFunc(slices.Clone(a.logs), func(other *Log) bool {
			isBeside := l.takesPart() && other.takesPart() && other.term.Number == l.term.Number
			return !isBeside || other != l && !(reaches(l.id, other.id) && reaches(other.id, l.id))
		})
	}
	for _, l := range a.logs {
		for _, other := range near(l) {
			l.stored = max(l.stored, other.stored)
		}
	}
	a.deliver()
	a.turn++
	proposer := a.logs[a.turn%len(a.logs)]
	a.decide(now, proposer, near(proposer))
	a.deliver()
}

func (a *Agreement) decide(now time.Time, proposer *Log, voters []*Log) {
	term := proposer.term
	decided := a.values[term.Number]
	voters = slices.DeleteFunc(voters, func(l *Log) bool { return l.stored < len(decided) })
	isWanted := slices.ContainsFunc(voters, func(l *Log) bool { return l.wanted })
	if !isWanted || !slices.Contains(voters, proposer) || 3*len(voters) <= 2*len(term.Councillors) {
		return
	}
	if a.values == nil {
		a.values = map[uint64][]councillor.Value{}
	}
	next := councillor.Value{Term: term.Number, Index: uint64(len(decided) + 1), Time: now, Bytes: proposer.node.Propose(term.Number, councillor.MaxValue)}
	a.values[term.Number] = append(decided, next)
	for _, l := range voters {
		l.stored++
	}
}

func (a *Agreement) deliver() {
	for _, l := range a.logs {
		for l.takesPart() && l.given < l.stored {
			l.given++
			l.node.Decide(a.values[l.term.Number][l.given-1])
		}
	}
}
