package rogue

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/trie"
	"quayside.example/ledgerwatch/wire"
)

// A seat is the rogue's hold on its replica of one shard.
type seat struct {
	r       *Rogue
	shard   charter.Shard
	number  replica.Seat
	replica *replica.Replica
	state   trie.State

	led       bool // the last leader that the replica knew of was itself
	transfers int  // the rogue's own, not yet logged
	unclosed  bool // the last segment holds a deviation
	// forged are the messages that are to follow the next input, whatever that calls for.
	forged []replica.Message
	err    error
}

// step is the Node's way to the reference.
func (r *Rogue) step(shard charter.Shard, rep *replica.Replica, state trie.State, in *replica.Input) ([]replica.Output, error) {
	s := r.byShard[shard]
	if s == nil {
		s = &seat{r: r, shard: shard}
		r.seats, r.byShard[shard] = append(r.seats, s), s
	}
	number, _ := r.charter().Held(shard, r.signer.Member)
	s.replica, s.state, s.number = rep, state, replica.Seat(number)
	if in.Kind == replica.KindLocalEvent && in.Event == replica.Transfer {
		if s.transfers > 0 {
			s.transfers--
		} else if r.conduct.leads && !r.struck {
			*in = *s.idle()
		}
	}
	var outputs []replica.Output
	if r.conduct.step == nil || in.Kind == replica.KindOpen {
		outputs = s.run(in)
	} else {
		outputs = r.conduct.step(s, in)
	}
	for _, m := range s.forged {
		outputs = s.insert(outputs, messageOutput(m))
	}
	s.forged = nil
	if lead := rep.View().Lead; lead != replica.NoSeat {
		s.led = lead == s.number
	}
	return outputs, s.err
}

// run returns what the reference does with an input.
func (s *seat) run(in *replica.Input) []replica.Output {
	outputs, err := s.replica.Step(s.state, in)
	if err != nil {
		s.err = err
	}
	return slices.Clone(outputs)
}

// idle returns an input that changes nothing.
func (s *seat) idle() *replica.Input {
	return &replica.Input{Kind: replica.KindLocalEvent, Event: replica.Condemn, Seat: s.number}
}

// insert appends an output that the reference did not make. The reference counts
// positions, and would refuse later acknowledgements if it fell behind the log.
func (s *seat) insert(outputs []replica.Output, out replica.Output) []replica.Output {
	return append(append(outputs, out), s.run(s.idle())...)
}

// deviate records the strike, which is in this seat's stream.
func (s *seat) deviate() { s.r.struck, s.unclosed = true, true }

// dictate has the Node log any input, and act on it. The way in is a send
// challenge from the rogue to itself, since a Node believes a decoded frame. Its
// origin is a counter, or the Node would repeat its last answer instead.
func (s *seat) dictate(in *replica.Input, values ...[]byte) {
	r := s.r
	r.dictums++
	r.node.Handle(r.self(), &frame.Evidence{Item: &evidence.Challenge{
		Origin: r.dictums, Accused: r.signer.Member, Shard: s.shard, Send: &evidence.SendDemand{Entry: in.Append(nil), Values: values},
	}})
}

func (s *seat) logEvent(p replica.LocalEvent, about replica.Seat) {
	if p == replica.Transfer {
		s.transfers++
	}
	s.dictate(&replica.Input{Kind: replica.KindLocalEvent, Event: p, Seat: about})
}

// forge logs and sends messages that the reference did not make. Each needs only its receiver's seat
// to be addressed as a real one would be.
func (s *seat) forge(messages ...replica.Message) {
	for i := range messages {
		m := &messages[i]
		m.Roster, m.To = s.replica.Edition().Roster.Number, s.replica.Hears(m.Seat)
	}
	s.forged = messages
	s.dictate(s.idle())
	s.deviate()
}

func (s *seat) stream() chain.Stream {
	return chain.StreamOf(s.r.signer.Member, s.shard, s.replica.Stream())
}

func (s *seat) follows() bool {
	lead := s.replica.View().Lead
	return lead != replica.NoSeat && lead != s.number
}

func (s *seat) leads() bool { return s.replica.View().Lead == s.number }

func (s *seat) holder(number replica.Seat) transport.Peer {
	return transport.Peer{Member: s.r.charter().Seats(s.shard)[number]}
}

// record returns what the replica has applied for a key.
func (s *seat) record(key []byte) trie.Record {
	record, _ := s.replica.Lookup(s.state, wire.Sum(key)) // a bad disk stops the Node by itself
	if !record.Exists() {
		return trie.Record{}
	}
	record.Key, record.History = wire.Hash{}, wire.Hash{}
	return record
}

// read returns the reply to a Get from what the replica has applied.
func (s *seat) read(q replica.Request) replica.Reply {
	return replica.Reply{Request: q, Status: replica.OK, Index: s.replica.View().Commit, Record: s.record(q.Key)}
}

func replyOutput(p replica.Reply) replica.Output {
	p.Request.Signature = nil
	return replica.Output{Entry: p.Append(nil), Reply: &p}
}

// rewrite puts a false reply in place of a true one. A result keeps the follower's acknowledgement
// that it came with, since the rogue has no better second signature to show.
func rewrite(out *replica.Output, p replica.Reply) {
	lie := replyOutput(p)
	out.Entry, out.Reply = lie.Entry, lie.Reply
}

func messageOutput(m replica.Message) replica.Output {
	return replica.Output{Entry: m.Append(nil), Message: &m}
}

const seizeEvery = 2 * time.Second

// seize deposes a leader, if the rogue leads no shard.
func (r *Rogue) seize() {
	if r.now() >= r.seizeAt && len(r.seats) > 0 && !slices.ContainsFunc(r.seats, (*seat).leads) {
		r.seizeAt = r.now() + seizeEvery
		r.seats[r.below(len(r.seats))].logEvent(replica.Depose, 0)
	}
}

// once returns a step hook that offers each of the reference's outputs to change,
// until it has changed one.
func once(change func(s *seat, in *replica.Input, out *replica.Output) bool) func(*seat, *replica.Input) []replica.Output {
	return func(s *seat, in *replica.Input) []replica.Output {
		outputs := s.run(in)
		for i := 0; i < len(outputs) && !s.r.struck; i++ {
			if change(s, in, &outputs[i]) {
				s.deviate()
			}
		}
		return outputs
	}
}

// preempt steps an input without the requests for which answer has a reply, and
// gives those replies at once.
func (s *seat) preempt(in *replica.Input, answer func(replica.Request) *replica.Reply) []replica.Output {
	var replies []*replica.Reply
	rest := *in
	rest.Requests = nil
	for _, q := range in.Requests {
		if p := answer(q); p != nil {
			replies = append(replies, p)
		} else {
			rest.Requests = append(rest.Requests, q)
		}
	}
	outputs := s.run(&rest)
	for _, p := range replies {
		outputs = s.insert(outputs, replyOutput(*p))
	}
	return outputs
}
