package member

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
)

// A resolver ends the transactions that their coordinators have left (ending.go), and gathers the reports by which the shard forgets old ones.
//
// Both take errands (errands.go). The leader inquires first. Followers do so later, and like any call an errand that they forward in vain
// is a ground against their leader.
type resolver struct {
	m       *Member
	endings []*ending // by proposal
	reports inquiries
	awaited awaited // when it last asked for reports

	nudged    uint64 // the proposal that last had a step for its adds
	isNudging bool
	hasNudged bool // at the last tick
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

func (r *resolver) tick() {
	m := r.m
	if !m.isFull() || m.copy.Records() == nil {
		return
	}
	records, lag := m.copy.Records(), followerInquiresAfter
	clock := records.Clock()
	if m.leader != nil {
		clock, lag = max(clock, m.leader.entryTime()), 0
	}
	if records.HasLocks() {
		list := records.Unfinished()
		r.resolve(list, clock)
		r.nudge(records, list, clock-reference.Time(lag))
	} else {
		r.end()
	}
	r.gatherReports(records, lag)
}

// isCalm reports whether nothing will fall due before the next calm tick.
func (r *resolver) isCalm() bool {
	if l := r.m.leader; l != nil && len(l.lobby.waiters) > 0 {
		return false
	}
	return !r.hasNudged && (len(r.endings) == 0 || r.m.leader == nil || r.m.srv.Now()-r.endings[len(r.endings)-1].since > endsWithin)
}

func (r *resolver) end() {
	r.resolve(nil, 0)
	r.hasNudged = false
}

// resolve keeps an ending for each transaction that is overdue and undecided. Each that ends makes the member more patient
// with later ones. Otherwise a backlog would look like silence, and all would join in when there is least room for that.
func (r *resolver) resolve(list []reference.Unfinished, clock reference.Time) {
	now, old, credit := r.m.srv.Now(), r.endings, time.Duration(0)
	r.endings = nil
	for _, u := range list {
		if u.IsDecided || clock <= u.Deadline {
			continue
		}
		var e *ending
		for ; len(old) > 0 && old[0].proposal <= u.Proposal; old = old[1:] {
			if old[0].proposal == u.Proposal && old[0].body == u.Body {
				e = old[0]
			} else {
				old[0].isOver, credit = true, credit+patienceForEach
			}
		}
		if e == nil {
			e = &ending{m: r.m, proposal: u.Proposal, body: u.Body, since: now}
		}
		e.since, r.endings = min(now, e.since+credit), append(r.endings, e)
		e.advance()
	}
	for _, e := range old {
		e.isOver = true
	}
}

// nudge has the shard apply the adds that an entry had no room for, as any step of a transaction that holds their key does.
// It sends none for adds that wait for an undecided one.
func (r *resolver) nudge(records store.Records, list []reference.Unfinished, clock reference.Time) {
	if r.isNudging {
		return
	}
	m := r.m
	find := func(proposal uint64) (int, bool) {
		return slices.BinarySearchFunc(list, proposal, func(u reference.Unfinished, p uint64) int { return cmp.Compare(u.Proposal, p) })
	}
	isDue := func(n reference.Need) bool {
		k, err := records.KeyState(n.Key)
		next, found := find(uint64(k.Settled) + 1)
		return err == nil && k.IsPending() && n.Mode >= reference.Adding && (!found || list[next].IsDecided)
	}
	first, _ := find(r.nudged + 1)
	r.hasNudged = false
	for i := range min(len(list), lookedAtOnce) {
		u := &list[(first+i)%len(list)]
		if r.nudged = u.Proposal; !u.IsDecided || clock <= u.Deadline {
			continue
		}
		if t := m.copy.Txn(u.Proposal); t != nil && slices.ContainsFunc(t.Needs(m.srv.Checker.Charter(), m.shard), isDue) {
			r.isNudging, r.hasNudged = true, true
			isWanted := func() bool { return m.state == Open }
			m.srv.post(m.newErrand(t, m.shard, nil, isWanted, func(*reply) { r.isNudging = false }))
			return
		}
	}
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
		q := (*reference.Txn)(nil).Ask(r.m.srv.Self.Server, s)
		binary.BigEndian.PutUint32(q.Nonce[:], uint32(r.m.shard))
		for _, id := range r.m.srv.addressees(s, r.reports.count) {
			r.m.srv.sendErrand(id, q)
		}
	}
	r.reports = inquiries{r.reports.count + 1, now + reportEvery/time.Duration(haste)}
}
