package member

import (
	"encoding/binary"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

// A resolver ends the transactions that their coordinators have left, and gathers the reports by which the shard forgets old ones.
//
// Both are errands: steps that a server sends in its own name. An inquiry has no receipts, and its nonce names the shard that asks. The
// member that gets its result sends that shard a step with the receipt. So the asker needs to know nothing of the other shard's epoch.
// The leader inquires first. Followers do so later, and like any call an errand that they forward in vain is a ground against their leader.
type resolver struct {
	m       *Member
	asked   map[uint64]inquiries // by proposal
	reports inquiries
	awaited awaited // when it last asked for reports
}

// awaited names the oldest transaction that is kept, and the first shard whose report it lacks.
type awaited struct {
	deadline reference.Time
	shard    charter.Shard
}

// inquiries are those that have been made about one thing.
type inquiries struct {
	count int
	dueAt time.Duration
}

func (i inquiries) next(now time.Duration) inquiries {
	return inquiries{i.count + 1, now + min(time.Duration(i.count+1)*repeatFirst, inquireLast)}
}

func (r *resolver) tick() {
	m := r.m
	if !m.isFull() || m.copy.Records() == nil {
		return
	}
	records, lag := m.copy.Records(), followerInquiresAfter
	clock := records.Clock()
	if m.leader != nil {
		clock, lag = max(clock, m.leader.earliestClock()), 0
	}
	if records.HasLocks() {
		r.resolve(records.Unfinished(), clock, lag)
	} else {
		r.asked = nil
	}
	r.gatherReports(records, lag)
}

func (r *resolver) resolve(list []reference.Unfinished, clock reference.Time, lag time.Duration) {
	m, now, room, asked := r.m, r.m.srv.Now(), resolvedAtOnce, map[uint64]inquiries{}
	for _, u := range list {
		if clock.Sub(u.Deadline) <= lag {
			continue
		}
		past := r.asked[u.Proposal]
		if asked[u.Proposal] = past; room <= 0 || now < past.dueAt {
			continue
		}
		t := m.copy.Txn(u.Proposal)
		if t == nil {
			return
		}
		asked[u.Proposal] = past.next(now)
		for _, s := range t.Shards(m.srv.Checker.Charter()) {
			if (s == m.shard) == u.IsDecided { // any step here applies the adds that an entry had no room for
				r.inquire(s, t, past.count)
				room--
			}
		}
	}
	r.asked = asked
}

// gatherReports waits so long that one report does for many transactions, since each costs about as much as a transaction does.
// Even then it asks only a few shards at a time: under a steady load all shards come to need all others' reports at the same moment.
func (r *resolver) gatherReports(records store.Records, lag time.Duration) {
	count, oldest := records.Kept()
	now, shards := r.m.srv.Now(), r.m.srv.Checker.Charter().Shards()
	wait, haste := time.Duration(shards)*reportEvery, 1
	if backlog := count / (keptForEachShard * shards); r.m.leader == nil {
		wait *= 3 // its leader takes about as long again to ask them all
	} else if backlog > 0 {
		wait, haste = 0, min(backlog, mostHaste)
	}
	if count == 0 || records.Clock().Sub(oldest) <= reference.Memory+wait+lag || now < r.reports.dueAt {
		return
	}
	unreported := records.Unreported(haste * keptAtOnce)
	if len(unreported) > 0 && r.awaited != (awaited{oldest, unreported[0]}) {
		r.awaited, r.reports.count = awaited{oldest, unreported[0]}, 0
	}
	for _, s := range unreported[:min(len(unreported), haste*haste)] {
		r.inquire(s, nil, r.reports.count)
	}
	r.reports = inquiries{r.reports.count + 1, now + reportEvery/time.Duration(haste)}
}

// inquire asks a shard's usual leader first. After that it asks all its home, and one further candidate in turn.
func (r *resolver) inquire(s charter.Shard, t *reference.Txn, tries int) {
	srv := r.m.srv
	q := t.Ask(srv.Self.Server, s)
	binary.BigEndian.PutUint32(q.Nonce[:], uint32(r.m.shard))
	if s == r.m.shard {
		srv.sendErrand(srv.Self.Server, q)
		return
	}
	candidates := srv.Checker.Charter().Candidates(s)
	for i, id := range candidates {
		if i == 0 || tries > 0 && i < charter.Seats || i == tries%len(candidates) {
			srv.sendErrand(id, q)
		}
	}
}

func (s *Server) sendErrand(to charter.ID, q reference.Request) {
	c := &frame.Call{Request: q, Shard: q.Step.Shard}
	if to == s.Self.Server {
		s.MemberOf(c.Shard).Call(transport.Peer{Member: to}, c)
	} else {
		s.Out.Forward(to, c)
	}
}

func (s *Server) isErrand(q *reference.Request) bool {
	return q.Step != nil && s.Checker.Charter().Is(q.Client, charter.Server)
}

// takeErrand takes one from the server that has made it.
func (m *Member) takeErrand(c call) {
	switch {
	case m.state != Open:
	case m.leader != nil:
		m.leader.queue.add(m.srv, c)
	case c.from.Member == m.srv.Self.Server: // the leader will not see it as forwarded, and so owes no reply
		m.srv.Out.Forward(m.epoch.Leader(), c.Call)
	default:
		m.follower.forward(c)
	}
}

// answer sends a result to whoever has brought the request.
func (m *Member) answer(to transport.Peer, q *reference.Request, v *epoch.Vouches, a frame.Answer, load func() reference.Value) {
	if to.Member != q.Client || !m.srv.isErrand(q) {
		m.srv.Out.Answer(to, v, a, load)
		return
	}
	asker := charter.Shard(binary.BigEndian.Uint32(q.Nonce[:]))
	if len(q.Step.Receipts) == 0 && asker != m.shard && int(asker) < m.srv.Checker.Charter().Shards() {
		m.srv.sendErrand(to.Member, q.Step.Txn.Ask(m.srv.Self.Server, asker, epoch.Carry(m.epoch, v, a.Encoded, a.Path)))
	}
}
