package batching

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// largestBatch leaves a transaction room for as many payees as records, and for the payer.
const largestBatch = (reference.MaxTxnKeys - 1) / 2

// A Door carries out the calls that transfers take. It fails them once the caller's time is over. It may end them on any goroutine.
type Door struct {
	Transact func(session.Txn, func(*session.TxnResult, error))
	Get      func(key []byte, done func(*session.Result, error))
}

// Start makes transfers that have passed [Check], and gives their outcomes in the same order. Each payer's are judged in order, and different payers' at once.
func (d Door) Start(transfers []Transfer, done func([]Outcome)) {
	outcomes, byPayer := make([]Outcome, len(transfers)), map[string]*payer{}
	var payers []*payer
	for i := range transfers {
		t := &transfers[i]
		if outcomes[i].transfer = t; byPayer[t.From] == nil {
			byPayer[t.From] = &payer{Door: d}
			payers = append(payers, byPayer[t.From])
		}
		byPayer[t.From].take(&outcomes[i])
	}
	ended := afterAll(len(payers), func() { done(outcomes) })
	for _, p := range payers {
		p.done = ended
		p.sendNext()
	}
}

// afterAll returns a function that calls then once it has itself been called so often.
func afterAll(count int, then func()) func() {
	var calls atomic.Int64
	return func() {
		if calls.Add(1) == int64(count) {
			then()
		}
	}
}

// A batch is transfers of one payer, with one floor, that have no outcome yet.
type batch []*Outcome

// A payer sends its batches one at a time.
type payer struct {
	Door
	queue []batch
	sum   int64 // of the last batch, while they are being taken
	done  func()
}

func (p *payer) take(o *Outcome) {
	t, last := o.transfer, len(p.queue)-1
	if last < 0 || len(p.queue[last]) == largestBatch || p.queue[last][0].transfer.Floor != t.Floor || p.sum > math.MaxInt64-t.Amount {
		p.queue, p.sum, last = append(p.queue, nil), 0, last+1
	}
	p.queue[last], p.sum = append(p.queue[last], o), p.sum+t.Amount
}

// sendNext sends some batches, and then those that wait.
func (p *payer) sendNext(first ...batch) {
	p.queue = slices.DeleteFunc(slices.Concat(first, p.queue), func(b batch) bool { return len(b) == 0 })
	if len(p.queue) == 0 {
		p.done()
		return
	}
	b := p.queue[0]
	p.queue = p.queue[1:]
	p.Transact(b.txn(), func(r *session.TxnResult, err error) { p.conclude(b, r, err) })
}

func (b batch) txn() session.Txn {
	first := b[0].transfer
	adds := []session.Action{{Kind: reference.Add, Key: []byte(first.From), Floor: first.Floor}}
	txn := session.Txn{If: make([]session.Compare, len(b)), Then: make([]session.Action, len(b), 2*len(b)+1)}
	for i, o := range b {
		t, record := o.transfer, []byte(o.transfer.Record)
		txn.If[i] = session.Compare{Key: record, Target: reference.FieldCreated}
		txn.Then[i] = session.Action{Kind: reference.Put, Key: record, Value: t.Value()}
		payee := slices.IndexFunc(adds, func(a session.Action) bool { return string(a.Key) == t.To })
		if payee < 0 {
			payee, adds = len(adds), append(adds, session.Action{Kind: reference.Add, Key: []byte(t.To), Floor: reference.NoFloor})
		}
		adds[0].By -= t.Amount
		adds[payee].By += t.Amount
	}
	txn.Then = append(txn.Then, adds...)
	return txn
}

func (p *payer) conclude(b batch, r *session.TxnResult, err error) {
	// These may be the fault of only some of the batch.
	isDivisible := errors.Is(err, session.ErrDenied) || errors.Is(err, session.ErrInvalid) || err == nil && r.Branch == session.Short
	switch {
	case isDivisible && len(b) > 1:
		p.sendNext(b.halves()...)
	case errors.Is(err, session.ErrDenied): // it may have been paid before the rights were lost
		p.lookUp(b, err)
	case err != nil:
		for _, o := range b {
			o.Err = err
		}
		p.sendNext()
	case r.Branch == session.Short:
		b[0].State, b[0].Err = Short, errors.New(r.Shortfall())
		p.sendNext()
	case r.Branch == session.Else:
		p.lookUp(b, nil)
	default:
		for _, o := range b {
			o.State, o.Revision, o.made = Paid, r.Revision, r
		}
		p.sendNext()
	}
}

func (b batch) halves() []batch { return []batch{b[:len(b)/2], b[len(b)/2:]} }

// lookUp reads the records of a batch that has not been made. Unless it was denied, some of them exist, and the rest is sent again.
func (p *payer) lookUp(b batch, denial error) {
	ended := afterAll(len(b), func() {
		var rest batch
		hasHidden := false
		for _, o := range b {
			switch isHidden := errors.Is(o.Err, session.ErrDenied); {
			case o.found != nil, o.Err != nil && !isHidden:
			case denial != nil:
				o.Err = denial
			case isHidden && len(b) == 1:
				o.Err = ErrRecordHidden
			default:
				o.Err, rest, hasHidden = nil, append(rest, o), hasHidden || isHidden
			}
		}
		if hasHidden { // only by itself does a payment find out whether such a record exists
			p.sendNext(rest.halves()...)
		} else {
			p.sendNext(rest)
		}
	})
	for _, o := range b {
		p.Get([]byte(o.transfer.Record), func(r *session.Result, err error) {
			if o.Err = err; err == nil && r.Found {
				if o.State, o.Revision, o.found = Taken, r.Revision, r; bytes.Equal(r.Value, o.transfer.Value()) {
					o.State = Repeated
				}
			}
			ended()
		})
	}
}

// Alone returns the transaction that makes only one transfer.
func Alone(t *Transfer) session.Txn { return batch{{transfer: t}}.txn() }
