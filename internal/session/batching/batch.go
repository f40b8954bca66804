package batching

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// largestBatch leaves a transaction room for as many payees as records, and for the payer.
const largestBatch = (reference.MaxTxnKeys - 1) / 2

// A Door carries out the calls that transfers take. It fails them once the caller's time is over. It may end them on any goroutine.
type Door struct {
	Charter  func() *charter.Charter
	Now      func() time.Time
	Transact func(session.Txn, func(*session.TxnResult, error))
	Get      func(session.Op, func(*session.Result, error))
	// Probe waits until a key's shard seems to serve. It gives up while there is still time for other calls.
	Probe func(key []byte, done func(error))
	// Forbids returns a denial of a transfer that the caller may not make. It may be nil.
	Forbids func(*Transfer) error
	// IsBlind says that the caller may neither make any transfer nor read any record. The first copy of a named call then only closes it, and is denied.
	IsBlind bool

	// Name is the call's idempotency key, if it has one. Claim is then a Transact that nobody need log, and Self the client that sends both. See copies.go.
	Name  string
	Claim func(session.Txn, func(*session.TxnResult, error))
	Self  charter.ID

	began uint64 // the revision at which a named call began, once a payer's claim has shown it
}

// Start makes transfers that have passed [Check], and gives their outcomes in the same order. Each payer's are judged in order, and different payers' at once.
func (d Door) Start(transfers []Transfer, done func([]Outcome)) {
	outcomes, byPayer := make([]Outcome, len(transfers)), map[string]*payer{}
	var payers []*payer
	var twins batch // they share a record
	for i, fault := range faults(transfers) {
		t, o := &transfers[i], &outcomes[i]
		o.transfer, o.Err = t, fault
		switch {
		case t.fault() != "":
		case fault != nil:
			twins = append(twins, o)
		case byPayer[t.From] == nil:
			byPayer[t.From] = &payer{Door: d}
			payers = append(payers, byPayer[t.From])
			fallthrough
		default:
			byPayer[t.From].take(o)
		}
	}
	ended := afterAll(len(payers)+1, func() { done(outcomes) })
	d.lookUpBarred(twins, ended)
	var begun claim
	if d.Name != "" {
		begun = begunBy(transfers)
	}
	for _, p := range payers {
		p.done, p.begun = ended, begun
		p.begin()
	}
}

// afterAll returns a function that calls then once it has itself been called so often. For a count of 0 it calls then at once.
func afterAll(count int, then func()) func() {
	if count == 0 {
		then()
	}
	var calls atomic.Int64
	return func() {
		if calls.Add(1) == int64(count) {
			then()
		}
	}
}

// A batch is transfers that have no outcome yet. In a payer's queue, they have one floor.
type batch []*Outcome

// A payer sends its batches one at a time.
type payer struct {
	Door
	all                batch // in the caller's order
	allowed, forbidden batch // by the door
	queue              []batch
	done               func()

	begun     claim
	claimAt   []byte // the key with which the copies of a named call agree, or nil
	mustLook  bool   // another copy may have paid
	isAlone   bool   // it came first, and no other may pay
	onlyLooks bool   // it leaves the payments to another copy
	turns     turns
}

func (p *payer) take(o *Outcome) {
	if p.Forbids != nil {
		o.Err = p.Forbids(o.transfer)
	}
	if p.all = append(p.all, o); o.Err == nil {
		p.allowed = append(p.allowed, o)
	} else {
		p.forbidden = append(p.forbidden, o)
	}
}

// payReachable sends those of the payer's transfers whose shards serve. Transfers share a transaction only for speed, so they must not share an outage.
func (p *payer) payReachable() {
	type need struct {
		key   string
		users batch
		err   error
	}
	var needs []*need
	byShard := map[charter.Shard]*need{}
	union := p.Charter()
	for _, o := range p.allowed {
		record, payee := union.ShardOf([]byte(o.transfer.Record)), union.ShardOf([]byte(o.transfer.To))
		for i, shard := range slices.Compact([]charter.Shard{record, payee}) {
			if byShard[shard] == nil {
				byShard[shard] = &need{key: [...]string{o.transfer.Record, o.transfer.To}[i]}
				needs = append(needs, byShard[shard])
			}
			byShard[shard].users = append(byShard[shard].users, o)
		}
	}
	needs = slices.DeleteFunc(needs, func(n *need) bool { return len(n.users) == len(p.allowed) }) // nothing could go on without it
	ended := afterAll(len(needs), func() {
		for _, n := range needs {
			if n.err != nil {
				n.users.fail(n.err)
			}
		}
		p.pay(p.allowed.open())
	})
	for _, n := range needs {
		p.Probe([]byte(n.key), func(err error) {
			n.err = err
			ended()
		})
	}
}

// grouped puts one payer's transfers into as few batches as it can.
func grouped(all batch) (queue []batch) {
	var sum int64
	for _, o := range all {
		t, last := o.transfer, len(queue)-1
		if last < 0 || len(queue[last]) == largestBatch || queue[last][0].transfer.Floor != t.Floor || sum > math.MaxInt64-t.Amount {
			queue, sum, last = append(queue, nil), 0, last+1
		}
		queue[last], sum = append(queue[last], o), sum+t.Amount
	}
	return queue
}

func (o *Outcome) isOpen() bool { return o.Err == nil && o.found == nil }

// open returns the transfers that have neither failed nor been found.
func (b batch) open() batch {
	return slices.DeleteFunc(slices.Clone(b), func(o *Outcome) bool { return !o.isOpen() })
}

func (b batch) fail(err error) {
	for _, o := range b {
		o.Err = err
	}
}

// sendNext sends some batches, and then those that wait.
func (p *payer) sendNext(first ...batch) {
	p.queue = slices.DeleteFunc(slices.Concat(first, p.queue), func(b batch) bool { return len(b) == 0 })
	if len(p.queue) == 0 {
		p.lookUpBarred(p.forbidden, p.finish)
		return
	}
	b := p.queue[0]
	p.queue = p.queue[1:]
	p.transact(b, b.txn(), func(r *session.TxnResult, err error) { p.conclude(b, r, err) })
}

// txn puts each payee's records directly before its credit. That tells its shard which of them to mark: see [reference.Txn.Records].
func (b batch) txn() session.Txn {
	first := b[0].transfer
	txn := session.Txn{If: b.absent(), Then: make([]session.Action, 1, 2*len(b)+1)}
	txn.Then[0] = session.Action{Kind: reference.Add, Key: []byte(first.From), Floor: first.Floor}
	for i, o := range b {
		payee := o.transfer.To
		if slices.ContainsFunc(b[:i], func(earlier *Outcome) bool { return earlier.transfer.To == payee }) {
			continue
		}
		credit := session.Action{Kind: reference.Add, Key: []byte(payee), Floor: reference.NoFloor}
		for _, o := range b[i:] {
			if t := o.transfer; t.To == payee {
				txn.Then = append(txn.Then, session.Action{Kind: reference.Put, Key: []byte(t.Record), Value: t.Value()})
				credit.By += t.Amount
			}
		}
		txn.Then = append(txn.Then, credit)
		txn.Then[0].By -= credit.By
	}
	return txn
}

// absent returns the comparisons that hold if no record exists.
func (b batch) absent() []session.Compare {
	compares := make([]session.Compare, len(b))
	for i, o := range b {
		compares[i] = session.Compare{Key: []byte(o.transfer.Record), Target: reference.FieldCreated}
	}
	return compares
}

func (p *payer) conclude(b batch, r *session.TxnResult, err error) {
	mayBePaid := errors.Is(err, session.ErrDenied) || errors.Is(err, session.ErrMayHaveHappened) // before the rights were lost
	// These may be the fault of only some of the batch.
	isDivisible := mayBePaid || errors.Is(err, session.ErrInvalid) || err == nil && r.Branch == session.Short
	switch {
	case isDivisible && len(b) > 1:
		p.sendNext(b.halves()...)
	case mayBePaid:
		p.lookUp(b, func() {
			if b[0].found == nil && (b[0].Err == nil || errors.Is(b[0].Err, session.ErrDenied)) {
				b[0].Err = err
			}
			p.sendNext()
		})
	case err != nil:
		b.fail(err)
		p.sendNext()
	case r.Branch == session.Short:
		p.endShort(b, r)
	case r.Branch == session.Else:
		p.lookUp(b, func() { p.sendUnfound(b) })
	case r.Repeated:
		p.recallPaid(b)
	default:
		for _, o := range b {
			o.State, o.Revision, o.made = Paid, r.Revision, r
		}
		p.sendNext()
	}
}

func (b batch) halves() []batch { return []batch{b[:len(b)/2], b[len(b)/2:]} }

func (b batch) lacksFunds(r *session.TxnResult) bool {
	return r.Branch == session.Short && r.Fault == reference.Short && string(r.FaultKey) == b[0].transfer.From
}

// endShort ends transfers that are short. If that is for want of funds, the next is likely short too, and so then is any that is no smaller.
// So it goes by itself, with the comparisons of those that follow it. One transaction may then settle them all, where halving would take two for each.
func (p *payer) endShort(b batch, r *session.TxnResult) {
	for _, o := range b {
		o.State, o.Err = Short, errors.New(r.Shortfall())
	}
	if !b.lacksFunds(r) || len(p.queue) == 0 {
		p.sendNext()
		return
	}
	rest := slices.Concat(p.queue...)
	next, count := rest[0].transfer, 1
	for count < min(len(rest), largestBatch) && p.isShortWith(next, rest[count].transfer) {
		count++
	}
	run, txn := rest[:count], Alone(next)
	txn.If, p.queue = run.absent(), grouped(rest[count:])
	p.transact(run, txn, func(r *session.TxnResult, err error) {
		switch {
		case err == nil && run.lacksFunds(r):
			p.endShort(run, r)
		case count == 1 || err == nil && r.Branch != session.Else || errors.Is(err, session.ErrUnknown) && !errors.Is(err, session.ErrMayHaveHappened):
			p.queue = grouped(rest[1:])
			p.conclude(run[:1], r, err)
		default: // it has done nothing, and the cause may lie with any of them
			p.queue = nil
			p.sendNext(grouped(rest)...)
		}
	})
}

// isShortWith reports whether a later transfer must be short if one is, and its record is absent. After a restore, only its own transaction can show that it is unpaid.
func (p *payer) isShortWith(t, later *Transfer) bool {
	union := p.Charter()
	return later.Floor == t.Floor && later.Amount >= t.Amount && union.NewestRecovery(union.ShardOf([]byte(later.Record))) == nil
}

// sendUnfound follows the look-up of a batch of which some record exists.
func (p *payer) sendUnfound(b batch) {
	var rest batch
	hasHidden := false
	for _, o := range b {
		switch isHidden := errors.Is(o.Err, session.ErrDenied); {
		case o.found != nil, o.Err != nil && !isHidden:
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
}

// lookUp reads the records of some transfers. It gives an outcome to those whose records exist, and leaves each one's Err as that of its read.
func (d Door) lookUp(b batch, then func()) {
	ended := afterAll(len(b), then)
	for _, o := range b {
		d.readRecord(o, func() {
			if o.isOpen() && d.began != 0 {
				d.lookForDelete(o, ended)
			} else {
				ended()
			}
		})
	}
}

func (d Door) readRecord(o *Outcome, then func()) {
	d.Get(session.Op{Kind: reference.Get, Key: []byte(o.transfer.Record)}, func(r *session.Result, err error) {
		if o.Err = err; err == nil && r.Found {
			if o.State, o.Revision, o.found = Taken, r.Revision, r; bytes.Equal(r.Value, o.transfer.Value()) {
				o.State = Repeated
			}
		}
		then()
	})
}

// lookUpBarred ends transfers that this call will not send, for the reasons in their Errs. An earlier call may have made them.
func (d Door) lookUpBarred(b batch, then func()) {
	reasons := make([]error, len(b))
	for i, o := range b {
		reasons[i] = o.Err
	}
	d.lookUp(b, func() {
		for i, o := range b {
			switch {
			case errors.Is(o.Err, session.ErrDenied):
				o.Err = doubtOf(reasons[i], "its record may not be read")
			case o.Err != nil || o.found != nil:
			case session.MayHaveLost(d.Charter(), []byte(o.transfer.Record), d.Now()):
				o.Err = doubtOf(reasons[i], "an earlier one may have, and a restore may have lost its record")
			default:
				o.Err = reasons[i]
			}
		}
		then()
	})
}

// Alone returns the transaction that makes only one transfer.
func Alone(t *Transfer) session.Txn { return batch{{transfer: t}}.txn() }
