package session

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
)

// A rogue can sign a false result at a position that its witnesses have released, or in a stream below theirs. They have
// nothing left to compare it with, and the releases would answer any challenge. Nothing dates a signature, so only the
// client can tell: before it made the request, it had already seen that the log reached further. That takes no clock.
//
// So when witnesses of two firms show it releases that cover such a result, the client makes a challenge that it lets only
// an admission of loss settle. That rests on its own word, so the suspicion stays its own.

// A landmark is a position that a server's log is known to have reached: by a result that two firms have signed, or by two firms' releases.
type landmark struct {
	stream   chain.Stream
	position uint64
}

// passed reports whether the log had passed another landmark's position when it reached this one.
func (l landmark) passed(other landmark) bool {
	earlier := other.stream.Number < l.stream.Number || other.stream == l.stream && other.position <= l.position
	return earlier && other.stream.Server == l.stream.Server
}

// landmarks are the furthest of a shard's holders, by seat.
type landmarks [charter.Seats]landmark

func (all *landmarks) passed(at landmark) bool {
	return slices.ContainsFunc(all[:], func(l landmark) bool { return l.passed(at) })
}

func (h *shard) noteLandmark(l landmark) {
	if seat := slices.Index(h.seats[:], l.stream.Server); seat >= 0 && !h.landmarks[seat].passed(l) {
		h.landmarks[seat] = l
	}
}

func landmarkIn(p *frame.Parcel, i int) landmark {
	return landmark{p.Seal.Stream(i), p.Seal.Points[i].Position}
}

func landmarkOf(release *evidence.Certificate) landmark {
	return landmark{release.Stream, release.Checkpoint.Position}
}

// backdating is what a client holds against one server's log of a shard.
type backdating struct {
	lie     *chain.Authenticator  // the earliest result at a position that the log had passed before its call; or nil
	release *evidence.Certificate // the last that a witness has shown, or nil
	second  *evidence.Certificate // the last before that of another firm, or nil

	// unsure is a result that only one witness's head has dated so far, or nil; and what its call had seen.
	unsure   *chain.Authenticator
	sighting sighting
}

func (v *server) backdatingOf(id charter.Shard) *backdating {
	if v.backdating == nil {
		v.backdating = map[charter.Shard]*backdating{}
	}
	if v.backdating[id] == nil {
		v.backdating[id] = new(backdating)
	}
	return v.backdating[id]
}

// noteUnsigned looks at a result that lacks a second signature. Of those that are backdated, the earliest is the first to be released.
func (v *server) noteUnsigned(c *call, p *frame.Parcel, i int) {
	at := landmarkIn(p, i)
	switch passed, sure := c.sighting.passed(at); {
	case sure || c.landmarks.passed(at):
		v.backdatingOf(c.shard.id).noteLie(new(p.Seal.Authenticator(i)))
	case passed:
		b := v.backdatingOf(c.shard.id)
		b.unsure, b.sighting = new(p.Seal.Authenticator(i)), c.sighting
	}
}

func (b *backdating) noteLie(lie *chain.Authenticator) {
	if at := (landmark{lie.Stream, lie.Position}); b.lie == nil || !at.passed(landmark{b.lie.Stream, b.lie.Position}) {
		b.lie = lie
	}
}

// reconsider follows a witness's late answer to a survey, which may date a result that was kept for it.
func (s *Session) reconsider(v *server, id charter.Shard) {
	b := v.backdating[id]
	if b == nil || b.unsure == nil {
		return
	}
	if _, sure := b.sighting.passed(landmark{b.unsure.Stream, b.unsure.Position}); !sure {
		return
	}
	b.noteLie(b.unsure)
	if b.unsure = nil; b.second != nil {
		s.releasedByTwo(v, b.lie, b.second, b.release)
	}
}

// shownReleases takes in the releases with which a witness answers receipts that it can no longer compare.
// They count only from their signer, or a liar could put older ones between them.
func (s *Session) shownReleases(witness *server, f *frame.Certificates) {
	for _, release := range f.Certificates {
		if !release.Release || release.Member != witness.id {
			continue
		}
		v := s.server(release.Stream.Server)
		b := v.backdatingOf(release.Stream.Shard)
		if b.release != nil && !s.sameFirm(b.release.Member, release.Member) {
			b.second = b.release
			s.releasedByTwo(v, b.lie, b.release, &release)
		}
		b.release = &release
	}
}

func (s *Session) releasedByTwo(v *server, lie *chain.Authenticator, first, second *evidence.Certificate) {
	earlier := first
	if landmarkOf(first).passed(landmarkOf(second)) {
		earlier = second
	} else if !landmarkOf(second).passed(landmarkOf(first)) {
		return
	}
	s.shard(earlier.Stream.Shard).noteLandmark(landmarkOf(earlier))
	if lie == nil || v.backdated || !earlier.Releases(lie.Stream, lie.Position) {
		return
	}
	s.Logger.Error("a server has signed a new result into history that was already released; it is suspected unless it admits a loss",
		"server", s.name(v), "stream", lie.Stream.Describe(s.charter()), "position", lie.Position)
	v.backdated, v.backdatingOf(lie.Stream.Shard).lie = true, nil
	demand := &evidence.AuditDemand{Target: *lie, From: lie.Position - 1, Backdated: true}
	s.disputes.Ask(&evidence.Challenge{Accused: v.id, Shard: lie.Stream.Shard, Audit: demand}, func(*evidence.Answer, evidence.Outcome) {
		v.backdated = false
	})
}
