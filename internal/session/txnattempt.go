package session

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// A txnAttempt is one signed body on its way through its shards. It prepares them round by round until their votes decide it,
// and then carries the outcome to those that wait for it. Each step is a call, and is sent again like any other.
type txnAttempt struct {
	*coordinator
	body     reference.Txn
	lapsesAt time.Duration // about when the shards' clocks pass its deadline
	shards   []charter.Shard
	parts    []participant // by shard

	tally   reference.Tally
	votes   []*participant // in the order in which they first voted
	outcome *vote          // of a shard that has decided, or nil
	clock   reference.Time // the highest that a shard has shown
	open    int            // the participants that are being asked
	hasLeft bool
	isOver  bool
}

// A participant is one shard of an attempt.
type participant struct {
	*txnAttempt
	shard      *shard
	round      int // in which it is prepared
	expectedAt time.Duration

	isAsked  bool
	call     *call // nil while it is paused, or not being asked
	state    reference.State
	reached  reference.Time // its clock, in its last answer
	told     int            // how many of the attempt's votes it has been brought
	first    vote
	findings reference.Findings
}

// A vote is what a shard has signed in answer to a step.
type vote struct {
	epoch   *epoch.Certified
	vouches *epoch.Vouches
	answer  *frame.Answer
}

func (v *vote) receipt() reference.Receipt {
	return epoch.Carry(v.epoch, v.vouches, v.answer.Encoded, v.answer.Path)
}

// fewVotes is how many votes are brought to each shard. Three members log every receipt, so more than that go to one shard only,
// and its outcome to the rest. That takes a further round, where all to all would take the square of their number.
const fewVotes = 2

// advance takes whatever steps the votes so far call for.
func (a *txnAttempt) advance() {
	switch {
	case a.tally.IsDecided():
		a.spread()
	case a.open == 0:
		a.prepareNextRound()
	}
	// Only now may the caller hear of a commit, or its next add could get a lower revision. A retry waits too: it would take
	// its locks in another order, and must not hold a busy account while it waits for a shard that has stalled.
	if a.open == 0 {
		a.isOver = true
		a.conclude(a)
	}
}

func (a *txnAttempt) prepareNextRound() {
	next := math.MaxInt
	for i := range a.parts {
		if p := &a.parts[i]; p.state == reference.Unvoted {
			next = min(next, p.round)
		}
	}
	for i := range a.parts {
		if p := &a.parts[i]; p.round == next {
			p.ask()
		}
	}
}

func (a *txnAttempt) spread() {
	for i := range a.parts {
		if p := &a.parts[i]; p.isAwaited() && !p.isAsked && (a.outcome != nil || len(a.votes) <= 1+fewVotes || p == a.votes[0]) {
			p.ask()
		}
	}
}

// isAwaited reports whether a shard has more to say before the caller may hear of a decision. Its clock must have reached the revision,
// even if this client has never asked it: others may have carried the attempt there, or an earlier one with its idempotency key.
func (p *participant) isAwaited() bool {
	return p.state == reference.Prepared || p.isBehind() || p.mustVote()
}

func (p *participant) isBehind() bool { return uint64(p.reached) < p.tally.Revision }

// mustVote reports whether the shard is still to be prepared. A repeat may be turned down for what the first has done, such as creating a key.
// So no such verdict stands until the shard with the memo has voted.
func (p *participant) mustVote() bool {
	isTurnedDown := p.tally.Cause == reference.CauseDenied || p.tally.Cause == reference.CauseTooLarge
	return p.state == reference.Unvoted && (!p.tally.IsDecided() || isTurnedDown && p.keepsMemo())
}

func (p *participant) keepsMemo() bool {
	return p.body.Idempotency.IsSet() && p.s.charter().ShardOf(p.body.LowestKey()) == p.shard.id
}

func (p *participant) ask() {
	p.isAsked = true
	p.open++
	p.step()
}

// step makes the participant's next call. Once an attempt has left, its steps go before other calls, since it may hold locks.
func (p *participant) step() {
	s, now := p.s, p.s.host.Now()
	c := &call{shard: p.shard, startedAt: now, deadline: p.deadline, step: p, done: p.ended}
	if p.mustVote() && !p.isUncheckedOn(p.shard.id) { // or else it lapses
		c.request, c.value = p.body.Prepare(s.charter(), p.shard.id, p.values, p.news()...)
	} else {
		c.request = p.body.Ask(s.signer.Member, p.shard.id, p.news()...)
	}
	s.host.Random(c.request.Nonce[:])
	if p.hasLeft {
		c.state = resending
	}
	p.call = c
	s.enter(c, now)
}

// news returns the receipts that the next step brings, and takes them as told.
func (p *participant) news() (receipts []reference.Receipt) {
	isLast := len(p.votes) == len(p.parts)-1 // with all the other votes, it prepares and decides in one step
	switch {
	case p.outcome != nil:
		return []reference.Receipt{p.outcome.receipt()}
	case p.state == reference.Unvoted && !isLast:
		return nil
	}
	for size := 0; p.told < len(p.votes) && size < reference.MaxSteps/2; p.told++ {
		if voter := p.votes[p.told]; voter != p {
			receipts = append(receipts, voter.first.receipt())
			size += receipts[len(receipts)-1].Size()
		}
	}
	return receipts
}

// take acts on the answer to a step.
func (p *participant) take(v vote) {
	a, said, was := p.txnAttempt, v.answer.Result.Vote, p.state
	if said == nil || said.Txn != a.body.ID() {
		p.s.giveUp(p.call, ErrRefused, "it gave no vote, but said: "+v.answer.Result.Status.String())
		return
	}
	if !a.mayEndIn(&said.Verdict) {
		p.s.giveUp(p.call, ErrRefused, "its members have signed a verdict that the transaction cannot have")
		return
	}
	p.s.end(p.call, nil, nil)
	p.reached, a.clock = v.answer.Result.Clock, max(a.clock, v.answer.Result.Clock)
	a.tally.Count(&a.body, a.shards, p.shard.id, said)
	hasLostItsVote := said.IsDecided() && said.State != a.tally.State || said.State < was
	if hasLostItsVote || a.tally.State == reference.Forgotten {
		a.tally.Verdict = reference.Verdict{State: reference.Forgotten}
		a.fail(failure(ErrUnknown, p.shard, "it no longer knows the transaction, as it answered long after the deadline, or has been recovered"))
		return
	}
	if p.state = said.State; was == reference.Unvoted && p.state != was {
		p.first, p.findings, a.votes = v, said.Findings, append(a.votes, p)
		if p.state == reference.Aborted && p.keepsMemo() { // its cause is the one that counts, as that of a receipt's first vote is
			a.tally.Verdict, a.votes[0], a.votes[len(a.votes)-1] = said.Verdict, p, a.votes[0]
		}
	}
	if said.IsDecided() && a.outcome == nil {
		a.outcome = &v
	}
	// A shard does not move if its clock lags, if the votes did not fit in one step, or if it has passed over one whose councillors are retired.
	if p.state == reference.Unvoted { // it keeps no votes either
		p.told = 0
	}
	if p.state == was && p.isAwaited() {
		p.s.txns.paused = append(p.s.txns.paused, p)
		return
	}
	p.isAsked = false
	a.open--
	a.advance()
}

// mayEndIn reports whether the transaction has what a verdict speaks of. Only colluders sign any other, but no caller would be ready for it.
func (a *txnAttempt) mayEndIn(v *reference.Verdict) bool {
	if v.Cause == reference.CauseRepeated && len(a.txn.IdempotencyBody) > 0 && a.txn.isTentative { // it may look for the memo of one with other actions
		return v.Refusal().Fault.Aborts() == reference.CauseNone && (!v.Else || len(a.body.If) > 0)
	}
	isImpossible := func(f reference.Refusal) bool {
		return f != reference.Refusal{} && !slices.ContainsFunc(a.body.Actions, func(action reference.Action) bool {
			return action.Op == reference.Add || action.Op == reference.Put && f.Fault == reference.Forbidden || action.Op == reference.Get && f.Fault == reference.Oversized
		})
	}
	isMadeThoughForbidden := v.IsDecided() && v.Refusal().Fault.Aborts() != reference.CauseNone
	return (!v.Else || len(a.body.If) > 0) && !slices.ContainsFunc(v.Refusals[:], isImpossible) && !isMadeThoughForbidden
}

func (p *participant) ended(_ *Result, err error) {
	if p.call = nil; err != nil {
		p.fail(err)
	}
}

// fail ends the transaction for the failure of a step. Its shards end the attempt by themselves.
func (a *txnAttempt) fail(err error) {
	a.isOver = true
	isBehind := false
	for i := range a.parts {
		isBehind = isBehind || a.parts[i].isBehind()
		if c := a.parts[i].call; c != nil {
			a.s.end(c, nil, nil)
		}
	}
	why := strings.TrimPrefix(err.Error(), ErrUnknown.Error())
	switch {
	case !errors.Is(err, ErrUnknown), a.tally.Cause == reference.CauseRepeated && isBehind:
	case a.tally.Cause == reference.CauseRepeated: // the first is committed, whatever becomes of this one's locks
		a.done(newTxnResult(a), nil)
		return
	case a.tally.State == reference.Aborted || !a.txn.LeavesTrace():
		err = fmt.Errorf("%w%s", ErrRefused, why)
	}
	a.done(nil, err)
}
