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
// So when a witness shows it a release that covers such a result, the client challenges the server for that. Unless this brings a proof or an
// admission of loss, it makes a second challenge, which nothing else settles. That rests on its own word, so the suspicion stays its own.

// A landmark is a position that a server's log is known to have reached: by a result that two firms have signed, or by two firms' releases.
type landmark struct {
	stream   chain.Stream
	position uint64
	signed   *chain.Authenticator // any signature of that stream's, or nil
}

// passed reports whether the log had passed another landmark's position when it reached this one.
func (l landmark) passed(other landmark) bool {
	earlier := other.stream.Number < l.stream.Number || other.stream == l.stream && other.position <= l.position
	return earlier && other.stream.Server == l.stream.Server
}

// landmarks are the furthest of a shard's holders, by seat.
type landmarks [charter.Seats]landmark

func (h *shard) noteLandmark(l landmark) {
	seat := slices.Index(h.seats[:], l.stream.Server)
	if seat < 0 || h.landmarks[seat].passed(l) {
		return
	}
	if last := h.landmarks[seat]; l.signed == nil && last.stream == l.stream {
		l.signed = last.signed
	}
	h.landmarks[seat] = l
}

// noteResult takes an accepted result for a landmark. It copies only the first signature of each stream.
func (h *shard) noteResult(p *frame.Parcel, i int) {
	at := landmarkIn(p, i)
	if !slices.ContainsFunc(h.landmarks[:], func(l landmark) bool { return l.stream == at.stream && l.signed != nil }) {
		at.signed = new(p.Seal.Authenticator(i))
	}
	h.noteLandmark(at)
}

// noteEarlier takes the earlier of two firms' words for a landmark.
func (h *shard) noteEarlier(one, other landmark) {
	if one.passed(other) {
		h.noteLandmark(other)
	} else if other.passed(one) {
		h.noteLandmark(one)
	}
}

func landmarkAt(signed *chain.Authenticator) landmark {
	return landmark{signed.Stream, signed.Position, signed}
}

func landmarkIn(p *frame.Parcel, i int) landmark {
	return landmark{p.Seal.Stream(i), p.Seal.Points[i].Position, nil}
}

func landmarkOf(release *evidence.Certificate) landmark {
	return landmark{release.Stream, release.Checkpoint.Position, nil}
}

// A backdatedResult lacks a second signature, and lies before a position that its server had signed when the call was made.
type backdatedResult struct {
	signed chain.Authenticator
	// lost is what an honest server must have lost, to sign that. Within one stream it is the result itself. Otherwise it is
	// a signature in the higher stream, since a server whose disk has gone back may go on below that.
	lost chain.Authenticator
}

// backdating is what a client holds against one server's log of a shard.
type backdating struct {
	lie     *backdatedResult      // the earliest, or nil
	release *evidence.Certificate // the last that a witness has shown, or nil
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
	at, known := landmarkIn(p, i), append(c.sighting.landmarks(), c.landmarks[:]...)
	k := slices.IndexFunc(known, func(l landmark) bool { return l.passed(at) && (l.stream == at.stream || l.signed != nil) })
	if k < 0 {
		return
	}
	lie := &backdatedResult{signed: p.Seal.Authenticator(i)}
	if lie.lost = lie.signed; known[k].stream != at.stream {
		lie.lost = *known[k].signed
	}
	if b := v.backdatingOf(c.shard.id); b.lie == nil || !at.passed(landmarkAt(&b.lie.signed)) {
		b.lie = lie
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
			s.shard(release.Stream.Shard).noteEarlier(landmarkOf(b.release), landmarkOf(&release))
		}
		b.release = &release
		if lie := b.lie; lie != nil && !v.backdated && release.Releases(lie.signed.Stream, lie.signed.Position) {
			b.lie = nil
			s.challengeBackdated(v, lie)
		}
	}
}

// challengeBackdated makes the two challenges. The first lets an honest server admit losing the result's own stream, as when a displaced process has signed it.
func (s *Session) challengeBackdated(v *server, lie *backdatedResult) {
	s.Logger.Error("a server has signed a new result into history that was already released; it is suspected unless it admits a loss",
		"server", s.name(v), "stream", lie.signed.Stream.Describe(s.charter()), "position", lie.signed.Position)
	challenge := func(target chain.Authenticator, backdated bool) *evidence.Challenge {
		demand := &evidence.AuditDemand{Target: target, From: target.Position - 1, Backdated: backdated}
		return &evidence.Challenge{Accused: v.id, Shard: target.Stream.Shard, Audit: demand}
	}
	v.backdated = true
	s.disputes.Ask(challenge(lie.signed, false), func(answer *evidence.Answer, _ evidence.Outcome) {
		if v.backdated = answer != nil && answer.Loss == nil; v.backdated {
			s.disputes.Ask(challenge(lie.lost, true), func(*evidence.Answer, evidence.Outcome) { v.backdated = false })
		}
	})
}
