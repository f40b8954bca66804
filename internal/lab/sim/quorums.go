package sim

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// quorums records who acknowledged what, since whoever acknowledged a reply must
// be able to bear it out.
type quorums struct {
	acks    map[chain.Stream][]sentAck // by the stream that they answer
	letGoBy map[replyIn]sentAck        // the acknowledgement that let a reply go, and when it did
}

type sentAck struct {
	*replica.Message
	by *member
	at time.Duration
}

type replyIn struct {
	stream chain.Stream
	digest wire.Hash
}

func newQuorums() quorums {
	return quorums{acks: map[chain.Stream][]sentAck{}, letGoBy: map[replyIn]sentAck{}}
}

func (w *world) acknowledging(from *member, to charter.ID, p *frame.Parcel) {
	for i, item := range p.Items {
		if m := item.Message; m != nil && m.Type.Acknowledges() && !from.rogue {
			stream := chain.Stream{Server: to, Incarnation: m.To, Shard: p.Seal.Points[i].Shard}
			w.seen.acks[stream] = append(w.seen.acks[stream], sentAck{m, from, w.now})
		}
	}
}

// foresee returns the replies that a witness would expect of a step.
func (w *world) foresee(r *replica.Replica, state trie.State, in *replica.Input) (digests []wire.Hash) {
	if m := in.Message; m != nil && m.Type.Acknowledges() {
		_ = r.Foresee(state, m.Term, replica.Reach{}, m.Reach(), func(d wire.Hash) { digests = append(digests, d) }) // the step will fail too
	}
	return digests
}

func (w *world) lettingGo(m *member, shard charter.Shard, in *replica.Input, outputs []replica.Output, foreseen []wire.Hash) {
	for _, out := range outputs {
		if out.Reply == nil || !out.Reply.Status.Succeeded() {
			continue
		}
		digest := wire.Sum(out.Entry)
		if in.Message == nil || !w.member(in.From).rogue && !slices.Contains(foreseen, digest) {
			w.breach(cleared, "no witness could have foreseen that %s would give %s", m, replica.Describe(w.charter, shard, out.Entry))
			return
		}
		w.seen.letGoBy[replyIn{chain.Stream{Server: m.ID, Incarnation: in.Message.To, Shard: shard}, digest}] = sentAck{Message: in.Message, at: w.now}
	}
}

// whyNotBorneOut says why no witness can bear out an honest reply, if that is so:
// every follower that acknowledged it is a rogue, or has since lost that from its disk.
func (w *world) whyNotBorneOut(owed *evidence.Receipt) string {
	stream := owed.Authenticator.Stream
	first := w.seen.letGoBy[replyIn{stream, owed.Authenticator.Digest}]
	if first.Message == nil {
		return ""
	}
	why := "all are rogues"
	for _, ack := range w.seen.acks[stream] {
		// The two followers are asked at adjacent positions. What leaves after the reply lets nothing go.
		if ack.at > first.at || ack.Term != first.Term || ack.Answers+1 < first.Answers || ack.Reach().Index < first.Reach().Index {
			continue
		}
		if ack.by.standing() == charter.Evicted {
			why = "the honest have been evicted, or have lost theirs too"
			continue
		}
		if !slices.ContainsFunc(ack.by.amnesia, func(s span) bool { return s.from <= ack.at && ack.at <= s.to }) {
			return ""
		}
		if !ack.by.lostTogether(w.member(stream.Server), first.at) {
			return ""
		}
		why = "the honest lost theirs too, with no recovery between"
	}
	return why
}

// lostTogether reports whether two servers were both yet to recover from a lost disk at
// some moment from a time on. What they had got over before then explains nothing.
func (m *member) lostTogether(other *member, since time.Duration) bool {
	return slices.ContainsFunc(m.regaining, func(a span) bool {
		return slices.ContainsFunc(other.regaining, func(b span) bool { return max(a.from, b.from, since) <= min(a.to, b.to) })
	})
}
