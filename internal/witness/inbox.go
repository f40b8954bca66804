package witness

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A signature is a server's on one position. Most are never shown to anyone, so they stay inside
// their parcel until then.
type signature struct {
	chain.Head
	stream chain.Stream

	parcel *chain.Parcel
	index  int
	whole  *chain.Authenticator
}

func signatureOf(a *chain.Authenticator) signature {
	return signature{Head: a.Head(), stream: a.Stream, whole: a}
}

func signatureIn(p *chain.Parcel, i int) signature {
	return signature{Head: chain.Head{Position: p.Points[i].Position, Hash: p.Hash(i)}, stream: p.Stream(i), parcel: p, index: i}
}

func (s *signature) authenticator() chain.Authenticator {
	if s.whole != nil {
		return *s.whole
	}
	return s.parcel.Authenticator(s.index)
}

func (s *signature) trail() evidence.Trail { return evidence.TrailOf(s.authenticator()) }

// detach lets go of the parcel, which may be far larger.
func (s *signature) detach() {
	if s.parcel != nil {
		s.whole, s.parcel = new(s.authenticator()), nil
	}
}

// A pendingAuth is a signature that has yet to be found on its stream.
type pendingAuth struct {
	signature
	at      time.Duration
	entry   []byte     // if it came with one
	message *Message   // that entry, if the server may act on it
	payer   *allowance // of whoever brought it, until it is kept
	pin     *pin       // while it points into a parcel
	bringer charter.ID // who passed it on, or 0 if it is from its own server
	kept    bool       // as a stray too
}

// size is about the memory that the authenticator keeps alive, but for its parcel.
func (c *pendingAuth) size() int { return 512 + len(c.entry) }

// isOutputAfter reports whether the authenticator came with its entry, and that is an output which follows a hash.
func (c *pendingAuth) isOutputAfter(prev wire.Hash) bool {
	return c.entry != nil && chain.Link(prev, c.Position, wire.Sum(c.entry)) == c.Hash && !replica.KindOf(c.entry).IsInput()
}

// A pin counts the pending authenticators that keep one parcel alive, with its seal and all its values. The
// firm's quota bears the whole parcel for as long as there is any.
type pin struct{ pending, bytes int }

// pointBytes is the memory of one point of a checked seal.
const pointBytes = 256

// An inbox holds the pending authenticators on one stream that the replay has not reached, by ascending position.
type inbox struct {
	pending  []pendingAuth
	messages int // how many of them have one
	joins    int // and one that asks or grants a join
	quota    *quota
}

// maxChase is as many entries as a segment can have.
const maxChase = 1 << 12

// maxPending bounds an inbox.
const maxPending = 1 << 14

func (b *inbox) search(position uint64) (i int, found bool) {
	if n := len(b.pending); n == 0 || b.pending[n-1].Position < position {
		return n, false
	}
	i = sort.Search(len(b.pending), func(i int) bool { return b.pending[i].Position >= position })
	return i, b.pending[i].Position == position
}

// add keeps a pending authenticator if there is room. It returns a pending authenticator for the same position with another hash, or nil.
func (b *inbox) add(c pendingAuth) (conflict *pendingAuth) {
	i, found := b.search(c.Position)
	payer := c.payer
	c.payer = nil // an inbox is compared in order, which reads each row once
	switch {
	case found && b.pending[i].Hash != c.Hash:
		return &b.pending[i]
	case found:
		known := &b.pending[i]
		known.bringer = min(known.bringer, c.bringer) // the server itself, if it has sent either
		addsSomething := known.entry == nil && c.entry != nil || known.message == nil && c.message != nil
		if addsSomething && b.quota.bytes < b.quota.maxBytes {
			b.count(known, -1)
			c.at, c.bringer, c.kept = known.at, known.bringer, known.kept
			*known = c
			b.count(known, +1)
		}
	case len(b.pending) > 0 && (len(b.pending) >= maxPending || b.quota.bytes >= b.quota.maxBytes):
	case payer.payToMove(len(b.pending)-i, c.at):
		b.pending = slices.Insert(b.pending, i, c)
		b.count(&c, +1)
	}
	return nil
}

func (b *inbox) count(c *pendingAuth, sign int) {
	if b.quota.bytes += sign * c.size(); c.message != nil {
		b.messages += sign
		if c.message.joins() {
			b.joins += sign
		}
	}
	if p := c.pin; p != nil {
		b.quota.bytes -= min(p.pending, 1) * p.bytes
		p.pending += sign
		b.quota.bytes += min(p.pending, 1) * p.bytes
	}
}

// first returns the authenticator with the lowest position, or nil.
func (b *inbox) first() *pendingAuth {
	if len(b.pending) == 0 {
		return nil
	}
	return &b.pending[0]
}

func (b *inbox) last() *pendingAuth { return &b.pending[len(b.pending)-1] }

// needed returns the position that catching up should aim at: that of the first message, or else the last.
// A busy stream grows faster than segments can be fetched, so Raft's messages are given up when they
// are far behind the newest. Their sender repeats them unasked.
func (b *inbox) needed() uint64 {
	last := b.last().Position
	for i := range b.pending {
		if c := &b.pending[i]; c.message != nil && (last < c.Position+maxChase || c.message.joins()) {
			return c.Position
		}
	}
	return last
}

// movesOn reports whether any message could be of use to a replica whose log ends at an index. A round
// that asks it to sign results beyond there is not.
func (b *inbox) movesOn(last uint64) bool {
	return b.messages > 0 && slices.ContainsFunc(b.pending, func(c pendingAuth) bool {
		if c.message == nil {
			return false
		}
		m := c.message.Input.Message
		return m.Type != replica.Round || m.Heartbeat || m.Index <= last
	})
}

func (b *inbox) pop() pendingAuth {
	c := b.pending[0]
	b.count(&c, -1)
	b.pending = dropFirst(b.pending, 1)
	return c
}

func (b *inbox) clear() {
	for len(b.pending) > 0 {
		b.pop()
	}
}

// expire gives up the messages that came before a time, whose signatures are strays by then. The first and the
// last authenticator stay here too, so that catching up still aims that far.
// One that has a message goes by messagesBefore, which may be earlier.
func (b *inbox) expire(before, messagesBefore time.Duration) {
	if len(b.pending) == 0 || b.pending[0].at >= before {
		return
	}
	kept := b.pending[:0]
	for i, c := range b.pending {
		if c.at < messagesBefore || c.at < before && c.message == nil {
			b.count(&c, -1)
			if i > 0 && i < len(b.pending)-1 {
				continue
			}
			c.message, c.pin = nil, nil
			c.detach()
			b.count(&c, +1)
		}
		kept = append(kept, c)
	}
	clear(b.pending[len(kept):])
	b.pending = kept
}
