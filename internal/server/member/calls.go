package member

import (
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A call is a request with whoever is to get its result: a client, or a follower that has forwarded it.
type call struct {
	*frame.Call
	from transport.Peer
	at   time.Duration
}

// Call takes a request from a client, or from a follower.
func (m *Member) Call(from transport.Peer, q *frame.Call) {
	c, isForwarded := call{q, from, m.srv.Now()}, from.Member != q.Request.Client
	if m.srv.Checker.Charter().AwaitsUpgrade() && q.Request.Op != reference.GetClock { // the switch needs each shard's clock
		if !isForwarded && !m.srv.isErrand(&q.Request) {
			m.srv.Out.Shed(from, q.Request.Digest(), frame.NotNow)
		}
		return
	}
	if !isForwarded && m.srv.isErrand(&q.Request) {
		if !m.srv.isInDebt(&q.Request) { // no honest errand prepares
			m.takeErrand(c)
		}
		return
	}
	if q.Epoch < m.epoch.Number {
		m.srv.Out.Tell(from, m.epoch)
	}
	switch {
	case m.state == Joining || q.Epoch > m.epoch.Number:
		m.notify(from)
		m.early.add(m.srv, c)
	case m.state != Open:
		m.notify(from)
	case !isForwarded && (m.srv.isInDebt(&q.Request) || m.mayNotOrder(&q.Request) || !m.chargeFutile(q) || !m.chargeValue(q)):
		m.srv.Out.Shed(from, q.Request.Digest(), frame.NotNow)
	case m.leader != nil:
		m.leader.take(c)
	case !isForwarded:
		m.notify(from)
		m.follower.forward(c)
	}
}

// mayNotOrder reports whether a request must be kept out of the ledger for now, by a leader and so by its followers too.
func (m *Member) mayNotOrder(q *reference.Request) bool {
	isWrite := !q.IsRead() && (q.Step == nil || q.Step.Prepare && q.Step.Txn != nil)
	return isWrite && (m.Ahead() > 0 || m.mayRepeatUnseen(q)) || m.mayMistakeVersion(q)
}

// mayMistakeVersion reports whether a step would compare a version for a client that has not heard of the shard's last recovery.
// Versions can repeat after one, and only a client that knows of it guards against that.
func (m *Member) mayMistakeVersion(q *reference.Request) bool {
	return q.Era < m.epoch.Era && q.Step != nil && q.Step.Prepare && q.Step.Txn != nil && slices.ContainsFunc(q.Step.Txn.If, func(c reference.Comparison) bool {
		return c.Field == reference.FieldVersion && int64(c.Number) > 0 && m.srv.Checker.Charter().ShardOf(c.Key) == m.shard
	})
}

// chargeRelay counts the value that a forwarded read will bring against the pace of its client's firm, unless that is used up.
//
// Attack: a client sends followers small requests for large values, which then hold up the entries between the servers.
// Defence: a follower knows each value's size from its own records. A stand-in does not, and goes by the largest.
func (m *Member) chargeRelay(q *reference.Request) (bytes int, ok bool) {
	if q.Op != reference.Get {
		return 0, true
	}
	srv, now := m.srv, m.srv.Now()
	firm := srv.Checker.Charter().Member(q.Client).Firm
	if srv.relayed[firm] > now+relayBurst {
		return 0, false
	}
	size := uint32(reference.MaxValue)
	if records := m.copy.Records(); records != nil && m.isFull() {
		if r, err := records.Lookup(q.Key); err == nil {
			size = r.Size
		}
	} else if srv.relayed[firm] > now+relayBurst/2 { // or guesses would leave nothing for the shards in which it is full
		return 0, false
	}
	srv.countRelayed(q.Client, int(size))
	return int(size), true
}

func (s *Server) countRelayed(client charter.ID, bytes int) {
	if s.relayed == nil {
		s.relayed = map[charter.Firm]time.Duration{}
	}
	firm := s.Checker.Charter().Member(client).Firm
	s.relayed[firm] = max(s.relayed[firm], s.Now()) + time.Duration(bytes)*relayCost
}

// HearReply takes the leader's answers to calls that this server has forwarded.
func (m *Member) HearReply(r *frame.Reply) {
	if m.follower != nil && r.Vouches.Of(&m.epoch.Epoch) {
		m.follower.passBack(r)
	}
}

// notify has a caller told of the next epoch, upon which it sends its open requests again.
func (m *Member) notify(caller transport.Peer) {
	if !slices.Contains(m.callers, caller) {
		m.callers = append(m.callers[max(0, len(m.callers)+1-mostCallers):], caller)
	}
}
