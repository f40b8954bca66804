package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/reference/referencetest"
)

const accounts, openingBalance = 5, 100

// payments are the transactions that clients have asked for, and what they were told. books.go judges them.
type payments struct {
	made      []*payment
	sightings []sighting
	known     [accounts]uint64 // the highest revision of each account of which any client has learnt
	overheard []frame.Call     // steps, for a rogue coordinator to misuse
}

// A payment moves an amount, and puts a record. If it is guarded it does so only if there is no such record, and may be repeated.
type payment struct {
	record    string
	from, to  int
	amount    int64
	isGuarded bool

	paidAt     []uint64 // the revisions at which a client was told that it was made
	foundAt    uint64   // or that it had been made before
	mayBeMade  int      // the calls for it whose outcome is not known to be otherwise
	annotation string
}

// A sighting is a balance that a client has read.
type sighting struct {
	account       int
	balance       string
	revision      uint64 // of its version
	atLeast, asOf uint64 // the revision that was known when the read began, and that of the read if it has one
}

func (w *world) account(i int) []byte {
	return []byte(referencetest.Key(w.charter, charter.Shard(i%w.shards), fmt.Sprint("account", i)))
}

func (w *world) beginPayments() {
	open := session.Txn{If: []session.Compare{{Key: w.account(0), Target: reference.FieldCreated}}}
	for i := range accounts {
		open.Then = append(open.Then, session.Action{Kind: reference.Put, Key: w.account(i), Value: fmt.Append(nil, openingBalance)})
	}
	isOpen := false
	w.untilButInLulls(w.callEvery, func() bool {
		if !isOpen {
			w.transact(open, func(_ *session.TxnResult, err error) { isOpen = isOpen || err == nil })
			return w.isCalm()
		}
		for range pick(w, 0, 1, 1, 4) {
			w.after(w.spread(w.callEvery, 6), pick(w, w.pay, w.pay, w.pay, w.pay, w.readBalance, w.readAllBalances, w.misuse))
		}
		return w.isCalm()
	})
}

func (w *world) transact(t session.Txn, done func(*session.TxnResult, error)) {
	timeout := pick(w, 100*time.Millisecond, 3*time.Second, 15*time.Second) // one that gives up is a coordinator that has died
	for _, p := range pick(w, w.clients...).running {
		p.do(func() { p.session.StartTxn(t, timeout, done) })
	}
}

func (w *world) newPayment() *payment {
	from := w.rand.IntN(accounts)
	y := &payment{
		record: referencetest.Key(w.charter, pick(w, w.ledgers...).shard, fmt.Sprint("payment", len(w.payments.made))),
		from:   from, to: (from + 1 + w.rand.IntN(accounts-1)) % accounts, amount: 1 + w.rand.Int64N(60), isGuarded: !w.oneIn(4),
		annotation: strings.Repeat(".", pick(w, 0, 0, 40, w.largeValue/10)),
	}
	w.payments.made = append(w.payments.made, y)
	return y
}

func (w *world) pay() { w.ask(w.newPayment()) }

func (w *world) ask(y *payment) {
	t := session.Txn{Then: []session.Action{
		{Kind: reference.Add, Key: w.account(y.from), By: -y.amount},
		{Kind: reference.Add, Key: w.account(y.to), By: y.amount, Floor: reference.NoFloor},
		{Kind: reference.Put, Key: []byte(y.record), Value: []byte(y.record + y.annotation)},
	}}
	if y.isGuarded {
		t.If, t.Else = []session.Compare{{Key: []byte(y.record), Target: reference.FieldCreated}}, []session.Action{{Kind: reference.Get, Key: []byte(y.record)}}
	}
	if w.oneIn(4) { // so that the calls on one key meet locks
		t.Then = append(t.Then, session.Action{Kind: reference.Get, Key: []byte(referencetest.Key(w.charter, 0, "busy0"))})
	}
	y.mayBeMade++
	w.transact(t, func(r *session.TxnResult, err error) {
		w.notePayment(y, r, err)
		if y.isGuarded && !w.isCalm() && (err != nil || w.oneIn(4)) {
			w.after(w.spread(time.Second, 8), func() { w.ask(y) })
		}
	})
}

func (w *world) notePayment(y *payment, r *session.TxnResult, err error) {
	if errors.Is(err, session.ErrUnknown) {
		w.result.Counts["payments unknown"]++
		return
	}
	if y.mayBeMade--; err != nil {
		w.result.Counts["payments refused"]++
		return
	}
	w.result.Counts["payments "+r.Branch.String()]++
	var revision uint64
	switch {
	case r.Branch == session.Then:
		revision, y.paidAt = r.Revision, append(y.paidAt, r.Revision)
	case r.Branch == session.Else && len(r.Unread()) == 0:
		revision, y.foundAt = r.Effects[0].Revision, r.Effects[0].Revision
		if string(r.Effects[0].Value) != y.record+y.annotation {
			w.breach(allOrNone, "the record %s has the wrong value", y.record)
		}
	}
	known := &w.payments.known
	known[y.from], known[y.to] = max(known[y.from], revision), max(known[y.to], revision)
}

// readBalance reads the newest payment's record, and then a balance that must have that payment if the record did.
func (w *world) readBalance() {
	if len(w.payments.made) == 0 {
		return
	}
	y, known := w.payments.made[len(w.payments.made)-1], &w.payments.known
	w.get([]byte(y.record), func(record *session.Result) {
		atLeast := max(known[y.to], record.Revision)
		w.get(w.account(y.to), func(r *session.Result) {
			w.see(sighting{y.to, string(r.Value), r.Revision, atLeast, r.Revision})
		})
	})
}

func (w *world) get(key []byte, then func(*session.Result)) {
	for _, p := range pick(w, w.clients...).running {
		p.after(0, func() {
			p.session.Start(session.Op{Kind: reference.Get, Key: key}, 5*time.Second, func(r *session.Result, err error) {
				if err == nil {
					then(r)
				}
			})
		})
	}
}

func (w *world) see(s sighting) {
	w.result.Counts["balances read"]++
	w.payments.sightings, w.payments.known[s.account] = append(w.payments.sightings, s), max(w.payments.known[s.account], s.revision)
}

func (w *world) readAllBalances() {
	var t session.Txn
	for i := range accounts {
		t.Then = append(t.Then, session.Action{Kind: reference.Get, Key: w.account(i)})
	}
	known := w.payments.known
	w.transact(t, func(r *session.TxnResult, err error) {
		for i := 0; err == nil && len(r.Unread()) == 0 && i < accounts; i++ {
			w.see(sighting{i, string(r.Effects[i].Value), r.Effects[i].Revision, known[i], r.Revision})
		}
	})
}

func (w *world) overhearSteps(f *frame.Requests) {
	const kept = 64
	for _, c := range f.Calls {
		if c.Request.Step != nil && c.Request.Step.Txn != nil {
			w.payments.overheard = append(w.payments.overheard, c)
		}
	}
	if n := len(w.payments.overheard); n > kept { // a few stay for long
		w.payments.overheard = slices.Delete(w.payments.overheard, pick(w, 1, kept/4, kept/4, kept/4), kept/2)
	}
}

// misuse is a rogue coordinator. It signs two bodies with one nonce, with any deadline and decider, and prepares them on any shards, in any
// order and at any time. It brings them the receipts of other steps, and sends other coordinators' steps again, much later.
func (w *world) misuse() {
	client, y := pick(w, w.clients...), w.newPayment()
	y.isGuarded, y.mayBeMade = true, 1
	values := []reference.Value{2: reference.NewValue([reference.SaltSize]byte{1}, []byte(y.record+y.annotation))}
	calls := slices.Clone(w.payments.overheard)
	for _, seniority := range []time.Duration{0, time.Hour} {
		t := &reference.Txn{
			Client: client.ID, Seniority: seniority, Deadline: reference.TimeOf(dawn.Add(w.now + pick(w, w.upTo(2*time.Second), w.upTo(2*time.Second), time.Hour))),
			If: []reference.Comparison{{Key: []byte(y.record), Field: reference.FieldCreated}},
			Actions: []reference.Action{
				{Op: reference.Add, Key: w.account(y.from), By: -y.amount},
				{Op: reference.Add, Key: w.account(y.to), By: y.amount, Floor: reference.NoFloor},
				{Op: reference.Put, Key: []byte(y.record)},
			},
		}
		t.Birth, t.DecidingKey = t.EarliestBirth(), pick(w, t.Actions...).Key
		if t.Actions[2].SetValue(values[2]); t.Close() != nil {
			panic("the rogue's transaction is malformed")
		}
		reference.SignTxns(charter.NewSigner(w.charter, chartertest.KeyOf(w.charter, client.ID)), []*reference.Txn{t})
		for range w.rand.IntN(5) {
			var c frame.Call
			if c.Request, c.Value = t.Prepare(w.charter, pick(w, w.ledgers...).shard, values); len(calls) > 0 {
				c.Request.Step.Receipts = pick(w, calls...).Request.Step.Receipts
			}
			w.sendStep(client, c, w.spread(time.Second, 8))
		}
	}
	if len(calls) > 0 {
		w.sendStep(client, pick(w, calls...), w.spread(w.stormFor, 8))
	}
}

func (w *world) sendStep(client *machine, c frame.Call, delay time.Duration) {
	w.after(delay, func() {
		e := w.ledgers[c.Request.Step.Shard].present
		c.Epoch, c.Request.Client = e.Number, client.ID
		for _, p := range client.running {
			p.Send(transport.Peer{Member: e.Leader()}, &frame.Requests{Calls: []frame.Call{c}})
		}
	})
}
