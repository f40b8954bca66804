package member

import (
	"slices"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A lobby is where a leader keeps the writes and the patient transactions that wait for a lock. It orders each again once its keys
// are free, and lets nothing overtake it on a key meanwhile, so none starves. It is outside the ledger, and only time depends on it.
//
// A call that a follower forwards, or that comes a second time, is always ordered. Its caller so gets a receipt
// that says Locked, and a leader cannot hide behind a lock that does not exist.
type lobby struct {
	m       *Member
	waiters []*waiter // in order of arrival
	byName  map[waiterName]*waiter
	wanted  map[string]bool // the keys of those that must still wait
	bytes   int

	ready []call // these go first in the next entry
	steps int    // the bytes of those in the entry that is being gathered
}

type waiterName struct {
	request wire.Hash
	from    transport.Peer
}

type waiter struct {
	call
	name     waiterName
	needs    []reference.Need
	isReady  bool
	givesWay bool // it is ready before its turn, so as to be aborted
	// wasTurnedBack says that it went, and was Locked all the same: by a floor or a ceiling, and not by the mode of a lock.
	wasTurnedBack bool
}

func newLobby(m *Member) lobby {
	return lobby{m: m, byName: map[waiterName]*waiter{}, wanted: map[string]bool{}}
}

// needsOf returns the locks that a request must get past.
func (y *lobby) needsOf(q *reference.Request) []reference.Need {
	switch {
	case q.IsRead():
	case q.Step == nil:
		return []reference.Need{{Key: q.Key, Mode: reference.Exclusive}}
	case q.Step.Prepare && q.Step.Txn != nil:
		return q.Step.Txn.Needs(y.m.srv.Checker.Charter(), y.m.shard)
	}
	return nil
}

// pop returns the next call that is ready, if its value fits.
func (y *lobby) pop(_ *Server, room int) (c call, ok bool) {
	if len(y.ready) == 0 || len(y.ready[0].Value) > room {
		return c, false
	}
	c, y.ready[0], y.ready = y.ready[0], call{}, y.ready[1:]
	return c, true
}

// isFull reports whether the entry that is being gathered has had no room for a step.
func (y *lobby) isFull() bool { return y.steps > reference.MaxSteps }

// admit returns a call's request as it goes into the entry that is being gathered, unless it must wait.
func (y *lobby) admit(c call) (q reference.Request, goes bool) {
	q = c.Request
	if y.m.mayNotOrder(&q) { // its client sends it again
		return q, false
	}
	isCrowded := len(y.wanted) > 0 && slices.ContainsFunc(y.needsOf(&q), func(n reference.Need) bool { return y.wanted[string(n.Key)] })
	if isCrowded && y.hasTurn(c) {
		isCrowded = false
	}
	mayWait := isCrowded && c.from.Member == q.Client && (q.Step == nil || q.Step.Txn.Patient && !q.Step.Txn.AtOnce && !y.mustGiveWay(q.Step))
	if mayWait && y.park(c, q.Digest()) {
		return q, false
	}
	if q.Step == nil {
		return q, true
	}
	if y.steps += q.Step.Size(); y.isFull() {
		y.ready = slices.Insert(y.ready, 0, c)
		return q, false
	}
	step := *q.Step // an earlier entry may have the same one
	step.Crowded, step.Amounts, q.Step = isCrowded, y.amountsFor(q.Step), &step
	return q, true
}

// hasTurn reports whether a call has waited, and only later ones want its keys.
func (y *lobby) hasTurn(c call) bool {
	w := y.byName[waiterName{c.Request.Digest(), c.from}]
	return w != nil && w.isReady && !w.givesWay
}

func (y *lobby) mustGiveWay(s *reference.Step) bool {
	records := y.m.copy.Records()
	return s != nil && records != nil && records.MustGiveWay(s.Txn)
}

func (y *lobby) amountsFor(s *reference.Step) (amounts [][]byte) {
	if records := y.m.copy.Records(); records != nil && s.Prepare && s.Txn != nil {
		for _, record := range records.Unopened(s.Txn) {
			amounts = append(amounts, y.m.copy.Value(&record))
		}
	}
	return amounts
}

// park has a call wait, and reports whether it is new here. If there is no room for it, its client sends it again.
func (y *lobby) park(c call, request wire.Hash) (isNew bool) {
	name := waiterName{request, c.from}
	if w := y.byName[name]; w != nil {
		w.at = max(w.at, c.at)
		return false
	}
	if len(y.waiters) >= lobbyCalls || y.bytes >= lobbyBytes || y.m.srv.parked >= serverLobbyBytes {
		return false
	}
	w := &waiter{call: c, name: name, needs: y.needsOf(&c.Request)}
	y.waiters, y.byName[name] = append(y.waiters, w), w
	y.count(c.Size())
	y.want(w)
	return true
}

func (y *lobby) count(bytes int) { y.bytes, y.m.srv.parked = y.bytes+bytes, y.m.srv.parked+bytes }

func (y *lobby) want(w *waiter) {
	for _, n := range w.needs {
		y.wanted[string(n.Key)] = true
	}
}

// ran takes the outcome of an entry that the leader has just appended.
func (y *lobby) ran(p *pending) {
	y.steps = 0
	hasChanged, hasReserved := len(p.outcome.Finished) > 0, false
	for i, from := range p.callers {
		result := &p.outcome.Results[i]
		w, step := y.byName[waiterName{result.Request, from}], p.entry.Requests[i].Step
		hasReserved = hasReserved || step != nil && step.Prepare && step.Txn != nil && step.Txn.AtOnce
		switch {
		case w != nil && result.Status == reference.Locked:
			w.isReady, w.givesWay, w.wasTurnedBack = false, false, w.wasTurnedBack || w.isReady
			y.want(w)
		case w != nil:
			delete(y.byName, w.name)
			hasChanged = true
		case result.Status == reference.Locked:
			y.park(call{Call: &frame.Call{Request: p.entry.Requests[i], Value: p.entry.Values[i]}, from: from, at: y.m.srv.Now()}, result.Request)
		}
	}
	if hasChanged {
		y.review()
	}
	if hasReserved {
		y.clearTheWay()
	}
}

// clearTheWay makes ready the calls that may no longer wait, since their keys have been reserved for a transaction that may be waiting for them.
func (y *lobby) clearTheWay() {
	for _, w := range y.waiters {
		if !w.isReady && y.mustGiveWay(w.Request.Step) {
			w.isReady, w.givesWay, y.ready = true, true, append(y.ready, w.call)
		}
	}
}

// review drops the calls that are done or that their clients no longer repeat, and makes ready those that can go.
func (y *lobby) review() {
	if len(y.waiters) == 0 {
		return
	}
	clear(y.wanted)
	taken := map[string]reference.Mode{}
	y.waiters = slices.DeleteFunc(y.waiters, func(w *waiter) bool {
		if y.byName[w.name] == w && y.m.srv.Now()-w.at > lobbyFor {
			delete(y.byName, w.name)
		}
		switch {
		case y.byName[w.name] != w:
			y.count(-w.Size())
			return true
		case w.isReady:
		case y.mayGo(w, taken):
			w.isReady, y.ready = true, append(y.ready, w.call)
		default:
			y.want(w)
		}
		for _, n := range w.needs {
			taken[string(n.Key)] |= n.Mode
		}
		return false
	})
	for _, w := range y.waiters {
		if w.wasTurnedBack { // or new adds would go with it each time, and turn it back the next
			y.want(w)
		}
	}
}

// mayGo reports whether a call's keys are free of locks and of earlier calls, or else its deadline has passed.
func (y *lobby) mayGo(w *waiter, taken map[string]reference.Mode) bool {
	records := y.m.copy.Records()
	if s := w.Request.Step; records == nil || s != nil && s.Txn.Deadline < y.m.leader.entryTime() {
		return true
	}
	return !slices.ContainsFunc(w.needs, func(n reference.Need) bool {
		if y.wanted[string(n.Key)] || !taken[string(n.Key)].Admits(n.Mode) {
			return true
		}
		k, err := records.KeyState(n.Key)
		return err != nil || !k.Mode.Admits(n.Mode)
	})
}

// end has every caller that still waits told of the next epoch.
func (y *lobby) end() {
	for _, w := range y.waiters {
		y.m.notify(w.from)
	}
	for _, c := range y.ready {
		y.m.notify(c.from)
	}
	y.count(-y.bytes)
}
