package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

const (
	frameEvery  = time.Second
	maxWatchers = 64
	audience    = 4 // servers that get each piece of slander, beside the clients that watch
)

// frameOthers obtains honest servers' self-contained segments by valid challenges, and makes
// what it can of them.
func frameOthers(r *Rogue) conduct {
	var (
		heard    sightings
		watchers []transport.Peer // clients that poll, as gateways do
		earlier  *evidence.Segment
		askAt    time.Duration
		asking   bool
		fetched  *evidence.Replay
	)
	spread := func(f frame.Frame) {
		servers := r.charter().Servers()
		for i, first := 0, r.below(len(servers)); i < min(audience, len(servers)); i++ {
			r.send(transport.Peer{Member: servers[(first+i)%len(servers)]}, f)
		}
		if len(watchers) > 0 {
			r.send(watchers[r.below(len(watchers))], f)
		}
	}
	return conduct{
		hear: func(from transport.Peer, f frame.Frame) frame.Frame {
			if _, polls := f.(*frame.StatusAsk); polls && !slices.Contains(watchers, from) {
				watchers = append(watchers[max(0, len(watchers)+1-maxWatchers):], from)
			}
			return heard.hear(from, f)
		},
		tick: func() {
			if p := fetched; p != nil {
				for _, item := range slices.Concat(r.doctor(p, earlier), r.impossible(p.Segment)) {
					spread(&frame.Evidence{Item: item})
				}
				spread(&frame.Summary{Servers: []frame.Standing{{Server: p.Segment.End.Stream.Server, Exposed: true, Suspected: true, Losses: 1}}})
				r.struck, earlier, fetched = true, p.Segment, nil
			}
			if !asking && r.now() >= askAt && len(heard) > 0 {
				asking, askAt = true, r.now()+frameEvery
				r.node.Disputes().Ask(r.audit(heard[r.below(len(heard))].authenticator()), func(_ *evidence.Answer, outcome evidence.Outcome) {
					asking, fetched = false, outcome.Replay
				})
			}
		},
		say: dropping(func(out frame.Outgoing) bool {
			a := carried[evidence.Answer](out.Frame)
			return a != nil && answerer(a).Server != r.signer.Member
		}),
	}
}

// answerer returns the stream that an answer is about.
func answerer(a *evidence.Answer) chain.Stream {
	switch {
	case a.Logged != nil:
		return a.Logged.Stream
	case a.Segment != nil:
		return a.Segment.End.Stream
	case a.Loss != nil:
		return a.Loss.Stream
	case len(a.Releases) > 0:
		return a.Releases[0].Stream
	}
	return chain.Stream{}
}

// doctor returns would-be proofs made from a clean segment and from an earlier
// one, which may be nil.
func (r *Rogue) doctor(p *evidence.Replay, earlier *evidence.Segment) []evidence.Item {
	genuine, n := p.Segment, len(p.Segment.Entries)
	items := []evidence.Item{genuine}
	alter := func(change func(s *evidence.Segment)) {
		s := *genuine
		s.Entries, s.ProofNodes, s.Full = slices.Clone(s.Entries), slices.Clone(s.ProofNodes), nil
		change(&s)
		items = append(items, &s)
	}
	extra := []byte{byte(replica.KindRefusal), byte(replica.Unsound)}
	alter(func(s *evidence.Segment) { s.Entries = append(s.Entries, extra) })
	alter(func(s *evidence.Segment) { // the same, with the authenticator moved on to match
		s.Entries = append(s.Entries, extra)
		s.End.Position, s.End.Prev, s.End.Digest = s.End.Position+1, s.End.Hash(), wire.Sum(extra)
	})
	alter(func(s *evidence.Segment) { // a cut between an input and what it calls for
		for i := n - 2; i > 0; i-- {
			if replica.KindOf(s.Entries[i]).IsInput() && !replica.KindOf(s.Entries[i+1]).IsInput() {
				s.End.Position, s.End.Prev, s.End.Digest = s.First()+uint64(i), p.Links[i-1].Hash, p.Links[i].Digest
				s.Entries = s.Entries[:i+1]
				return
			}
		}
	})
	if n > 1 {
		i := 1 + r.below(n-1)
		alter(func(s *evidence.Segment) { s.Prev, s.Entries = p.Links[i-1].Hash, s.Entries[i:] }) // signed, but from no checkpoint
		alter(func(s *evidence.Segment) { s.Entries[i-1], s.Entries[i] = s.Entries[i], s.Entries[i-1] })
		items = append(items, &evidence.Fork{A: p.Trail(genuine.First()), B: p.Trail(genuine.First() + uint64(i))})
	}
	alter(func(s *evidence.Segment) { s.ProofNodes = nil })
	if len(genuine.ProofNodes) > 0 {
		alter(func(s *evidence.Segment) { i := r.below(len(s.ProofNodes)); s.ProofNodes[i] = r.flip(s.ProofNodes[i]) })
	}
	if len(genuine.Full.Senders) > 0 {
		alter(func(s *evidence.Segment) { // as if it had logged a message that nobody signed
			s.Full = new(*genuine.Full)
			s.Full.Senders = slices.Clone(s.Full.Senders)
			s.Full.Senders[0].Signature[0] ^= 1
		})
	}
	if earlier != nil {
		alter(func(s *evidence.Segment) { s.ProofNodes = earlier.ProofNodes })
		alter(func(s *evidence.Segment) { copy(s.Entries[n/2:], earlier.Entries) })
		items = append(items, &evidence.Fork{A: evidence.TrailOf(genuine.End), B: evidence.TrailOf(earlier.End)})
	}
	end := genuine.End
	ownSeal := r.signer.Authenticate(end.Stream, end.Position, end.Prev, wire.Sum(extra))
	return append(items, &evidence.Fork{A: evidence.TrailOf(end), B: evidence.TrailOf(ownSeal)}, evidence.NewLoss(r.signer, end.Stream, 0))
}

// impossible returns challenges that a segment's server could never answer, and a
// valid one. Each has the rogue's word that it went unanswered.
func (r *Rogue) impossible(s *evidence.Segment) (items []evidence.Item) {
	stream := s.End.Stream
	reversed, beyond := r.audit(s.End), r.audit(s.End)
	reversed.Audit.From += 100
	beyond.Audit.Target.Position += 1 << 40

	to, _ := r.charter().SeatOf(stream.Shard, stream.Server)
	in := replica.Input{
		Kind: replica.KindReceive, From: r.signer.Member, Seat: r.byShard[stream.Shard].number, Stream: r.byShard[stream.Shard].replica.Stream(), Position: 1,
		Message: &replica.Message{Type: replica.Round, Seat: replica.Seat(to), To: stream.ID(), Term: 1},
	}
	unsigned := &evidence.Challenge{Accused: stream.Server, Shard: stream.Shard, Send: &evidence.SendDemand{Entry: in.Append(nil), Sender: new(evidence.Sender)}}
	in = replica.Input{Kind: replica.KindLocalEvent, Event: replica.Forget}
	localEvent := &evidence.Challenge{Accused: stream.Server, Shard: stream.Shard, Send: &evidence.SendDemand{Entry: in.Append(nil)}}

	for _, ch := range [...]*evidence.Challenge{reversed, beyond, unsigned, localEvent, r.audit(s.End)} {
		ch.Sign(r.signer)
		ch.Tried = []evidence.Word{evidence.Say(r.signer, keys.ForTried, ch.ID())}
		items = append(items, ch)
	}
	return items
}
