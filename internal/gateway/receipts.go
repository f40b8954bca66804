package gateway

import (
	"cmp"
	"errors"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/archive"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/stall"
)

// ReceiptsPath comes before a key in the URL of its kept receipts, as [KeyPath] does.
const ReceiptsPath = "/v1/receipts/"

// ReceiptsPage is the most receipts in one response.
const ReceiptsPage = 100

// A KeptReceipt is the receipt of one of the gateway's writes.
type KeptReceipt struct {
	Revision uint64    `json:"revision,string"`
	Op       string    `json:"op"`
	Time     time.Time `json:"time"` // by the gateway's clock
	Receipt  []byte    `json:"receipt"`
}

// An Archive stores receipts, and is safe for concurrent use. Package archive has one.
type Archive interface {
	// Add returns once the receipts are on the disk.
	Add([]archive.Receipt) error
	// Find returns up to limit of a key's receipts below a revision, the highest first.
	Find(key []byte, before uint64, limit int) ([]archive.Receipt, error)
	// Since returns up to limit receipts from a time on, or after a cursor, and the cursor for the rest.
	Since(from time.Time, after []byte, limit int) ([]archive.Receipt, []byte, error)
	// Fault says that damage has lost a receipt, or is empty.
	Fault() string
}

// receipts keeps the receipt of every write that takes effect. A caller hears of its write only
// once that is on the disk, so no crash leaves a firm relying on a write for which it has nothing to show.
// All that come during one sync share the next.
type receipts struct {
	archive Archive

	mu          sync.Mutex
	waiting     []unkept                  // no more than the calls under way, and those of one timeout while the disk hangs
	storedSince atomic.Pointer[time.Time] // when the batch under way began, or nil
	wake        chan struct{}
	stopped     chan struct{}
}

// An unkept is a write, or a transaction with its writes, whose caller waits for the disk.
type unkept struct {
	writes   []archive.Receipt // without their time and receipt
	result   signed
	isRepeat bool
	then     func(*Problem)
}

func newReceipts(a Archive) *receipts {
	k := &receipts{archive: a, wake: make(chan struct{}, 1), stopped: make(chan struct{})}
	go func() {
		defer close(k.stopped)
		for range k.wake {
			k.store()
		}
	}()
	return k
}

// keeping returns an ending for a write, which keeps its receipt and then calls then.
func (k *receipts) keeping(op client.Op, deadline time.Time, then ending) ending {
	return func(result *client.Result, problem *Problem) {
		if problem != nil || !result.Changed {
			then(result, problem)
			return
		}
		write := archive.Receipt{Key: op.Key, Revision: result.Index, Op: op.Kind.String()}
		k.keep(deadline, unkept{[]archive.Receipt{write}, result, result.Repeated, func(problem *Problem) { then(result, problem) }})
	}
}

// keepTxn keeps a transaction's receipt under each key that it has changed, and then calls then.
func (k *receipts) keepTxn(txn *client.Txn, result *client.TxnResult, deadline time.Time, then func(*client.TxnResult, *Problem)) {
	var writes []archive.Receipt
	for i, a := range txn.Actions(result.Branch) {
		if a.Kind != client.Get && (a.Kind != client.Delete || result.Effects[i].Found) {
			writes = append(writes, archive.Receipt{Key: a.Key, Revision: result.Revision, Op: a.Kind.String(), InTxn: true})
		}
	}
	if len(writes) == 0 {
		then(result, nil)
		return
	}
	k.keep(deadline, unkept{writes, result, result.Repeated, func(problem *Problem) { then(result, problem) }})
}

// diskPatience is how long the disk may take for one batch before it is said to hang.
const diskPatience = time.Second

const diskHangs = "the disk that keeps this gateway's receipts does not answer"

var (
	errDiskHangs = Refused.Because("%v (%s); it is safe to send again", client.ErrRefused, diskHangs)
	errUnkept    = unkeptBecause(diskHangs)
)

func unkeptBecause(why any) *Problem {
	return Unknown.Because("outcome unknown: the write was accepted, but its receipt could not be kept (%v); do not send it again, but read the key", why)
}

// stalledFor returns how long the disk has been at work on one batch.
func (k *receipts) stalledFor() time.Duration {
	if k == nil {
		return 0
	}
	if since := k.storedSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// keep tells the caller by its deadline, though the receipt may be kept later.
func (k *receipts) keep(deadline time.Time, u unkept) {
	tell := u.then
	late := time.AfterFunc(max(time.Until(deadline), session.TickEvery), func() { tell(errUnkept) })
	u.then = func(problem *Problem) {
		if late.Stop() {
			tell(problem)
		}
	}
	k.mu.Lock()
	k.waiting = append(k.waiting, u)
	k.mu.Unlock()
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *receipts) store() {
	k.mu.Lock()
	batch := k.waiting
	k.waiting = nil
	k.mu.Unlock()
	entries, now := make([]archive.Receipt, 0, len(batch)), time.Now()
	k.storedSince.Store(&now)
	for _, repeats := range []bool{false, true} {
		for _, u := range batch {
			if u.isRepeat != repeats || k.isRedundant(u, entries) {
				continue
			}
			receipt := u.result.Receipt()
			for _, write := range u.writes {
				write.Time, write.Receipt = now, receipt
				entries = append(entries, write)
			}
		}
	}
	var problem *Problem
	if err := k.archive.Add(entries); err != nil {
		problem = unkeptBecause(err)
	}
	k.storedSince.Store(nil)
	for _, u := range batch {
		u.then(problem)
	}
}

// isRedundant reports whether a write is a repeat of one that has a receipt here. Its own would hide that, and does not prove the value.
func (k *receipts) isRedundant(u unkept, beside []archive.Receipt) bool {
	if !u.isRepeat {
		return false
	}
	write := &u.writes[0]
	kept, _ := k.archive.Find(write.Key, write.Revision+1, 1) // if that fails, this one is kept too
	isOfIt := func(r archive.Receipt) bool { return r.Revision == write.Revision }
	return slices.ContainsFunc(kept, isOfIt) || slices.ContainsFunc(beside, isOfIt)
}

// close comes after the client's, so that no more receipts do.
func (k *receipts) close() {
	if k != nil {
		close(k.wake)
		<-k.stopped
	}
}

var (
	errNotKept = Invalid.Because("this gateway keeps no receipts: start it with --keep-receipts, like --keep-receipts 30d")
	errBefore  = Invalid.Because("give before as a revision, like before=17")
)

// mostReads of the archive may be under way, or hang.
const mostReads = 64

// fromDisk waits for a read of the archive until the call's time is over. After an error, the caller must not use what that reads into.
func (h *historian) fromDisk(read func() error) error {
	began := time.Now()
	select {
	case h.reads <- struct{}{}:
	case <-time.After(h.timeout):
		return errors.New(diskHangs)
	}
	result, ok := stall.Within(h.timeout-time.Since(began), func() error {
		defer func() { <-h.reads }()
		return read()
	})
	if !ok {
		return errors.New(diskHangs)
	}
	return result
}

func (h *historian) serveReceipts(w http.ResponseWriter, r *http.Request, key []byte) *Problem {
	query, problem := front.Query(r, "before")
	if problem = cmp.Or(problem, check(client.Op{Key: key})); problem != nil {
		return problem
	}
	if h.archive == nil {
		return errNotKept
	}
	before, err := strconv.ParseUint(query.Get("before"), 10, 64)
	if !query.Has("before") {
		before = math.MaxUint64
	} else if err != nil {
		return errBefore
	}
	var list []archive.Receipt
	err = h.fromDisk(func() (err error) {
		list, err = h.archive.Find(key, before, ReceiptsPage)
		return err
	})
	if err != nil {
		return Refused.Because("cannot read the receipts: %v", err)
	}
	page := make([]KeptReceipt, len(list))
	for i, kept := range list {
		page[i] = KeptReceipt{kept.Revision, kept.Op, kept.Time, kept.Receipt}
	}
	return sendJSON(w, page)
}

// fault says that damage has lost a kept receipt, or is empty. A gateway that keeps none has a nil k.
func (k *receipts) fault() string {
	if k == nil {
		return ""
	}
	return k.archive.Fault()
}
