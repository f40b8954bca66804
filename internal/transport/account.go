package transport

import (
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/openfiles"
)

const (
	// maxHeld bounds the frames of all the connections that share an account. With a limit on memory an account
	// has one part in accountsPart of that, but always room for the largest frame.
	maxHeld, minHeld, accountsPart = 4 * maxQueued, MaxFrame + frameOverhead + 2*ownQueued, 16
	// connBytes is the most that a connection holds besides: a frame that is not large, its own part of
	// a queue, the socket's two buffers, and as much as one more for TLS and its goroutines.
	connBytes = firstStep + ownQueued + 3*bufferSize
	// A pool is as large as so many accounts. That is the least at which a firm's two, when full, leave room for a third.
	poolAccounts = 4
	// ownHeld is what an account may hold however full its pool is: a client's two connections, or a frame with the largest value.
	ownHeld = 2 * connBytes
)

var errQuiet = errors.New("the peer has gone quiet, and another needs the memory")

// An account bounds the memory that a firm can tie up, however many members and connections it has.
type account struct {
	held  atomic.Int64
	limit int64
	pool  *pool // nil if there is no limit on memory
	// bound, if set, returns a further limit, which may change.
	bound   func() int64
	holders sync.Map // of *conn: those that keep what they hold for as long as their peer likes
}

// A pool bounds the sum of all firms' accounts of one kind. Equal parts would each be too small for the largest frame, and
// if it were first come first served a few firms could take all. So an account may hold only as much as it leaves free.
// This is the dynamic threshold of a switch's shared buffer (Choudhury and Hahne, 1998).
type pool struct{ held atomic.Int64 }

// accounts are those of a firm's servers and councillor, or of its clients, or of all the members that are put out.
type accounts struct {
	sending   account // frames that wait for them
	receiving account // their large frames, from the first byte until Receive returns
	// connections has connBytes for each that a client has made. A server has few, so the charter bounds those.
	connections account
}

func (t *Transport) accountsOf(m *charter.Member) *accounts {
	type name struct {
		firm    charter.Firm
		servers bool
		putOut  bool
	}
	owner, share := name{firm: m.Firm, servers: listens(m)}, int64(math.MaxInt64)
	if t.putOut(m.ID) {
		owner = name{putOut: true}
	}
	if t.cfg.MemoryBytes != 0 {
		share = max(minHeld, int64(t.cfg.MemoryBytes/accountsPart))
	}
	frames := min(share, maxHeld)
	fresh := &accounts{sending: account{limit: frames}, receiving: account{limit: frames}, connections: account{limit: share, bound: t.firmsFiles}}
	if t.cfg.MemoryBytes != 0 {
		fresh.sending.pool, fresh.receiving.pool, fresh.connections.pool = &t.pools.sending, &t.pools.receiving, &t.pools.connections
	}
	a, _ := t.accounts.LoadOrStore(owner, fresh)
	return a.(*accounts)
}

// CheckFiles returns an error if a server or councillor may open too few files. Others' handshakes and clients can take three quarters
// of them, and the rest must do for its disk and its peers.
func CheckFiles(c *charter.Charter) error {
	const forDisk = 32
	own := forDisk + 2*c.Firms() + len(c.Servers())
	_, err := openfiles.Beyond(own, 3*own)
	return err
}

// firmsFiles returns the connBytes of the connections that one firm's clients may have. All firms' together leave half of the files free.
func (t *Transport) firmsFiles() int64 {
	return int64(min(openfiles.Share(2*t.charter().Firms()), math.MaxInt32)) * connBytes
}

// ceiling returns the most that the account may hold, beside what the others of its pool hold now.
func (a *account) ceiling() int64 {
	if a.pool == nil {
		return a.limit
	}
	others := a.pool.held.Load() - a.held.Load()
	return min(a.limit, max(ownHeld, (poolAccounts*a.limit-others)/2))
}

// reserving makes one step of a look at an account and its charge. Only large frames, long queues and new connections take it.
var reserving sync.Mutex

func (a *account) reserve(n int) bool {
	reserving.Lock()
	defer reserving.Unlock()
	fits := a.held.Load()+int64(n) <= a.ceiling() && (a.bound == nil || a.held.Load()+int64(n) <= a.bound())
	if fits {
		a.charge(n)
	}
	return fits
}

// charge is reserve for bytes that are held whether they fit or not.
func (a *account) charge(n int) {
	if a.held.Add(int64(n)); a.pool != nil {
		a.pool.held.Add(int64(n))
	}
}

func (a *account) refund(n int) { a.charge(-n) }

// reserveFor is reserve for a connection that is among the holders until it is deleted from them. If there is no
// room, it makes some for the next attempt. Otherwise a firm's stalled machines would cut off its others for good.
func (a *account) reserveFor(c *conn, n int) bool {
	if !a.reserve(n) {
		a.endQuietest()
		return false
	}
	c.hear()
	a.holders.Store(c, nil)
	return true
}

// endQuietest ends the holder that has been silent for longest, if that is as long as a peer may stall.
func (a *account) endQuietest() {
	var quietest *conn
	for holder := range a.holders.Range {
		c := holder.(*conn)
		if c.ctx.Err() == nil && (quietest == nil || c.heardAt.Load() < quietest.heardAt.Load()) {
			quietest = c
		}
	}
	if quietest != nil && quietest.silentFor() > quietest.t.timing.stall {
		quietest.end(errQuiet)
	}
}

// endStalledFrames makes room in the pool for large frames, where another firm's stalled machines may hold it.
func (t *Transport) endStalledFrames() {
	for _, a := range t.accounts.Range {
		a.(*accounts).receiving.endQuietest()
	}
}

// epoch makes a number of the monotonic time.
var epoch = time.Now()

func (c *conn) hear() { c.heardAt.Store(int64(time.Since(epoch))) }

func (c *conn) silentFor() time.Duration { return time.Since(epoch) - time.Duration(c.heardAt.Load()) }
