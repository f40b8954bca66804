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

// A follower acknowledges only what it has replayed, and the leader's feed points
// into the third replica's. If that does not come, the follower asks for the
// messages themselves, so that a third replica that is cut off, dead or a rogue
// costs bytes and not a stall. The more often it asks, the longer they keep coming.
const (
	minSpell = 250 * time.Millisecond
	maxSpell = 8 * time.Second
	// maxRespelt bounds the entries that are read back. The full form serves beyond that.
	maxRespelt = 4096
)

// spell has a witness's feed spell out the messages received from a position on.
func (n *Node) spell(from charter.ID, ask *frame.SpellAsk) {
	s, now := n.byShard[ask.Shard], n.Host.Now()
	if s == nil {
		return
	}
	for i := range s.fellows {
		f := &s.fellows[i]
		if f.peer.id != from || f.peer.shunned() || now < f.spellUntil {
			continue
		}
		if now > f.spellUntil+maxSpell {
			f.spellFor = 0
		}
		f.spellFor = min(max(minSpell, 2*f.spellFor), maxSpell)
		f.spellUntil = now + f.spellFor
		s.respell(f, ask.From)
	}
}

// spelling returns the signature with which to spell out an input for the witness, or nil.
func (f *fellow) spelling(in *replica.Input, from arrival, now time.Duration) *evidence.Sender {
	if from.seal == nil || now >= f.spellUntil || in.Seat == f.seat {
		return from.sender
	}
	return evidence.SenderOf(from.seal.Authenticator(from.index))
}

// respell feeds the messages that are already logged again, from the disk.
func (s *shard) respell(f *fellow, from uint64) {
	n, end := s.n, s.log.Head.Position
	start, _, retained := s.log.SegmentAt(from)
	if !retained || from > end || end-from > maxRespelt {
		return
	}
	s.log.Flush()
	to, seat := f.peer.address(), f.seat
	n.afterCommit = append(n.afterCommit, func() {
		view := n.Disk.View()
		n.Host.Go(func() func() {
			defer view.Close()
			run, err := spellOut(view, s.id, seat, start, from, end)
			if err != nil || len(run) == 0 {
				return nil // the witness will challenge for the full form
			}
			return func() {
				n.send(to, &frame.Parcel{
					Feeds: []frame.Feed{{Shard: s.id, Run: run}}, Seal: &chain.Parcel{Server: n.signer.Member, Incarnation: n.incarnation},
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
		if replica.KindOf(entry) != replica.KindReceive {
			continue
		}
		in, err := replica.ParseInput(entry)
		if err != nil {
			return nil, err
		}
		feed.Add(to, from+uint64(i), in, witness.Source{Sender: &senders[0]}, nil)
		senders = senders[1:]
	}
	return feed.Take(), nil
}
