package server

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
)

// A lost disk takes three things with it, and each must be on two disks again before
// the next may go: the shard's writes, what bears out this server's replies, and what
// this server knew of its fellows'. A server cannot tell that its disk is an old one,
// so at every start it gathers the other holders' testimonies, audits its fellows
// up to the present, and has them testify that they have founded its stream. Nothing
// waits for that but the end of "recovering" in its status.

// maxSources is how many of a shard's holders are asked, the latest first.
const maxSources = charter.Seats + 16

// A fellow that answers, but has yet to found this stream, is asked so many times without backing off.
const eagerAsks = 32

type regaining struct {
	caughtUp bool // with a leader, once in this incarnation
	regained bool // the rest
	sources  map[charter.ID]*source
	// giveUpAt ends the wait for former holders, who may be gone for good.
	giveUpAt time.Duration
}

// A source is another holder of the shard, past or present.
type source struct {
	round       uint64
	askAt, wait time.Duration
	asks        int
	drained     bool // it has no more to give, for now
}

func (s *shard) recovering() bool { return s.seated && !s.caughtUp || !s.regained }

func (s *shard) regain(now time.Duration) {
	if s.regained = s.regained || !chain.Accountable; s.regained {
		return
	}
	var present, former bool // that are still awaited
	holders := s.n.charter().Holders(s.id)
	for i, id := range holders[:min(len(holders), maxSources)] {
		seated := i < charter.Seats
		if id == s.n.signer.Member || s.n.docket.Shunned(id) {
			continue
		}
		if s.sources[id] == nil {
			s.sources[id] = new(source)
		}
		from, fellow := s.sources[id], seated && s.seated
		wanted := !from.drained || s.unfoundedBy(id)
		if wanted && now >= from.askAt && (!fellow || s.n.reaches(id)) {
			s.askForTestimony(id, from)
		}
		behind := fellow && !s.n.witness.Abreast(chain.Stream{Server: id, Incarnation: s.n.peer(id).incarnation, Shard: s.id})
		present, former = present || seated && (wanted || behind), former || wanted
	}
	if present || s.giveUpAt == 0 {
		s.giveUpAt = now + s.n.charter().Limits().Patience
	}
	s.regained = !present && (!former || now >= s.giveUpAt)
}

// unfoundedBy reports whether a fellow has yet to testify that this stream is founded,
// which it need not if the stream continues none.
func (s *shard) unfoundedBy(id charter.ID) bool {
	return s.seated && len(s.log.Openings) > 1 && slices.Contains(s.roster.Seats[:], id) && !s.n.witness.FoundedBy(id, s.id)
}

func (s *shard) askForTestimony(id charter.ID, from *source) {
	logged := make([]frame.Span, len(s.log.Openings))
	for i, o := range s.log.Openings {
		if logged[i] = (frame.Span{Incarnation: o.Incarnation, Through: s.log.LastOf(i).Position}); o.Incarnation == s.n.incarnation {
			logged[i].Through = chain.MaxPosition
		}
	}
	answered := from.round == 0
	if answered { // a repeated request keeps its round, or a slow answer would never count
		from.round = s.n.Host.Random() | 1
	}
	ask := s.n.witness.AskFor(id, s.id, logged)
	if from.drained = false; s.unfoundedBy(id) {
		ask.Found = s.n.incarnation
	}
	if from.asks++; answered && from.asks < eagerAsks {
		from.wait = 0
	}
	ask.Round, from.askAt = from.round, s.n.Host.Now()+s.backOff(&from.wait, 2*resendAfter)
	s.n.send(transport.Peer{Member: id}, ask)
}

// A request of twenty bytes can cost a millisecond. So a firm gets one part in testifyShare
// of the server's time for them, which it may save up for testifySaved. Then it must ask again.
const (
	testifyShare = 8
	testifySaved = 2 * time.Second
)

func (n *Node) testify(to transport.Peer, ask *frame.TestimonyAsk) {
	if n.byShard[ask.Shard] == nil || !slices.Contains(n.charter().Holders(ask.Shard), to.Member) || n.docket.Shunned(to.Member) {
		return
	}
	began, paidAt := n.Host.Now(), &n.testifyPaidAt[n.charter().Member(to.Member).Firm]
	if *paidAt <= began+testifySaved {
		n.send(to, &frame.TestimonyPart{Shard: ask.Shard, Round: ask.Round, Testimony: n.witness.Testify(to.Member, ask)})
		*paidAt = max(*paidAt, began) + testifyShare*(n.Host.Now()-began)
	}
}

func (n *Node) testified(id charter.ID, part *frame.TestimonyPart) {
	s := n.byShard[part.Shard]
	if s == nil || s.sources[id] == nil || s.sources[id].drained || s.sources[id].round != part.Round || part.Round == 0 {
		return
	}
	from := s.sources[id]
	if from.round = 0; part.Testimony == nil {
		from.drained = true
	} else if said := part.Testimony; said.Founds && !s.between(id, said) {
		return
	} else if added, full := n.witness.Keep(said); added {
		from.wait = 0
		s.askForTestimony(id, from)
	} else { // one that another holder has brought meanwhile is no reason to hurry
		from.drained = full
	}
}

// between reports whether a testimony is another server's about this stream, or this server's
// about that one. No other founding is taken, or an old one could displace the newest.
func (s *shard) between(id charter.ID, said *frame.Testimony) bool {
	return said.Witness == id && said.Stream == s.stream(s.n.incarnation) || said.Witness == s.n.signer.Member && said.Stream.Server == id
}
