package councillor

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/closing"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
)

// A Host is a node's clocks and network.
type Host interface {
	Now() time.Duration
	Wall() time.Time
	// Send neither waits nor calls the node.
	Send(to transport.Peer, f frame.Frame)
}

// Setup is what a node is made of.
type Setup struct {
	Host Host
	// Checker has the union's charter, of any version that names the key. The node teaches it the amendments.
	Checker *charter.Checker
	Key     *keys.Private
	// Disk is committed and synced by the node, within its methods.
	Disk   disk.Disk
	Log    Log
	Logger *slog.Logger // optional
}

type state uint8

const (
	starting state = iota // it does not yet know that it has caught up, and has not begun its log
	running
	stopped // by a failure, for good
)

// A Node is one councillor. Calls of its methods must not overlap.
type Node struct {
	host    Host
	newest  *charter.Checker // with every amendment that it has seen
	inForce *charter.Checker // with those in its table, which may lag
	signer  charter.Signer
	disk    disk.Disk
	log     Log
	logger  *slog.Logger

	state state
	err   error

	table       *table
	isStale     bool     // whether the table has rows to certify again
	pending     *outcome // of the block after the table's, until it is certified
	endorsement keys.Signature
	pool        pool
	last        Value // that the log has decided in this term, without its bytes
	lastAt      time.Duration
	rest        rest
	grants      grants

	peers    map[charter.ID]*peer
	fetch    *fetch     // or nil
	source   charter.ID // of the last fetch
	deposits map[charter.ID][]deposit
	spent    map[account]int // in this second
	nextTip  time.Duration
	syncs    syncs

	abstainerUntil time.Duration // another councillor has lately said that it abstains
}

// NewNode returns the councillor that its disk describes. It sends nothing before it is first called.
func NewNode(s Setup) (*Node, error) {
	n := &Node{
		host: s.Host, newest: s.Checker, disk: s.Disk, log: s.Log, logger: cmp.Or(s.Logger, slog.New(slog.DiscardHandler)),
		table: newTable(s.Checker.Charter()), pool: pool{proposals: map[charter.Shard]*closing.Proposal{}}, lastAt: s.Host.Now(),
		peers: map[charter.ID]*peer{}, deposits: map[charter.ID][]deposit{}, spent: map[account]int{}, rest: rest{until: -restSaved},
	}
	if err := n.load(s.Key); err != nil {
		return nil, err
	}
	return n, nil
}

// Err returns why the node has stopped, or nil. After that it decides and answers nothing.
func (n *Node) Err() error { return n.err }

// Height returns that of the newest block that the node knows to be certified.
func (n *Node) Height() uint64 { return n.table.height }

// Epoch returns a shard's present epoch, or nil if that is epoch 0.
func (n *Node) Epoch(s charter.Shard) *epoch.Certified {
	if w := n.table.rows[s]; w != nil {
		return &w.Certified
	}
	return nil
}

// Handle acts on a frame that [frame.Decode] has accepted. Those of the log are not for the node.
func (n *Node) Handle(from transport.Peer, f frame.Frame) {
	if n.state == stopped || n.newest.Charter().Member(from.Member) == nil {
		return
	}
	switch f := f.(type) {
	case *frame.Poll:
		n.onPoll(from, f)
	case *frame.Propose:
		n.onPropose(from, f)
	case *frame.Amend:
		n.onAmend(from, f)
	case *frame.Approval:
		n.onApproval(from, f)
	case *frame.Decisions:
		n.onDecisions(from, f)
	case *frame.SealsAsk:
		n.onSealsAsk(from, f)
	case *frame.LeaseAsk:
		n.onLeaseAsk(from, f)
	case *frame.Tip:
		n.onTip(from, f)
	case *frame.TableAsk:
		n.onTableAsk(from, f)
	case *frame.TablePage:
		n.onTablePage(from, f)
	case *frame.Split:
		n.onSplit(f)
	}
	n.tellLog()
}

// Closed says that the connection to a member has broken.
func (n *Node) Closed(to transport.Peer) {
	if p := n.peers[to.Member]; p != nil {
		p.heardUntil = 0
	}
}

// Tick is called each [TickEvery].
func (n *Node) Tick() {
	if n.state == stopped || n.syncs.isDue(n.host.Now()) && !n.sync() {
		return
	}
	now := n.host.Now()
	isDue := now >= n.nextTip
	if isDue {
		n.nextTip = now + tipEvery - TickEvery/2
		clear(n.spent)
	}
	if isDue || n.state == starting || n.pending != nil {
		n.announce(n.colleagues())
	}
	n.watchLag(now)
	n.tellLog()
}

// Propose returns a value for the log of a term. It stops adding proposals once they fill that room.
func (n *Node) Propose(term uint64, room int) []byte {
	if n.state != running || term != n.table.term || n.pending != nil {
		return nil
	}
	n.sweep(false)
	b := block{after: n.table.decision.Certificate, proposals: n.pool.inTurn()}
	if n.pool.amendment != nil {
		b.amendment = n.pool.amendment.signed
	}
	return b.encode(room)
}

// Decide takes the next value of the log. One that is no block, or lacks the certificate of the block before, changes nothing.
func (n *Node) Decide(v Value) {
	if n.state != running || v.Term != n.table.term {
		return
	}
	n.last, n.lastAt = Value{Index: v.Index, Time: v.Time}, n.host.Now()
	n.rest.decided(n.lastAt)
	if v.Index > n.table.index {
		n.applyValue(v)
	}
	n.tellLog()
}

func (n *Node) applyValue(v Value) {
	b, err := decodeBlock(v.Bytes)
	if err != nil {
		return
	}
	if b.after != nil {
		n.observe(b.after) // which may certify the pending block, and so end the term
	}
	if n.state != running || n.pending != nil || v.Term != n.table.term || !n.certifiesTable(b.after) {
		return
	}
	if o := n.table.apply(n.inForce, b, v.Index, v.Time); o != nil {
		n.endorse(o)
	}
}

func (n *Node) certifiesTable(c *charter.Certificate) bool {
	own := n.table.decision.Certificate
	if own == nil || c == nil {
		return own == c
	}
	return c.Digest() == own.Digest() && c.Check(n.inForce) == nil
}

func (n *Node) tellLog() {
	hasWork := len(n.pool.proposals) > 0 || n.pool.amendment != nil || n.isStale
	if len(n.pool.proposals) >= worthABlock {
		n.rest.end(n.host.Now())
	}
	idleFor := n.host.Now() - n.lastAt
	isAwaited := n.host.Now() < n.abstainerUntil && idleFor > releaseAfter
	hasChore := n.last.Index >= TermLength || idleFor > freshenEvery || isAwaited
	n.log.Want(n.state == running && n.pending == nil && n.rest.begin(hasWork || hasChore, n.host.Now()))
}

// time returns the time by which to judge what waits: no earlier than the log's, which will judge it.
func (n *Node) time() time.Time {
	if now := n.host.Wall(); now.After(n.last.Time) {
		return now
	}
	return n.last.Time
}

func (n *Node) isSeated() bool {
	return slices.Contains(n.inForce.Charter().Councillors(), n.signer.Member)
}

func (n *Node) beginTerm() {
	c := n.inForce.Charter()
	term := Term{Number: n.table.term, Decided: n.table.index}
	for _, id := range c.Councillors() {
		term.Councillors = append(term.Councillors, c.Member(id))
	}
	n.log.Begin(term)
	if !n.isSeated() && c.Member(n.signer.Member) != nil {
		n.logger.Warn("an amendment has retired this councillor: stop it once the others have caught up", "charter", c.Version())
	}
}

func (n *Node) send(to charter.ID, f frame.Frame) { n.host.Send(transport.Peer{Member: to}, f) }

// sync makes all that was written durable, and reports whether the node may go on.
func (n *Node) sync() bool {
	began, hasWritten := n.host.Now(), n.disk.Pending() > 0
	if err := disk.CommitAndSync(n.disk); err != nil {
		n.stop(fmt.Errorf("the councillor's disk has failed: %w", err))
	}
	if hasWritten {
		n.syncs.note(began, n.host.Now())
	}
	return n.state != stopped
}

func (n *Node) stop(why error) { n.state, n.err = stopped, cmp.Or(n.err, why) }
