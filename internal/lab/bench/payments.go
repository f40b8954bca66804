package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/client"
)

const (
	// An account opens with more than any run can take from it, so a payment that is short is a wrong answer.
	openingBalance, largestAmount = 1 << 50, 10_000
	// One payment in repeatEvery is sent again through another client after the run.
	repeatEvery = 100
)

// A txnDoor can make payments. StartTxn is as that of [client.Client].
type txnDoor interface {
	StartTxn(txn client.Txn, timeout time.Duration, done func(*client.TxnResult, error))
}

// A payment moves an amount between two accounts, and leaves a record. All three keys are given by their numbers.
type payment struct {
	from, to, record uint64
	amount           int64
}

// books are the load's own account of its payments, with which the union's balances must agree to the unit.
// Accounts have the lowest numbers among the keys, and records follow.
type books struct {
	*Load
	moved table[atomic.Int64] // by account: the sum of the payments that were made

	mu       sync.Mutex
	doubtful []uint64            // the records of payments whose outcome is unknown
	sample   map[uint64]uint64   // the revisions of some that were made, by record
	filling  map[uint64]*filling // by batch
}

func newBooks(l *Load) *books {
	b := &books{Load: l, moved: newTable[atomic.Int64](l.Accounts), sample: map[uint64]uint64{}, filling: map[uint64]*filling{}}
	if l.Tagged {
		l.checker.tagOf = b.accountOf
	}
	return b
}

// accountOf returns the account that a key is, or that pays if the key is a record.
func (b *books) accountOf(key uint64) uint64 {
	if key < uint64(b.Accounts) {
		return key
	}
	return b.payment(key).from
}

// payment derives a payment from the number of its record.
func (b *books) payment(record uint64) payment {
	n, accounts := noise(b.checker.mask(record)), uint64(b.Accounts)
	from := n.next() % accounts
	if b.Batch > 0 {
		shared := noise(b.checker.mask(b.batchOf(record)))
		from = shared.next() % accounts
	}
	return payment{from: from, to: (from + 1 + n.next()%(accounts-1)) % accounts, record: record, amount: 1 + int64(n.next()%largestAmount)}
}

// once returns a transaction that acts unless a record exists, and otherwise reads it.
func (b *books) once(record uint64, actions ...client.Action) client.Txn {
	key := b.key(record)
	return client.Txn{If: []client.Compare{client.Absent(key)}, Then: actions, Else: []client.Action{{Kind: client.Get, Key: key}}}
}

func (b *books) txn(p payment) client.Txn {
	return b.once(p.record,
		client.Action{Kind: client.Add, Key: b.key(p.from), By: -p.amount},
		client.Action{Kind: client.Add, Key: b.key(p.to), By: p.amount, Floor: client.NoFloor},
		client.Action{Kind: client.Put, Key: b.key(p.record), Value: b.recordOf(p)})
}

// transact is [driver.send] for a transaction.
func (d *driver) transact(txn client.Txn, then func(*client.TxnResult, error)) {
	d.door.(txnDoor).StartTxn(txn, d.Timeout, tracked(d, then))
}

func (b *books) open(d *driver, account uint64, then func(*client.Result, error)) {
	op := client.Op{Kind: client.Put, Key: b.key(account), Value: strconv.AppendInt(nil, openingBalance, 10)}
	d.door.Start(op, d.Timeout, tracked(d, then))
}

func (b *books) pay(d *driver, record uint64, then func(*client.Result, error)) {
	p := b.payment(record)
	if b.Batch > 0 {
		b.payInBatch(d, p, then)
		return
	}
	d.transact(b.txn(p), func(r *client.TxnResult, err error) {
		switch {
		case err != nil:
			b.noteFailure(p, err)
		case r.Branch != client.Then:
			b.checker.report("payment %d is new and has funds, but took the branch %v", record, r.Branch)
		default:
			b.enter(p, r.Revision)
		}
		then(new(client.Result), err)
	})
}

func (b *books) noteFailure(p payment, err error) {
	if errors.Is(err, client.ErrUnknown) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.doubtful = append(b.doubtful, p.record)
	}
}

func (b *books) enter(p payment, revision uint64) {
	b.moved.at(p.from).Add(-p.amount)
	b.moved.at(p.to).Add(p.amount)
	if p.record%repeatEvery == 0 {
		b.mu.Lock()
		b.sample[p.record] = revision
		b.mu.Unlock()
	}
}

// A check is a call by which the books are closed. It acts on its outcome if answered says that there is one.
type check func(d *driver, answered func(error) bool)

// close settles every doubt, repeats some payments, and then compares every balance. It fails if a call of its own does,
// since books that cannot be checked must not pass for right.
func (b *books) close(ctx context.Context) error {
	var payments, balances []check
	for _, record := range b.doubtful {
		payments = append(payments, func(d *driver, answered func(error) bool) { b.void(d, record, answered) })
	}
	for record, revision := range b.sample {
		payments = append(payments, func(d *driver, answered func(error) bool) { b.repeat(d, record, revision, answered) })
	}
	for account := range uint64(b.Accounts) {
		balances = append(balances, func(d *driver, answered func(error) bool) { b.compare(d, account, answered) })
	}
	b.doubtful, b.sample = nil, map[uint64]uint64{}
	for _, checks := range [][]check{payments, balances} {
		if err := b.perform(ctx, checks); err != nil {
			return fmt.Errorf("cannot check the books: %w", err)
		}
	}
	return nil
}

// perform makes some checks, and again those that are shed, as they may be just after an overload, unless all are.
func (b *books) perform(ctx context.Context, checks []check) error {
	var shed []check
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for i := 0; i < len(checks) && ctx.Err() == nil; i++ {
		d, c := b.drivers[rand.IntN(len(b.drivers))], checks[i]
		c(d, func(err error) bool {
			b.mu.Lock()
			defer b.mu.Unlock()
			if errors.Is(err, client.ErrOverloaded) && len(shed) < len(checks)-1 {
				shed = append(shed, c)
			} else if err != nil {
				fail(err)
			}
			return err == nil
		})
		d.drain(preloadWindow - 1)
	}
	if b.each(func(_ int, d *driver) { d.drain(0) }); ctx.Err() != nil || len(shed) == 0 {
		return context.Cause(ctx)
	}
	return b.perform(ctx, shed)
}

// void cancels a payment in doubt by creating its record empty, or else learns that it was made.
func (b *books) void(d *driver, record uint64, answered func(error) bool) {
	d.transact(b.once(record, client.Action{Kind: client.Put, Key: b.key(record)}), func(r *client.TxnResult, err error) {
		if answered(err) && r.Branch == client.Else {
			b.enter(b.payment(record), r.Effects[0].Revision)
		}
	})
}

func (b *books) repeat(d *driver, record, revision uint64, answered func(error) bool) {
	d.transact(b.txn(b.payment(record)), func(r *client.TxnResult, err error) {
		switch {
		case !answered(err):
		case r.Branch != client.Else:
			b.checker.report("payment %d was made at revision %d, and its repeat took the branch %v", record, revision, r.Branch)
		case r.Effects[0].Revision != revision || !bytes.Equal(r.Effects[0].Value, b.recordOf(b.payment(record))):
			b.checker.report("payment %d was made at revision %d, and has another record", record, revision)
		}
	})
}

func (b *books) compare(d *driver, account uint64, answered func(error) bool) {
	d.door.Start(client.Op{Kind: client.Get, Key: b.key(account)}, d.Timeout, tracked(d, func(r *client.Result, err error) {
		if want := strconv.FormatInt(openingBalance+b.moved.at(account).Load(), 10); answered(err) && string(r.Value) != want {
			b.checker.report("account %d holds %q, and its payments make %s", account, r.Value, want)
		}
	}))
}
