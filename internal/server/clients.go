package server

import (
	"hash/maphash"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A route names a request, so that its reply finds the connection that it came on.
// The reference answers every request exactly once, which bounds their number.
//
// No client signs a read, so a follower can relay one with the name and the nonce of another. The
// rest of a read is therefore part of its route, or the reply to the false one would use that up.
type route struct {
	shard               charter.Shard
	client              charter.ID
	nonce, session, seq uint64
	key, time           uint64
	heads               bool
}

// keySeed is secret, so that nobody can choose two keys with one route.
var keySeed = maphash.MakeSeed()

func (s *shard) routeOf(q *replica.Request) route {
	return route{s.id, q.Client, q.Nonce, q.Session, q.Seq, maphash.Bytes(keySeed, q.Key), q.Time, q.Heads}
}

// request queues a client's requests. All that a shard gets within one seal are
// one input, and share one quorum round.
func (n *Node) request(from transport.Peer, f *frame.Requests) {
	for i := range f.Calls {
		call := &f.Calls[i]
		s := n.byShard[call.Shard]
		if s.dropsCalls() {
			continue
		}
		if call.Request.Op == replica.Get {
			s.state.Expect(call.Request.Key, !call.Request.Heads)
		}
		n.queue(s)
		s.calls, s.n.routes[s.routeOf(&call.Request)] = append(s.calls, *call), from
		if len(s.calls) == replica.MaxRequests {
			n.filled = append(n.filled, s)
		}
	}
}

// queue lists a shard as having requests for the next seal.
func (n *Node) queue(s *shard) {
	if !s.queued {
		s.queued, n.asked = true, append(n.asked, s)
	}
}

// ServeFull serves the shards whose requests fill an input, and so gain nothing by waiting for the Seal.
func (n *Node) ServeFull() {
	for _, s := range n.filled {
		s.serveWaiting()
	}
	n.filled = n.filled[:0]
}

// serve steps the reference on the requests that have queued since the last seal.
func (n *Node) serve() {
	n.serveQueuedProposals()
	for _, s := range n.asked {
		s.serveWaiting()
		s.queued = false
	}
	n.asked, n.filled = n.asked[:0], n.filled[:0]
	n.requeueCutShort()
}

func (s *shard) serveWaiting() {
	s.serveRelays()
	s.calls = s.admit(s.calls)
	s.serve(s.calls)
	if clear(s.calls); cap(s.calls) > 2*replica.MaxRequests {
		s.calls = nil
	}
	s.calls = s.calls[:0]
}

// serve makes calls into as few inputs as the gate allows.
func (s *shard) serve(calls []frame.Call) {
	for n := s.n; len(calls) > 0; {
		in, values := &n.requests, n.values[:0]
		*in = replica.Input{Kind: replica.KindRequests, Requests: in.Requests[:0]}
		for size := 0; len(calls) > 0 && len(values) < replica.MaxRequests; calls = calls[1:] {
			if size += len(calls[0].Value); size > replica.MaxValues {
				break
			}
			in.Requests, values = append(in.Requests, calls[0].Request), append(values, calls[0].Value)
			if s.rationed {
				s.ration -= s.replica.Weigh(&calls[0].Request)
			}
		}
		s.stepWith(in, arrival{}, values)
		s.expectValues(in.Requests)
		clear(in.Requests)
		clear(values)
		n.values = values
	}
}

// manyRequests in one input are the sign of a shard that may keep the server's one goroutine busy by itself.
const manyRequests = replica.MaxRequests / 2

// expectValues has other goroutines fetch the values that a busy shard's replies will need, while a follower is asked.
func (s *shard) expectValues(requests []replica.Request) {
	if len(requests) < manyRequests || s.replica.Leader() != s.seat {
		return
	}
	for i := range requests {
		if q := &requests[i]; q.IsPlainGet() {
			s.state.ExpectValue(q.Key)
		}
	}
}

// reply sends the reply that was just logged. A result goes with the follower's acknowledgement, which completes its receipt.
func (s *shard) reply(out *replica.Output, ack *evidence.Ack) {
	route := s.routeOf(&out.Reply.Request)
	to, routed := s.n.routes[route]
	if !routed && len(s.peers[0].awaits)+len(s.peers[1].awaits) == 0 {
		return // it came in a challenge, or twice
	}
	item := frame.Item{Entry: out.Entry, Reply: out.Reply}
	if out.Results != nil && ack != nil {
		item.Ack, item.Path = ack, out.Results.Path(out.Leaf)
	}
	for i := range s.peers { // or a lie in the last batch before a silence could not be proven (R8)
		s.urge(&s.peers[i])
	}
	if s.answerRelays(&item); !routed {
		return
	}
	delete(s.n.routes, route)
	if out.Reply.Status.Succeeded() {
		s.n.replies++
	}
	s.n.outbox.add(to, &s.log.Last, s.withValue(item, s.n.valuesFor(to.Member)))
}

// A read of a few bytes can name a value of a MiB, and a batch is in memory until all of it is encoded. So a batch
// has only so many bytes of values for each firm. A client that gets a reply without its value asks for that.
const (
	// maxBatchValues is as much as may wait for one connection.
	maxBatchValues = 64 << 20
	// The values for all firms' clients may take one part in valuesPart of a server's memory.
	valuesPart = 4
	// Smaller values are not counted, as the reply that names one is about as large.
	smallValue = 256
)

// A valueAccount names the receivers that share one bound on the values in a batch.
type valueAccount struct {
	firm charter.Firm
	// relayed is for the calls that the firm's servers have relayed, in any shard. They fill in what does not fit.
	relayed bool
	// asked is for the values that did not fit beside their replies. Those are asked for at once, often within the same batch.
	asked bool
}

func (n *Node) valuesFor(client charter.ID) valueAccount {
	return valueAccount{firm: n.charter().Member(client).Firm}
}

// hasRoomForValue reports whether an account takes one more value in this batch. Each firm's clients have two accounts, and its
// servers one of half the size. A value's size is not known before it is read, so there must be room for the largest, unless the account is empty.
func (n *Node) hasRoomForValue(account valueAccount) bool {
	spent := n.outbox.values[account]
	if n.MemoryBytes == 0 || spent == 0 {
		return spent < maxBatchValues
	}
	share := n.MemoryBytes / valuesPart / (2 * n.charter().Firms())
	if account.relayed {
		share /= 2
	}
	return spent+replica.MaxValue <= min(share, maxBatchValues)
}

func (o *outbox) chargeValue(account valueAccount, value []byte) {
	if len(value) > smallValue {
		if o.values == nil {
			o.values = map[valueAccount]int{}
		}
		o.values[account] += len(value)
	}
}

// spendValue returns the value at a revision, or nil if the batch has no more room for an account.
func (s *shard) spendValue(revision uint64, account valueAccount) []byte {
	if !s.n.hasRoomForValue(account) {
		return nil
	}
	value := s.value(revision)
	s.n.outbox.chargeValue(account, value)
	return value
}

// withValue returns a reply with the value that belongs beside it, if there is room.
func (s *shard) withValue(item frame.Item, account valueAccount) frame.Item {
	if item.Reply.Found() {
		item.Values = [][]byte{s.spendValue(item.Reply.Record.Revision, account)}
	}
	return item
}

// showValue supplies a value that a reply named, to whoever may read its key.
func (n *Node) showValue(to transport.Peer, ask *frame.ValueAsk) {
	s := n.byShard[ask.Shard]
	if s == nil || !n.charter().May(to.Member, false, ask.Key) {
		return
	}
	account := n.valuesFor(to.Member)
	account.asked = true
	if record, err := s.replica.Lookup(&s.state, wire.Sum(ask.Key)); err != nil {
		n.fail(err)
	} else if record.Revision == ask.Revision && record.Value == ask.Digest {
		if value := s.spendValue(ask.Revision, account); value != nil && wire.Sum(value) == ask.Digest {
			n.send(to, &frame.Value{Value: value})
		}
	}
}
