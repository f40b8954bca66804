package server

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/server/policy"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// ErrResumed is wrapped by the error that ends an incarnation whose memory may have gone back. A new one may start at once.
var ErrResumed = errors.New("this machine may have been resumed from a snapshot of its memory")

// A vigil keeps a process from forking its own chain of seals.
//
// Attack: an honest operator resumes the machine from a snapshot of its memory. The process signs seals with numbers that it has used
// before, and is convicted. Defence: it has then lost all its connections, or seems to itself to have been paused. After either it
// signs nothing until members of two other firms have shown the newest seal that they hold. If it has not made one of those, it ends.
// Where there are leases it also waits for as many councillors as grant one, since those two may be a rogue and a member that is cut off.
// Limit: it may sign before it notices.
type vigil struct {
	n        *Node
	state    vigilState
	ticked   time.Duration
	closedAt map[charter.ID]time.Duration

	// While it is asking:
	since, askAt time.Duration
	nonce        chain.Incarnation // that the answers repeat
	shown        []charter.Firm
	answered     map[charter.ID]bool
}

type vigilState uint8

const (
	alone     vigilState = iota // it may sign, and has no connection to lose
	connected                   // it may sign
	asking
)

// freshIncarnation mixes in the time, as a machine that is resumed may draw the same random numbers again.
func freshIncarnation(setup *Setup) (i chain.Incarnation) {
	setup.Random(i[:])
	sum := wire.Sum(wire.AppendUint(i[:], uint64(setup.Wall().UnixNano())))
	return chain.Incarnation(sum[:])
}

func (v *vigil) isConnected(now time.Duration) bool {
	return slices.ContainsFunc(v.n.shared.Peers.All(), func(p *policy.Peer) bool {
		at, hasClosed := v.closedAt[p.ID]
		return !p.IsSilent(now) && (!hasClosed || now-at > longPause)
	})
}

func (v *vigil) closed(server charter.ID) {
	v.closedAt[server] = v.n.setup.Now()
	v.look(v.n.setup.Now())
}

func (v *vigil) tick(now time.Duration) {
	v.notePause(now)
	if v.look(now); v.state == asking && now >= v.askAt {
		v.ask(now)
	}
}

// notePause must come before anything is signed.
func (v *vigil) notePause(now time.Duration) {
	if now-v.ticked > longPause && v.n.shards.haveStarted() {
		v.begin(now)
	}
	v.ticked = now
}

func (v *vigil) look(now time.Duration) {
	switch {
	case !v.n.shards.haveStarted():
	case v.state == alone && v.isConnected(now):
		v.state = connected
	case v.state == connected && !v.isConnected(now):
		v.begin(now)
	}
}

func (v *vigil) begin(now time.Duration) {
	v.state, v.since, v.nonce, v.shown, v.answered = asking, now, freshIncarnation(&v.n.setup), nil, map[charter.ID]bool{}
	v.ask(now)
}

func (v *vigil) ask(now time.Duration) {
	n, ask := v.n, &frame.SealsAsk{Incarnation: v.nonce}
	v.askAt = now + startEvery
	for _, p := range n.shared.Peers.All() {
		n.setup.Send(transport.Peer{Member: p.ID}, ask)
	}
	for _, id := range n.charter().Councillors() {
		n.setup.Send(transport.Peer{Member: id}, ask)
	}
}

// isDeaf reports whether it has been asking for so long that the shards must be given nothing more to answer.
func (v *vigil) isDeaf() bool { return v.state == asking && v.n.setup.Now()-v.since > longPause }

func (v *vigil) hear(from charter.ID, f *frame.Seals) {
	n := v.n
	if f.Incarnation != v.nonce || v.answered == nil {
		return
	}
	for _, h := range f.Heads {
		if h.Seal.Process == n.shared.Self && v.isForeign(h) && h.Check(n.setup.Checker) == nil {
			_ = n.batcher.fail(fmt.Errorf("%w: %s holds seal %d, which it does not remember", ErrResumed, n.charter().Called(from), h.Seal.Number))
			return
		}
	}
	if firm := n.charter().Member(from).Firm; firm != n.charter().Member(n.shared.Self.Server).Firm && !slices.Contains(v.shown, firm) {
		v.shown = append(v.shown, firm)
	}
	if v.answered[from] = true; v.state == asking && len(v.shown) >= charter.Seats-1 && v.hasHeardCouncil() && n.batcher.err == nil {
		v.state = alone
		v.look(n.setup.Now())
		n.shared.Peers.Wake(n.setup.Now())
	}
}

func (v *vigil) hasHeardCouncil() bool {
	c, count := v.n.charter(), 0
	for _, id := range c.Councillors() {
		if v.answered[id] {
			count++
		}
	}
	return !c.HasLeases() || count >= c.LeaseQuorum()
}

// isForeign reports whether a seal in this incarnation's name is not on its chain.
func (v *vigil) isForeign(h chain.Head) bool {
	if h.Seal.Number >= v.n.batcher.sealer.Next() {
		return true
	}
	for _, p := range v.n.batcher.log.parcels(h.Seal.Number) {
		if own := p.Head(); own.Seal.Process == h.Seal.Process {
			return own.Hash() != h.Hash()
		}
	}
	return false
}

// maySign reports whether the server may go on with a batch, or the error that ends the incarnation.
func (v *vigil) maySign() (bool, error) {
	if check := v.n.setup.CheckMachine; check != nil && v.n.batcher.err == nil {
		if err := check(); err != nil {
			return false, err
		}
	}
	return v.state != asking, v.n.batcher.err
}
