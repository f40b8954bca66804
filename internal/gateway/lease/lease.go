// Package lease keeps etcd's leases as ordinary records, under a prefix that only their firm may write. All are in one shard.
//
//	term/ID   the lease's term in seconds, or 0 once it is closing. Each renewal stamps it (stamps.go), or before rules 6 writes it again.
//	keys/ID   the keys that may have the lease. Each put with the lease writes it again, in the put's transaction.
//	term/late/GATEWAY   the leases whose renewals are late at that gateway (late.go).
//	beacon    an empty record, whose stamp stands for that at the quota (atquota.go).
//
// A key has the lease for as long as its value's salt names it ([session.LeaseIn]). A lease ends in one transaction with those keys.
// No record holds a time: each of the firm's gateways counts how long it has seen a term unrenewed (expiry.go), and any may end the lease.
package lease

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/tuning"
	"quayside.example/ledgerwatch/reference"
)

// An ID names a lease within its firm.
type ID = int64

// The bounds on a term, in seconds, are etcd's. A shorter one is raised.
const (
	MinTerm = 2
	MaxTerm = 9_000_000_000
)

// The errors of this package. A call that returns one has had no effect.
var (
	ErrNotFound = errors.New("no such lease")
	ErrExists   = errors.New("the lease exists")
	ErrLongTerm = errors.New("the term is too long")
	// ErrUnprepared wraps the failure of a write that only prepares for the caller's, and so may be in doubt itself.
	ErrUnprepared = errors.New("cannot prepare the lease for its first key")
	ErrContended  = fmt.Errorf("%w (its time ran out while others changed the lease or the keys)", client.ErrRefused)
)

// A Writer makes a single operation in the name of a call's caller.
type Writer interface {
	Write(client.Op) (*client.Result, error)
}

// A Committer does so with a transaction.
type Committer interface {
	Commit(client.Txn) (*client.TxnResult, error)
}

// A store is what a [Book] needs of its [client.Client].
type store interface {
	Charter() *charter.Charter
	Isolation() client.Isolation
	Do(context.Context, client.Op) (*client.Result, error)
	Range(context.Context, client.Range) (*client.Listing, error)
	Page(context.Context, charter.Shard, reference.Query, string) (*export.Page, error)
	Watch(context.Context, client.Feed) (*client.Watcher, error)
}

// A Book is one gateway's access to its firm's leases. It is safe for concurrent use.
type Book struct {
	client      store
	self        *charter.Member
	prefix      string // of all the firm's keys for leases
	terms, keys string
	trial       string // a key that is put only to see whether the quota allows that
	beacon      []byte
	beaconAt    atomic.Uint64 // its revision, or 0 while that is unknown
	wake        chan struct{}
	endings     chan struct{} // a place for each that is under way
	renewals    chan struct{} // likewise
	expiring    sync.WaitGroup

	timer    func() time.Duration
	mu       sync.Mutex
	counting countdown
}

// NewBook returns the leases of a client's firm. They end only while [Book.Expire] runs at some gateway of that firm.
func NewBook(c *client.Client, self *charter.Member) *Book {
	tagged := c.Charter().LeasesOf(self.Firm)
	prefix, _, _ := strings.Cut(tagged, "{")
	return &Book{
		client: c, self: self, prefix: prefix, terms: tagged + "term/", keys: tagged + "keys/", trial: tagged + "trial", beacon: []byte(tagged + "beacon"),
		wake: make(chan struct{}, 1), endings: make(chan struct{}, mostEndings), renewals: make(chan struct{}, mostRenewals),
		timer: tuning.StartTimer(),
	}
}

func keyOf(prefix string, id ID) []byte { return fmt.Appendf(nil, "%s%016x", prefix, uint64(id)) }

func (b *Book) idOf(termKey []byte) (ID, bool) {
	id, err := strconv.ParseUint(string(termKey[len(b.terms):]), 16, 64)
	return ID(id), err == nil && len(termKey) == len(b.terms)+16
}

// termIn returns 0 for a lease that is absent or closing.
func termIn(value []byte) int64 {
	seconds, _ := strconv.ParseInt(string(value), 10, 64)
	return min(max(seconds, 0), MaxTerm)
}

// A Lease is what a call has found.
type Lease struct {
	ID       ID
	Term     int64  // in seconds
	Revision uint64 // at which it was so

	written   uint64 // the revision of its record
	isStamped bool
}

// Grant makes a lease. With an ID of 0 it draws one.
func (b *Book) Grant(ctx context.Context, w Writer, id ID, term int64) (Lease, error) {
	if term > MaxTerm {
		return Lease{}, ErrLongTerm
	}
	for id == 0 {
		id = rand.Int64()
	}
	term = max(term, MinTerm)
	defer b.rouse()
	b.keepBeacon(ctx)
	wrote, err := w.Write(client.Op{Kind: client.Put, Key: keyOf(b.terms, id), Value: b.termValue(term), If: true})
	switch {
	case err != nil:
		return Lease{}, err
	case wrote.Conflict:
		return Lease{}, ErrExists
	}
	return Lease{ID: id, Term: term, Revision: wrote.Index}, nil
}

// Renew begins a lease's term again. Given what the last renewal returned, and not only an ID, it usually needs no read.
//
// Its operations go before all others. Even if it fails, the holder has shown that it lives, so this gateway counts the whole term again.
func (b *Book) Renew(ctx context.Context, w Writer, l Lease) (Lease, error) {
	release := b.Hold(l.ID)
	err := b.inTurn(ctx, func() error {
		return Retry(ctx, func() (isDone bool, err error) {
			l, err = b.tryRenewal(w, l)
			return l.Term != 0, err
		})
	})
	release(err != nil && !errors.Is(err, ErrNotFound))
	return l, err
}

func (b *Book) changeCount(change func(*countdown)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.counting)
}

// inTurn bounds the renewals that are under way, or a flood of them would keep all other calls waiting.
func (b *Book) inTurn(ctx context.Context, renew func() error) error {
	select {
	case b.renewals <- struct{}{}:
		defer func() { <-b.renewals }()
		return renew()
	case <-ctx.Done():
		return client.ErrOverloaded
	}
}

// tryRenewal returns a lease with only its ID, unless it has renewed it.
func (b *Book) tryRenewal(w Writer, l Lease) (Lease, error) {
	key, unknown := keyOf(b.terms, l.ID), Lease{ID: l.ID}
	if l.Term == 0 {
		got, err := openTerm(w.Write(session.Urgent(client.Op{Kind: client.Get, Key: key})))
		if err != nil {
			return unknown, err
		}
		l.Term, l.written, l.isStamped = termIn(got.Value), got.Revision, isStamped(got.Value)
	}
	if l.isStamped {
		stamped, err := w.Write(session.Urgent(aboutStamp(keyOf(b.terms, l.ID), reference.RenewSuffix, l.written)))
		if err != nil {
			return unknown, err
		}
		if stamped.Repeated {
			l.Revision = stamped.Index
			b.noteStamp(l.ID, l.written, stamped.Index)
			return l, nil
		}
	}
	// A new version also waits for any lock, and undoes a seal.
	value := b.termValue(l.Term)
	wrote, err := w.Write(session.Urgent(client.Op{Kind: client.Put, Key: key, Value: value, If: true, Expect: l.written}))
	if errors.Is(err, client.ErrDenied) && !l.isStamped && isStamped(value) {
		l.isStamped = true // the quota keeps its record from getting the mark
		return b.tryRenewal(w, l)
	}
	if err != nil || wrote.Conflict {
		return unknown, err
	}
	l.Revision, l.written, l.isStamped = wrote.Index, wrote.Index, isStamped(value)
	return l, nil
}

func (b *Book) readTerm(ctx context.Context, id ID) (*client.Result, error) {
	return openTerm(b.get(ctx, keyOf(b.terms, id)))
}

// openTerm passes on the record of a lease that is neither absent nor closing.
func openTerm(got *client.Result, err error) (*client.Result, error) {
	if err == nil && termIn(got.Value) == 0 {
		err = ErrNotFound
	}
	return got, err
}

// Find returns a lease, and the seconds that it has left by this gateway's count.
func (b *Book) Find(ctx context.Context, id ID) (l Lease, left int64, err error) {
	got, err := b.readTerm(ctx, id)
	if err != nil {
		return l, 0, err
	}
	l = Lease{ID: id, Term: termIn(got.Value), Revision: got.Index}
	if reference.StampsLeases(b.client.Charter()) && b.client.Isolation() == client.InTouch {
		b.hearOfRenewals(ctx, id, got.Revision)
	}
	return l, b.secondsLeft(id, got.Revision, l.Term), nil
}

// List returns all the firm's leases, and the revision at which it had them.
func (b *Book) List(ctx context.Context) (ids []ID, revision uint64, err error) {
	records, revision, err := b.listTerms(ctx)
	for i := range records {
		if id, ok := b.idOf(records[i].Key); ok && termIn(records[i].Value) > 0 {
			ids = append(ids, id)
		}
	}
	return ids, revision, err
}

func (b *Book) listTerms(ctx context.Context) (records []client.Record, revision uint64, err error) {
	for wanted := (client.Range{Span: b.termSpan(), Limit: client.MaxLimit}); ; {
		reading, cancel := context.WithTimeout(ctx, patience)
		page, err := b.client.Range(reading, wanted)
		cancel()
		if unfinished, is := errors.AsType[*client.UnfinishedError](err); is && ctx.Err() == nil {
			records, wanted = append(records, unfinished.Records...), unfinished.Next
			continue
		} else if err != nil {
			return nil, 0, err
		}
		if records, wanted = append(records, page.Records...), page.Next; !page.More {
			return records, page.Revision, nil
		}
	}
}

func (b *Book) get(ctx context.Context, key []byte) (*client.Result, error) {
	return b.client.Do(ctx, client.Op{Kind: client.Get, Key: key, NoReceipt: true})
}

// GetAll reads some keys at once. They are no snapshot, so a transaction that relies on one must check that it is [Unchanged].
func (b *Book) GetAll(ctx context.Context, keys [][]byte) ([]*client.Result, error) {
	var reading errgroup.Group
	found := make([]*client.Result, len(keys))
	for i, key := range keys {
		reading.Go(func() (err error) {
			found[i], err = b.get(ctx, key)
			return err
		})
	}
	return found, reading.Wait()
}

// Unchanged returns the comparison that holds while a key is at a revision, where 0 means absent.
func Unchanged(key []byte, revision uint64) client.Compare {
	return client.Compare{Key: key, Target: client.ModRevision, Number: int64(revision)}
}

// Retry repeats an attempt that others have got in the way of, after random pauses that grow.
func Retry(ctx context.Context, attempt func() (isDone bool, err error)) error {
	const first, longest = time.Millisecond, 200 * time.Millisecond
	for pause := first; ; pause = min(2*pause, longest) {
		if isDone, err := attempt(); isDone || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return ErrContended
		case <-time.After(rand.N(pause)):
		}
	}
}
