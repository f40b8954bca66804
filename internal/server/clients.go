package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A route names a request, so that its reply finds the connection that it came on.
// The reference answers every request exactly once, which bounds their number.
type route struct {
	shard               charter.Shard
	client              charter.ID
	nonce, session, seq uint64
}

func (s *shard) routeOf(q *replica.Request) route {
	return route{s.id, q.Client, q.Nonce, q.Session, q.Seq}
}

// request queues a client's requests. All that a shard gets within one seal are
// one input, and share one quorum round.
func (n *Node) request(from transport.Peer, f *frame.Requests) {
	for i := range f.Calls {
		call := &f.Calls[i]
		s := n.byShard[call.Shard]
		if call.Request.Op == replica.Get {
			s.state.Expect(call.Request.Key, true)
		}
		if len(s.calls) == 0 {
			n.asked = append(n.asked, s)
		}
		s.calls, s.n.routes[s.routeOf(&call.Request)] = append(s.calls, *call), from
	}
}

// serve steps the reference on the requests that have queued since the last seal, in as
// few inputs for each shard as the gate allows.
func (n *Node) serve() {
	n.askForCrowds()
	for _, s := range n.asked {
		s.calls = s.ration(s.calls)
		for calls := s.calls; len(calls) > 0; {
			in, values := &n.requests, n.values[:0]
			*in = replica.Input{Kind: replica.KindRequests, Requests: in.Requests[:0]}
			for size := 0; len(calls) > 0 && len(values) < replica.MaxRequests; calls = calls[1:] {
				if size += len(calls[0].Value); size > replica.MaxValues {
					break
				}
				in.Requests, values = append(in.Requests, calls[0].Request), append(values, calls[0].Value)
			}
			s.stepWith(in, arrival{}, values)
			clear(in.Requests)
			clear(values)
			n.values = values
		}
		if clear(s.calls); cap(s.calls) > replica.MaxRequests {
			s.calls = nil
		}
		s.calls = s.calls[:0]
	}
	n.asked = n.asked[:0]
}

// reply sends the reply that was just logged.
func (s *shard) reply(out *replica.Output) {
	route := s.routeOf(&out.Reply.Request)
	to, ok := s.n.routes[route]
	if !ok {
		return // it came in a challenge, or twice
	}
	delete(s.n.routes, route)
	if out.Reply.Status.Succeeded() {
		s.n.replies++
	}
	item := frame.Item{Entry: out.Entry, Reply: out.Reply}
	if out.Reply.Found() {
		item.Values = [][]byte{s.value(out.Reply.Record.Revision)}
	}
	for i := range s.fellows { // or a lie in the last batch before a silence could not be proven (R8)
		s.urge(&s.fellows[i])
	}
	s.n.outbox.add(to, &s.log.Last, item)
}

// showValue supplies a value that a reply named, to whoever may read its key.
func (n *Node) showValue(to transport.Peer, ask *frame.ValueAsk) {
	s := n.byShard[ask.Shard]
	if s == nil || !n.charter().May(to.Member, false, ask.Key) {
		return
	}
	if record, err := s.replica.Lookup(&s.state, wire.Sum(ask.Key)); err != nil {
		n.fail(err)
	} else if record.Revision == ask.Revision && record.Value == ask.Digest {
		if value := s.value(ask.Revision); value != nil && wire.Sum(value) == ask.Digest {
			n.send(to, &frame.Value{Value: value})
		}
	}
}
