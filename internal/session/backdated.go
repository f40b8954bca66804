package session

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A rogue can sign a false result at a position that its witnesses have released, or in a stream below theirs. They have nothing left
// to compare it with, and the releases would answer any challenge. But it lacks another firm's signature, and no honest server sends one so.
//
// So the client challenges the server for it. Unless that brings a proof or an admission of loss, the client suspects the server, on its own word:
//
//   - If it had seen the log reach further before it made the request, then by a second challenge, which only such an admission settles.
//   - Otherwise only for as long as it runs, and cannot check the second signature. That may be by a server which it has yet to hear of.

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

// lostIfHonest returns what an honest server must have lost, to sign a result after this call was made; or nil if no landmark dates it. Within one stream
// that is the result itself. Otherwise it is a signature in the higher stream, since a server whose disk has gone back may go on below that.
func (c *call) lostIfHonest(result *chain.Authenticator) (lost *chain.Authenticator) {
	at := landmarkAt(result)
	for _, l := range append(c.sighting.landmarks(), c.landmarks[:]...) {
		if l.passed(at) && l.stream == at.stream {
			return result
		} else if l.passed(at) {
			lost = cmp.Or(lost, l.signed)
		}
	}
	return lost
}

// An unsignedResult is one that no second firm is seen to have signed. A client pursues one of a server's at a time.
type unsignedResult struct {
	*evidence.Receipt
	lost  *chain.Authenticator // see [call.lostIfHonest]
	state unsignedState
	at    time.Duration // when it came
}

type unsignedState byte

const (
	unsignedNew         unsignedState = iota // for patience, in which a witness may prove it false, or an amendment make it good
	unsignedChallenged                       // its server owes an answer
	unsignedUnexplained                      // its server has answered, and is suspected
)

// noteUnsigned looks at a result whose second signature has failed its check, or is missing. Its call is nil if that has ended.
func (s *Session) noteUnsigned(c *call, p *frame.Parcel, i int) {
	v := s.server(p.Seal.Server)
	if v.unsigned != nil {
		return
	}
	lie := &unsignedResult{Receipt: p.UncheckedReceipt(i), at: s.Host.Now()}
	if s.countersigned(lie.Receipt) {
		return
	}
	if v.unsigned = lie; c != nil {
		lie.lost = c.lostIfHonest(&lie.Authenticator)
	}
}

// tickUnsigned pursues such results, and asks their servers for any amendment that would make them good.
func (s *Session) tickUnsigned(now time.Duration) {
	for _, v := range s.servers {
		switch lie := v.unsigned; {
		case lie == nil || lie.state == unsignedChallenged || now < lie.at+s.charter().Limits().Patience:
		case s.disputes.Ended(v.id) || s.countersigned(lie.Receipt):
			v.unsigned = nil
			s.disputes.Unsigned(v.id, false)
		case lie.state == unsignedNew:
			s.challengeForResult(v, &lie.Authenticator, false)
		default:
			s.inquire(v)
		}
	}
}

// challengeForResult makes either challenge. The first lets an honest server admit losing the result's own stream, as when a displaced process has signed it.
func (s *Session) challengeForResult(v *server, target *chain.Authenticator, backdated bool) {
	lie, demand := v.unsigned, &evidence.AuditDemand{Target: *target, From: target.Position - 1, Backdated: backdated}
	lie.state = unsignedChallenged
	s.disputes.Ask(&evidence.Challenge{Accused: v.id, Shard: target.Stream.Shard, Audit: demand}, func(answer *evidence.Answer, _ evidence.Outcome) {
		if answer == nil || answer.Loss != nil || s.countersigned(lie.Receipt) {
			v.unsigned = nil
			return
		}
		s.Logger.Error("a server has given a result that no second firm has signed, and is suspected",
			"server", s.name(v), "stream", target.Stream.Describe(s.charter()), "position", target.Position)
		if lie.lost != nil {
			s.challengeForResult(v, lie.lost, true)
			return
		}
		lie.state = unsignedUnexplained
		s.disputes.Unsigned(v.id, true)
	})
}

// countersigned reports whether a member of another firm has acknowledged a result. It goes by no roster, as a waiver may have left that out.
func (s *Session) countersigned(p *evidence.Receipt) bool {
	if p.Ack == nil {
		return false
	}
	signed := &p.Ack.Authenticator
	m, err := replica.ParseMessage(p.Ack.Entry)
	covers := err == nil && wire.Sum(p.Ack.Entry) == signed.Digest && m.Results == p.Path.Root(replica.ResultLeaf(p.Entry))
	return covers && signed.CheckSignature(s.Checker) == nil && !s.sameFirm(signed.Stream.Server, p.Authenticator.Stream.Server)
}

// shownReleases takes in the releases with which a witness answers receipts that it can no longer compare.
// They count only from their signer, or a liar could put older ones between them.
func (s *Session) shownReleases(witness *server, f *frame.Certificates) {
	for _, release := range f.Certificates {
		if !release.Release || release.Member != witness.id {
			continue
		}
		v, id := s.server(release.Stream.Server), release.Stream.Shard
		if last := v.releases[id]; last != nil && !s.sameFirm(last.Member, release.Member) {
			s.shard(id).noteEarlier(landmarkOf(last), landmarkOf(&release))
		}
		if v.releases == nil {
			v.releases = map[charter.Shard]*evidence.Certificate{}
		}
		v.releases[id] = &release
	}
}
