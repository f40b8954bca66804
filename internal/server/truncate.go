package server

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Only released history is dropped (R15). Values are no part of history, and go
// as soon as neither Raft nor a snapshot in progress is likely to need them.

const dropValuesEvery = 10 * time.Second

// retained is what a shard needs to decide what it may drop.
type retained struct {
	// releases holds each firm's furthest, the furthest first. They are kept for
	// ever, since they answer challenges for what was dropped.
	releases map[chain.Incarnation][]evidence.Release
	// closed holds when the last few retained segments ended; those before them
	// ended in an earlier incarnation.
	closed   []time.Duration
	remindAt time.Duration
	reminded int

	dropValuesAt      time.Duration
	deadBy, droppedTo uint64 // Raft indexes
}

func (s *shard) checkpointed(now time.Duration) { s.closed = append(s.closed, now) }

func (n *Node) loadReleases() error {
	return storage.Each(n.Disk, storage.RowRelease, func(_, row []byte) error {
		var release evidence.Release
		r := wire.NewReader(row)
		if release.Read(r); r.Done() != nil || n.byShard[release.Stream.Shard] == nil {
			return fmt.Errorf("a stored release is damaged: %w", r.Err())
		}
		n.byShard[release.Stream.Shard].addRelease(release)
		return nil
	})
}

func (n *Node) released(releases []evidence.Release) {
	for _, release := range releases {
		if s := n.byShard[release.Stream.Shard]; s != nil && release.Stream.Server == n.signer.Member && s.addRelease(release) {
			row := binary.BigEndian.AppendUint32(storage.Row(storage.RowRelease, s.id, release.Stream.Incarnation[:]...), uint32(release.Member))
			n.Disk.Set(row, release.Append(nil))
		}
	}
}

// addRelease keeps a release if it goes further than any other of its firm.
func (s *shard) addRelease(release evidence.Release) (added bool) {
	incarnation := release.Stream.Incarnation
	if _, _, known := s.log.Span(incarnation); !known {
		return false
	}
	c := s.n.charter()
	list := slices.Clone(s.releases[incarnation]) // answers in flight share the old one
	if i := slices.IndexFunc(list, func(l evidence.Release) bool { return c.Member(l.Member).Firm == c.Member(release.Member).Firm }); i < 0 {
		list = append(list, release)
	} else if list[i].Position < release.Position {
		list[i] = release
	} else {
		return false
	}
	slices.SortStableFunc(list, func(a, b evidence.Release) int { return cmp.Compare(b.Position, a.Position) })
	if incarnation == s.n.incarnation && len(list) > 1 && list[1].Position > s.log.Head.Position {
		return false // a witness that was shown those two would act on none of the messages to come
	}
	if s.releases == nil {
		s.releases = map[chain.Incarnation][]evidence.Release{}
	}
	s.releases[incarnation] = list
	return true
}

// bestReleases returns the furthest releases of a stream from two firms, or nil.
func (s *shard) bestReleases(incarnation chain.Incarnation) []evidence.Release {
	if list := s.releases[incarnation]; len(list) >= 2 {
		return list[:2]
	}
	return nil
}

// releasedTo reports whether every retained stream is released as far as it had
// come at a position.
func (s *shard) releasedTo(position uint64) bool {
	for i, o := range s.log.Openings {
		if o.Position() <= position && s.held(i, position) {
			return false
		}
	}
	return true
}

// held reports whether the i-th incarnation has entries up to a position that are
// retained and not released.
func (s *shard) held(i int, position uint64) bool {
	end, best := min(position, s.log.LastOf(i).Position), s.bestReleases(s.log.Openings[i].Incarnation)
	return end > s.log.Checkpoints[0].Position && (best == nil || best[1].Position < end)
}

// truncate drops the segments that two firms have released, and asks for the releases
// that are overdue.
func (s *shard) truncate(now time.Duration) {
	retention := s.n.charter().Limits().Retention
	if s.log.Refers() && s.id.HadTurn(retention/4, s.closed[len(s.closed)-1], now) {
		s.prompt(replica.Checkpoint, 0) // or a quiet shard would never be released
	}
	s.dropValues(now)

	drop := 0
	for drop+1 < len(s.log.Checkpoints) && s.releasedTo(s.log.Checkpoints[drop+1].Position) {
		drop++
	}
	if drop > 0 {
		s.log.DropSegments(drop)
		s.closed = s.closed[max(0, len(s.closed)-len(s.log.Checkpoints)):]
		s.reminded = 0
	}
	if drop > 0 || !s.seated { // the records of a seat that has moved take many calls to free
		if err := s.state.DropRoots(s.log.Checkpoints[0].RootOrdinal); err != nil {
			s.n.fail(err)
		}
	}
	if len(s.log.Checkpoints) > 1 && now >= s.remindAt {
		oldest := s.closed[max(0, len(s.closed)-len(s.log.Checkpoints)+1)]
		if now-oldest > retention*3/2+5*time.Second {
			s.remindAt = now + remindEvery(s.n.charter().Limits())
			s.remind()
		}
	}
}

func remindEvery(limits charter.Limits) time.Duration { return limits.Retention/2 + 2*time.Second }

// remind asks for overdue releases: first of the residents, and then of outside
// witnesses too, more of them the longer it takes.
func (s *shard) remind() {
	c := s.n.charter()
	outside := c.Outside(s.id)
	perGrace := int(c.Limits().Grace/remindEvery(c.Limits())) + 2
	asked := append(outside[:min(len(outside), (s.reminded+perGrace-1)/perGrace)], s.fellows[0].peer.id, s.fellows[1].peer.id)
	if !s.seated { // its successor's firm no longer gives an outside witness
		asked = append(asked, s.roster.Seats[s.seat])
	}
	s.reminded++
	for i, o := range s.log.Openings {
		if !s.held(i, s.log.Head.Position) {
			continue
		}
		tip := &frame.Tip{Why: frame.ToRelease, Authenticator: s.authenticate(o.Incarnation, s.log.LastOf(i))}
		for _, id := range asked {
			s.n.send(transport.Peer{Member: id}, tip)
		}
	}
}

// dropValues deletes the values that were already dead when it last did.
func (s *shard) dropValues(now time.Duration) {
	if now < s.dropValuesAt {
		return
	}
	v := s.replica.View()
	if to := min(s.deadBy, v.Base); to > s.droppedTo {
		if err := s.state.DropValues(to); err != nil {
			s.n.fail(err)
		}
		s.droppedTo = to
	}
	s.deadBy, s.dropValuesAt = v.RootIndex, now+dropValuesEvery+time.Duration(s.n.Host.Random()%uint64(dropValuesEvery/2))
}
