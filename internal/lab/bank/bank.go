// Package bank makes payments through the HTTP API of a union's gateways, and checks that none is lost, torn or paid twice.
// It needs nothing else of the union, so the gateways may be those of an earlier release.
package bank

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/internal/lab"
)

const (
	accounts      = 24
	opening       = 1_000_000_000 // so that no account runs short
	payersOfFirm  = 4
	repeatsAtOnce = 16
	pause         = 20 * time.Millisecond // after a call that has failed
)

// A Bank is all the payments that were ever sent to one union. It can be saved as JSON. Its methods must not overlap.
type Bank struct{ Payments []*Payment }

func account(number int) string { return fmt.Sprint("acct/", number) }

// Open opens the accounts.
func (b *Bank) Open(ctx context.Context, g lab.Gateway) error {
	for i := range accounts {
		if _, err := g.Call(ctx, http.MethodPut, "/v1/kv/"+account(i), fmt.Append(nil, opening)); err != nil {
			return err
		}
	}
	return nil
}

// A Load is payments that are being made.
type Load struct {
	stop    context.CancelFunc
	running sync.WaitGroup

	mu       sync.Mutex
	answered int
	wrong    error // the first answer that no payment should get
}

// Start has each gateway's firm make payments, without repeating any. The bank must be left alone until the load has stopped.
func (b *Bank) Start(ctx context.Context, gateways []lab.Gateway) *Load {
	l := new(Load)
	going, stop := context.WithCancel(ctx)
	l.stop = stop
	for _, g := range slices.Repeat(gateways, payersOfFirm) {
		l.running.Go(func() {
			for going.Err() == nil {
				l.mu.Lock()
				p := b.next(g.Firm)
				l.mu.Unlock()
				err := p.send(ctx, g)
				if l.count(err); err != nil {
					_ = lab.Sleep(going, pause)
				}
			}
		})
	}
	return l
}

func (l *Load) count(err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.answered++
	} else if l.wrong == nil && !errors.Is(err, errNoAnswer) {
		l.wrong = err
	}
}

func (b *Bank) next(firm string) *Payment {
	number := len(b.Payments)
	rng := rand.New(rand.NewPCG(uint64(number), 0))
	pair := rng.Perm(accounts)
	p := &Payment{Number: number, Firm: firm, Kind: kinds[number%len(kinds)], From: pair[0], To: pair[1], Amount: 1 + rng.IntN(100_000)}
	b.Payments = append(b.Payments, p)
	return p
}

// Await returns once so many more payments have been answered.
func (l *Load) Await(ctx context.Context, more int) error {
	count := func() int {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.answered
	}
	for want := count() + more; count() < want; {
		if err := lab.Sleep(ctx, time.Millisecond); err != nil {
			return fmt.Errorf("%d of %d payments have not been answered: %w", want-count(), more, err)
		}
	}
	return nil
}

// Stop waits for the payments that are under way. It returns an error if any has got a wrong answer.
func (l *Load) Stop() error {
	l.stop()
	l.running.Wait()
	return l.wrong
}

// Unanswered counts the payments whose outcome no caller has heard.
func (b *Bank) Unanswered() (count int) {
	for _, p := range b.Payments {
		if p.Revision == 0 {
			count++
		}
	}
	return count
}

// Repeat sends every payment of some gateways' firms again, until it has an answer. One that had an answer must get the same.
func (b *Bank) Repeat(ctx context.Context, gateways []lab.Gateway) error {
	repeats, ctx := errgroup.WithContext(ctx)
	repeats.SetLimit(repeatsAtOnce)
	for _, p := range b.Payments {
		if i := slices.IndexFunc(gateways, func(g lab.Gateway) bool { return g.Firm == p.Firm }); i >= 0 {
			repeats.Go(func() error { return persist(ctx, func() error { return p.send(ctx, gateways[i]) }) })
		}
	}
	return repeats.Wait()
}

// persist makes a call until it has an answer, whether right or wrong.
func persist(ctx context.Context, call func() error) error {
	var last error
	for {
		err := call()
		if !errors.Is(err, errNoAnswer) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if lab.Sleep(ctx, pause) != nil {
			return last
		}
	}
}

// Audit reads every record and account. Each answered payment must have its record, no record may have been written twice,
// and the accounts must hold just what the records say. It returns how many payments were made.
func (b *Bank) Audit(ctx context.Context, g lab.Gateway) (made int, err error) {
	var keys []string
	for _, p := range b.Payments {
		keys = append(keys, p.record())
	}
	for i := range accounts { // last, since reading a record waits for its payment to end
		keys = append(keys, account(i))
	}
	found, err := readAll(ctx, g, keys)
	if err != nil {
		return 0, err
	}
	var balances [accounts]int
	for i, p := range b.Payments {
		switch r := found[i]; {
		case p.Revision != 0 && r.Revision != p.Revision:
			return 0, fmt.Errorf("%+v is lost or was made again: its record is %+v", *p, r)
		case r.Version > 1:
			return 0, fmt.Errorf("%+v was made %d times", *p, r.Version)
		case r.Version == 1:
			made++
			balances[p.From] -= p.moves()
			balances[p.To] += p.moves()
		}
	}
	for i, r := range found[len(b.Payments):] {
		if want := fmt.Sprint(opening + balances[i]); r.Value != want {
			return 0, fmt.Errorf("a payment is torn: %s holds %q, and by the records should hold %s", account(i), r.Value, want)
		}
	}
	return made, nil
}

// Provoke reads the accounts until a server that has been told to lie has done so, and returns the proof against it.
func Provoke(ctx context.Context, g lab.Gateway, liar string) (proof []byte, err error) {
	for {
		for i := range accounts {
			_, _ = g.Call(ctx, http.MethodGet, "/v1/kv/"+account(i), nil) // only to give it its chance
		}
		id, err := g.FindEvidence(ctx, liar, "deviation")
		if err == nil {
			return g.EvidenceFile(ctx, id)
		}
		if lab.Sleep(ctx, pause) != nil {
			return nil, err
		}
	}
}
