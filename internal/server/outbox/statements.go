package outbox

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/sealing"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// statements are those that wait for the next seal.
type statements struct {
	lists    []*list
	open     map[address]*list
	own      []own
	last     *list // of those that are open, the one that was last looked up
	hasEarly bool
	free     []byte // where the next statements are encoded
	direct   int    // the bytes of the answers among them
}

// A timing says when a statement leaves.
type timing uint8

const (
	withEntry timing = iota // at once, with the entry that it vouches for
	atOnce
	afterSync
)

type address struct {
	to     charter.ID
	client transport.Peer // instead, for answers
	when   timing
}

// A list becomes one parcel.
type list struct {
	address
	number     int
	statements [][]byte
	entries    []*reference.Entry
	shown      []*frame.Shown // one for each answer
	bytes      int
	isKept     bool // in the log, for a leader's vouch that no other such list has

	reader transport.Peer // of the claims, if that is what the statements are
	claims *frame.Claims
}

// An own statement is one that the server itself wants back, with its authenticator.
type own struct {
	said        epoch.Statement
	list, index int
	needsSync   bool
}

// room returns a buffer for a statement, which must then be given to keep. Neighbours in memory are quicker to hash and to send.
func (s *statements) room() []byte {
	if cap(s.free) < 256 {
		s.free = make([]byte, 0, 8<<10)
	}
	return s.free
}

func (s *statements) keep(encoded []byte) []byte {
	used := min(len(encoded), cap(s.free))
	s.free = s.free[used:used]
	return slices.Clip(encoded)
}

// openTo returns the list for an address, or nil. A frame of reads asks for the same one again and again.
func (s *statements) openTo(a address) *list {
	if s.last == nil || s.last.address != a {
		s.last = s.open[a]
	}
	return s.last
}

func (s *statements) add(a address, statement []byte, bytes int) *list {
	l := s.openTo(a)
	if l == nil || l.bytes >= frameBytes || len(l.statements) == sealing.MaxStatements {
		if s.open == nil {
			s.open = map[address]*list{}
		}
		l = &list{address: a, number: len(s.lists), statements: make([][]byte, 0, 16)}
		s.lists, s.open[a], s.last = append(s.lists, l), l, l
	}
	l.statements, l.bytes = append(l.statements, statement), l.bytes+len(statement)+bytes
	s.hasEarly = s.hasEarly || a.when != afterSync
	return l
}

// Lead sends an entry to both followers, with the leader's vouch, before the sync. The leader gets that vouch back once it counts.
func (s *statements) Lead(followers [2]charter.ID, e *reference.Entry, v epoch.Vouch) {
	encoded := s.keep(v.Append(s.room()))
	var lists [2]*list
	for i, to := range followers {
		lists[i] = s.add(address{to: to, when: withEntry}, encoded, e.Size())
		lists[i].entries = append(lists[i].entries, e)
	}
	l := lists[1]
	l.isKept = l.isKept || !lists[0].isKept
	s.own = append(s.own, own{&v, l.number, len(l.statements) - 1, v.NeedsNonce})
}

// Say sends a statement once the batch is synced, or at once if it is a vouch that needs no nonce.
func (s *statements) Say(to charter.ID, said epoch.Statement) {
	when := afterSync
	if v, ok := said.(*epoch.Vouch); ok && !v.NeedsNonce {
		when = atOnce
	}
	s.add(address{to: to, when: when}, s.keep(said.Append(s.room())), 0)
}

// Keep has a statement sealed for the server itself, which gets it back once the batch is synced.
func (s *statements) Keep(said epoch.Statement) {
	l := s.add(address{when: afterSync}, said.Append(nil), 0)
	s.own = append(s.own, own{said, l.number, len(l.statements) - 1, true})
}

// HasStatements reports whether any wait for a seal.
func (s *statements) HasStatements() bool { return len(s.lists) > 0 }

// HasEarly reports whether any of those would leave before the sync.
func (s *statements) HasEarly() bool { return s.hasEarly }

// Seal signs the statements that wait, of which there must be some.
func (s *statements) Seal(sealer *sealing.Sealer, at sealing.Moment, nonce chain.Nonce) *Batch {
	all := make([][][]byte, len(s.lists))
	for i, l := range s.lists {
		all[i] = l.statements
	}
	b := &Batch{Batch: sealer.SealAt(at, nonce, all...), lists: s.lists, own: s.own}
	clear(s.open)
	*s = statements{open: s.open, free: s.free}
	return b
}

// A Batch is the statements under one seal.
type Batch struct {
	*sealing.Batch
	lists []*list
	own   []own
}

// NeedsSync reports whether anything waits for the batch to be synced.
func (b *Batch) NeedsSync() bool {
	for _, l := range b.lists {
		if l.when == afterSync {
			return true
		}
	}
	for _, o := range b.own {
		if o.needsSync {
			return true
		}
	}
	return false
}

// Release appends the frames that leave before the sync, or else those that leave after it, and gives back the server's own statements of that time.
func (b *Batch) Release(out []frame.Outgoing, isSynced bool, giveBack func(epoch.Statement, chain.Authenticator)) []frame.Outgoing {
	parcels := b.Parcels
	if isSynced {
		parcels = b.Revealed()
	}
	for i, l := range b.lists {
		if l.claims != nil {
			l.claims.Parcel = &parcels[i]
			out, l.claims = append(out, frame.Outgoing{To: l.reader, Frame: l.claims}), nil
		}
		if isSynced == (l.when == afterSync) && l.to != 0 {
			out = append(out, frame.Outgoing{To: transport.Peer{Member: l.to}, Frame: &frame.Statements{Parcel: &parcels[i], Entries: l.entries}})
			l.entries = nil
		}
		if l.shown != nil {
			out = append(out, frame.Outgoing{To: l.client, Frame: &frame.Answers{Parcel: &parcels[i], Shown: l.shown}})
			l.shown = nil
		}
	}
	for _, o := range b.own {
		if isSynced == o.needsSync {
			giveBack(o.said, parcels[o.list].Authenticator(o.index))
		}
	}
	return out
}
