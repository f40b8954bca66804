package server

import (
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// A feed points into the third replica's, and may lose a part with its connection. A
// witness that is stuck for either reason asks for the inputs themselves, so that a third
// replica that is cut off, dead or a rogue costs bytes and not a stall. That takes no
// replay and no signature here. The more often it asks, the longer they keep coming.
const (
	minSpell = 250 * time.Millisecond
	maxSpell = 8 * time.Second
	// Feeding again reads the whole open segment, however little is asked for.
	feedAgainEvery = 100 * time.Millisecond
)

// spell feeds a witness again from a position on, and spells out what comes next for a while.
func (n *Node) spell(from charter.ID, ask *frame.SpellAsk) {
	s, now := n.byShard[ask.Shard], n.Host.Now()
	if s == nil {
		return
	}
	for i := range s.fellows {
		switch f, ended := &s.fellows[i], ask.Incarnation != n.incarnation; {
		case f.peer.id != from || f.peer.shunned():
		case ended && now >= f.spellEndedAt:
			f.spellEndedAt = now + minSpell
			s.feedAgain(f, ask)
		case !ended && now >= f.spellUntil:
			if now > f.spellUntil+maxSpell {
				f.spellFor = 0
			}
			f.spellFor = min(max(minSpell, 2*f.spellFor), maxSpell)
			f.spellUntil = now + f.spellFor
			fallthrough
		case !ended && ask.From > f.fedAgainTo && now >= f.feedAgainAt: // a new part is lost, which no spelling out mends
			f.fedAgainTo, f.feedAgainAt = s.log.Head.Position, now+feedAgainEvery
			s.urge(f) // or its pointers would come later, and take the place of what is spelt out
			s.feedAgain(f, ask)
		}
	}
}

// spelling returns the signature with which to spell out an input for the witness, or nil.
func (f *fellow) spelling(in *replica.Input, from arrival, now time.Duration) *evidence.Sender {
	if from.seal == nil || now >= f.spellUntil || in.Seat == f.seat {
		return from.sender
	}
	return evidence.SenderOf(from.seal.Authenticator(from.index))
}

// feedAgain feeds what is already logged, from the disk.
func (s *shard) feedAgain(f *fellow, ask *frame.SpellAsk) {
	n := s.n
	first, last, known := s.log.Span(ask.Incarnation)
	start, _, retained := s.log.SegmentAt(ask.From)
	if !known || !retained || ask.From < first || ask.From > last.Position || last.Position-ask.From > witness.MaxSpelt {
		return
	}
	s.log.Flush()
	to, seat := f.peer.address(), f.seat
	n.afterCommit = append(n.afterCommit, func() {
		view := n.Disk.View()
		n.Host.Go(func() func() {
			defer view.Close()
			run, err := spellOut(view, s.id, seat, start, ask.From, last.Position)
			if err != nil || len(run) == 0 {
				return nil // the witness will challenge for the full form
			}
			return func() {
				n.send(to, &frame.Parcel{
					Feeds: []frame.Feed{{Shard: s.id, Run: run}}, Seal: &chain.Parcel{Server: n.signer.Member, Incarnation: ask.Incarnation},
				})
			}
		})
	})
}

func spellOut(view storage.Reader, shard charter.Shard, to replica.Seat, start storage.Checkpoint, from, end uint64) ([]byte, error) {
	entries, beside, err := storage.ReadSegment(view, shard, start, end)
	if err != nil {
		return nil, err
	}
	senders, err := storage.ReadSenders(view, beside[from-start.Position:])
	if err != nil {
		return nil, err
	}
	var feed witness.Feed
	for i, entry := range entries[from-start.Position:] {
		if !replica.KindOf(entry).IsInput() {
			continue
		}
		in, err := replica.ParseInput(entry)
		if err != nil {
			return nil, err
		}
		var source witness.Source
		if in.Kind == replica.KindReceive {
			source.Sender, senders = &senders[0], senders[1:]
		}
		feed.Add(to, from+uint64(i), in, source, nil)
	}
	return feed.Take(), nil
}
