package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// The promises, as a [Breach] names them.
const (
	linearizable = "P1, P2: no write is lost and no read is stale"
	released     = "R15: only released history is dropped"
	noError      = "no honest member meets an error"
	noSpinning   = "nobody goes round in circles"
	progress     = "every shard makes progress"
	noFraming    = "P4: no proof against an honest server"
	cleared      = "P4: an honest server clears itself"
	truncated    = "R15: no single firm can fill an honest server's disk"
	compared     = "R9: every receipt is compared"
)

const (
	// recovery is how long after the healing the promises may take to come true.
	recovery = 60 * sec
	// stillFor is how long a shard that may wait is watched, in case it moves after all.
	stillFor = 20 * sec
)

// A reckoning is one look at the promises that take time to come true.
type reckoning struct {
	*world
	unmet      *Breach
	exceptions map[string]bool
	// standing holds the honest servers' shards on which a challenge must stand.
	standing map[seat]bool
	lies     []*acceptance
	logs     map[*member]map[charter.Shard]*storage.ShardLog
	outcomes []func() // what to check and count if this look is the last
}

type seat struct {
	server charter.ID
	shard  charter.Shard
}

func (r *reckoning) lacks(promise, format string, args ...any) {
	if r.unmet == nil {
		r.unmet = &Breach{Promise: promise, Detail: fmt.Sprintf(format, args...)}
	}
}

// demand ends the run once the promises have held for so long that no challenge
// can still be on its way to becoming a suspicion.
func (w *world) demand() {
	probes := w.probe()
	var heldSince time.Duration
	closed := map[seat]uint64{}
	var look func()
	look = func() {
		r := &reckoning{
			world: w, exceptions: map[string]bool{}, standing: map[seat]bool{}, lies: w.lies(),
			logs: map[*member]map[charter.Shard]*storage.ShardLog{},
		}
		r.checkProgress(probes)
		r.checkCharters(probes)
		r.checkRefills(probes)
		r.checkTrust()
		r.checkReceipts(probes)
		for _, m := range w.servers {
			if m.rogue {
				r.checkRogue(m)
			}
		}
		if w.attended && w.now > w.healedAt+stillFor {
			r.intervene(probes)
		}
		deadline := max(w.healedAt, w.seen.intervenedAt) + recovery
		if w.linger && w.seen.calmSince != 0 && r.unmet == nil {
			r.checkRelease(closed)
			deadline += 3*w.limits.Retention + 2*w.limits.Grace
		}
		switch {
		case r.unmet != nil && w.now > deadline:
			r.checkHistories() // a lost write is the graver news, and often the cause
			w.breach(r.unmet.Promise, "%s", r.unmet.Detail)
			return
		case r.unmet != nil || w.now < w.net.strayUntil || w.now == w.seen.intervenedAt:
			heldSince = 0
		case heldSince == 0:
			heldSince = w.now
			w.encore(probes)
		case w.now-heldSince > 2*w.limits.Patience:
			r.conclude()
			return
		}
		w.after(sec, look)
	}
	w.after(afterglow, look)
}

// encore has every honest client read from every shard, once the union has
// recovered. No fault can excuse those receipts from being confirmed.
func (w *world) encore(owed []int) {
	if w.seen.calmSince != 0 {
		return
	}
	w.seen.calmSince, w.result.Recovery = w.now, w.now-w.healedAt
	for _, m := range w.honest(w.clients) {
		for shard, keys := range w.load.hot {
			if p := m.process; owed[shard] == 0 {
				roster := w.charter.Roster(charter.Shard(shard))
				p.do(func() {
					p.perform(session.Op{Kind: replica.Get, Key: []byte(keys[0])}, 10*sec, func(*session.Result) {
						w.seen.encored[seat{m.ID, charter.Shard(shard)}] = roster
					})
				})
			}
		}
	}
}

func (r *reckoning) conclude() {
	for _, outcome := range r.outcomes {
		outcome()
	}
	for _, m := range r.members {
		r.ending(m)
	}
	r.checkHistories()
	for exception := range r.exceptions {
		r.result.Exceptions[exception] = 1
	}
	r.ended = true
}

// probe has an honest client write to every shard, and then read every key that
// was ever written, which shows any write that was lost. It returns the number
// of operations that each shard still owes.
func (w *world) probe() (owed []int) {
	owed = make([]int, w.shards)
	p := cmp.Or(w.steward, pick(w, w.honest(w.clients)...)).process
	var insist func(op session.Op, then func())
	insist = func(op session.Op, then func()) {
		shard := w.shardOf(string(op.Key))
		owed[shard]++
		p.perform(op, 10*sec, func(r *session.Result) {
			p.after(0, func() {
				if owed[shard]--; r == nil {
					insist(op, then)
				} else {
					then()
				}
			})
		})
	}
	for shard := range charter.Shard(w.shards) {
		owed[shard]++
		p.after(afterglow, func() {
			owed[shard]--
			insist(session.Op{Kind: replica.Put, Key: w.freshKey(shard)}, func() {
				written := map[string]bool{}
				for _, o := range w.load.operations {
					if o.shard == shard && o.Kind != replica.Get {
						written[o.Key] = true
					}
				}
				for _, key := range slices.Sorted(maps.Keys(written)) {
					insist(session.Op{Kind: replica.Get, Key: []byte(key)}, func() {})
				}
			})
		})
	}
	return owed
}

func (w *world) freshKey(shard charter.Shard) []byte {
	for i := 0; ; i++ {
		if key := fmt.Sprint("probe", i); w.shardOf(key) == shard {
			return []byte(key)
		}
	}
}

// honest returns the members that keep the rules and are still listened to.
func (w *world) honest(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.rogue || m.standing() == charter.Evicted })
}

// checkProgress demands that the probes are answered, and that every honest
// replica has caught up.
func (r *reckoning) checkProgress(owed []int) {
	for shard := range charter.Shard(r.shards) {
		var commits []uint64
		var views []string
		for _, m := range r.honest(r.seats(shard)) {
			v := m.view(shard)
			commits = append(commits, v.Commit)
			views = append(views, fmt.Sprintf("%s has term %d, leader %d, commit %d, last %d, waiting %t, below floor %t, bars an honest one %t",
				m, v.Term, v.Lead, v.Commit, v.Last, v.Waiting, v.BelowFloor, r.barsHonest(m, shard)))
		}
		// A checkpoint of the leader's appends one entry, which takes a moment to spread.
		if owed[shard] == 0 && (commits == nil || slices.Max(commits) <= slices.Min(commits)+1) {
			continue
		}
		if why := r.mustWait(shard); why != "" && r.now > r.healedAt+stillFor {
			r.exceptions["shard waits: "+why] = true
		} else {
			r.lacks(progress, "shard %d owes %d operations: %s", shard, owed[shard], strings.Join(views, "; "))
		}
	}
}

const onlyCopy = "a replica lost its disk, and only a server that is shunned or does not answer holds its floor (R14)"

// mustWait says why the threat model lets a shard stand still, if it does.
func (r *reckoning) mustWait(shard charter.Shard) string {
	seats := r.seats(shard)
	var absent []int
	for i, m := range seats {
		if m.standing() == charter.Evicted || m.rogue && (m.acting && m.order.Ends != rogue.Harmless && m.withholds() || r.exposed(m)) {
			absent = append(absent, i)
		}
	}
	vacated := r.seen.vacated[shardIndex{shard, r.charter.Roster(shard).Number}]
	// A proof waives a voucher, and an evicted server's are still taken.
	mute := len(absent) == 1 && (seats[absent[0]].rogue || seats[absent[0]].retired) && !r.exposed(seats[absent[0]])
	switch {
	case len(absent) > 1:
		return "two of its three replicas are exposed, are evicted or do not answer"
	case len(absent) == 1 && vacated != nil && vacated.Seat != absent[0]:
		return "a replica that was to stay was lost while another seat was being vacated"
	case mute && slices.ContainsFunc(seats, func(m *member) bool { return m.rogue && m != seats[absent[0]] && (m.crashes > 0 || m.lostDisk) }):
		return "a rogue has restarted, and needs the voucher of a server that does not answer (R14)"
	case len(absent) == 1 && slices.ContainsFunc(seats, func(m *member) bool { return m.rogue && m != seats[absent[0]] && m.lostDisk }):
		return onlyCopy
	case r.seen.majorityLost[shard]:
		return "a rogue wiped a second of its disks"
	}
	waived := r.charter.Roster(shard).Waiver() > 0 // which seats empty disks
	for _, m := range r.honest(seats) {
		switch v := m.view(shard); {
		case len(absent) == 0:
		case mute && !v.Peers[absent[0]].Vouched:
			return "a restarted replica needs the voucher of a server that does not answer (R14)"
		case v.BelowFloor && slices.ContainsFunc(seats, func(o *member) bool { return (o.lostDisk || waived) && o != seats[absent[0]] }) && !r.barsHonest(m, shard):
			return onlyCopy
		}
	}
	for _, a := range r.lies {
		if a.stream.Shard == shard && a.by.Server && replica.KindOf(a.entry) == replica.KindMessage && !r.oracle.outputs[wire.Sum(a.entry)] {
			return "a false message misled a replica, and a Byzantine server is caught, not masked"
		}
	}
	return ""
}

// barsHonest reports whether a replica refuses its vote to an honest one.
func (w *world) barsHonest(m *member, shard charter.Shard) bool {
	for seat, o := range w.seats(shard) {
		if !o.rogue && o.standing() != charter.Evicted && m.view(shard).Peers[seat].Barred {
			return true
		}
	}
	return false
}

func (w *world) exposed(m *member) bool {
	return slices.ContainsFunc(w.honest(w.servers), func(h *member) bool { return h.process != nil && h.process.docket().State(m.ID) == witness.Exposed })
}

func (w *world) checkNobodyFramed(m *member) {
	for _, s := range w.servers {
		if proof := m.process.docket().Proof(s.ID); proof != nil && !s.rogue {
			guilt, _ := proof.(evidence.Proof).Convict(w.checker)
			w.breach(noFraming, "%s holds a %s against %s: %+v", m, proof.Kind(), s, guilt)
		}
	}
}

// checkTrust demands that no honest member suspects an honest server.
func (r *reckoning) checkTrust() {
	for _, m := range r.honest(r.members) {
		r.checkNobodyFramed(m)
		revoked := m.standing() == charter.Revoked // so its audits go unanswered
		challenged := map[*member]bool{}
		for _, f := range m.process.docket().Files() {
			accused := r.member(f.Server)
			switch item := f.Item.(type) {
			case *evidence.Loss:
				if !accused.rogue && !accused.lostDisk {
					r.breach(noFraming, "%s holds an admission of loss from %s, which lost nothing", m, accused)
				}
			case *evidence.Challenge:
				if revoked || accused.rogue || accused.standing() == charter.Evicted && !r.charter.Retired(accused.ID) {
					continue
				}
				challenged[accused] = true
				if why := r.mustStand(item); why == "" {
					r.lacks(cleared, "%s still suspects %s, over %s", m, accused, r.describe(item))
				} else {
					r.standing[seat{accused.ID, item.Shard}] = true
					r.exceptions["suspected for good: it lost its disk, and of those who acknowledged a reply "+why] = true
				}
			}
		}
		for _, s := range r.honest(r.servers) {
			if !revoked && m.process.docket().State(s.ID) != witness.Trusted && !challenged[s] {
				r.lacks(cleared, "%s still suspects %s, with no challenge overdue", m, s)
			}
		}
	}
	for _, a := range r.load.audits {
		if a.Done || a.by.process != a.by || a.by.rogue || a.by.standing() == charter.Revoked {
			continue
		}
		if accused := r.member(a.Waiting.Accused); !accused.rogue && a.by.docket().State(accused.ID) != witness.Suspected {
			r.lacks(cleared, "an audit by %s still waits on %s", a.by.member, r.describe(a.Waiting))
		}
	}
}

// mustStand says what an honest server owes, if the threat model lets a challenge to it stand.
func (r *reckoning) mustStand(ch *evidence.Challenge) string {
	accused := r.member(ch.Accused)
	if ch.Audit == nil || ch.Audit.Owed == nil || r.charter.Closed(accused.ID, ch.Audit.Target.Stream.Incarnation) || !r.hasLost(accused, &ch.Audit.Owed.Authenticator) && !r.hasLost(accused, &ch.Audit.Target) {
		return ""
	}
	return r.whyNotBorneOut(ch.Audit.Owed)
}

// hasLost reports whether a position is missing from its server's disk for any
// reason but truncation.
func (r *reckoning) hasLost(m *member, a *chain.Authenticator) bool {
	_, last, ok := r.log(m, a.Stream.Shard).Span(a.Stream.Incarnation)
	return m.lostDisk && (!ok || last.Position < a.Position)
}

func (r *reckoning) log(m *member, shard charter.Shard) *storage.ShardLog {
	if r.logs[m] == nil {
		r.logs[m] = r.logsOf(m)
	}
	return r.logs[m][shard]
}

// checkRelease demands that honest servers have dropped the segments which they had
// closed when the union recovered.
func (r *reckoning) checkRelease(closed map[seat]uint64) {
	for _, m := range r.honest(r.servers) {
		for _, shard := range r.charter.EverHeld(m.ID) {
			at, checkpoints := seat{m.ID, shard}, r.log(m, shard).Checkpoints
			if len(checkpoints) == 0 { // it has yet to hear of its seat
				continue
			} else if closed[at] == 0 {
				closed[at] = checkpoints[len(checkpoints)-1].Position
			}
			witnesses := r.charter.Outside(shard)
			for _, o := range r.seats(shard) {
				witnesses = append(witnesses, o.ID)
			}
			witnesses = slices.DeleteFunc(witnesses, func(id charter.ID) bool {
				return r.member(id).Firm == m.Firm || r.member(id).rogue || r.member(id).standing() == charter.Evicted
			})
			switch {
			case checkpoints[0].Position >= closed[at]:
			case len(witnesses) < 2:
				r.exceptions["history is kept: two rogue firms leave it one honest witness"] = true
			default:
				r.lacks(truncated, "%s still keeps shard %d from position %d, not %d", m, shard, checkpoints[0].Position, closed[at])
			}
		}
	}
}

// checkReceipts demands that every receipt that an honest server gave an honest
// client is confirmed from both other seats, by whoever held them since.
func (r *reckoning) checkReceipts(owed []int) {
	for _, p := range r.seen.receipts {
		server := r.member(p.stream.Server)
		if server.rogue || len(p.confirmed) >= 2 {
			continue
		}
		for _, id := range r.charter.Residents(p.stream.Shard, server.ID) {
			m := r.member(id)
			holders, shuffled := r.holdersSince(p, m)
			switch {
			case m.rogue || slices.Contains(p.confirmed, m):
			case slices.ContainsFunc(holders, func(o *member) bool { return slices.Contains(p.confirmed, o) && (!shuffled || o.rogue) }):
			case slices.ContainsFunc(holders, func(o *member) bool { return o.standing() == charter.Evicted || r.exposed(o) }):
				r.exceptions["receipt confirmed from one seat: the client knew the other's holder as exposed or evicted"] = true
			case server.standing() == charter.Evicted:
				r.exceptions["receipt unconfirmed: its server was evicted first, which ends its audit"] = true
			case owed[p.stream.Shard] > 0 && p.at > r.healedAt+stillFor: // a waiting shard refuses without end
			case owed[p.stream.Shard] > 0 && r.now-p.at > r.limits.Retention && r.mustWait(p.stream.Shard) != "":
				r.exceptions["receipt unconfirmed: its retention ended while its shard waits"] = true
			case r.standing[seat{server.ID, p.stream.Shard}]:
				r.exceptions["receipt unconfirmed: a challenge stands over a lost disk"] = true
			case r.now-p.at > r.limits.Retention && (r.seen.calmSince == 0 || p.at < r.seen.calmSince) && r.troubledAfter(min(p.at, r.healedAt)):
				r.exceptions["receipt unconfirmed: its retention ended before the union had recovered"] = true
			default:
				r.lacks(compared, "%s has not confirmed position %d of %v, which %s was sent at %v", m, p.position, p.stream, p.client, p.at)
			}
		}
	}
}

// holdersSince returns who has had a witness's seat, from the roster that a client
// knew when it was given a receipt. If the witness or the receipt's server has had
// another seat meanwhile, it returns the holders of all three.
func (w *world) holdersSince(p *receipt, witness *member) (holders []*member, shuffled bool) {
	shard := p.stream.Shard
	seat, _ := w.charter.SeatOf(shard, witness.ID)
	var all []*member
	for version := p.roster.Waiver(); version <= uint64(w.charter.Version()); version++ {
		for number := max(version<<32, p.roster.Number); ; number++ {
			roster, known := w.charter.Numbered(shard, number)
			if !known {
				break
			}
			holders = append(holders, w.member(roster.Seats[seat]))
			for i, id := range roster.Seats {
				all = append(all, w.member(id))
				shuffled = shuffled || id == p.stream.Server && i != p.seat || id == witness.ID && i != seat
			}
		}
	}
	if shuffled {
		return all, true
	}
	return holders, false
}

func (r *reckoning) checkHistories() {
	for shard := range charter.Shard(r.shards) {
		r.checkHistory(shard)
	}
}

func (r *reckoning) checkHistory(shard charter.Shard) {
	if r.liedOn(r.lies, shard) || r.seen.majorityLost[shard] {
		return
	}
	r.count("histories checked")
	// A rogue may keep a write that it has refused, or has signed, and log it later.
	kept := slices.ContainsFunc(r.servers, func(m *member) bool {
		_, held := r.charter.Held(shard, m.ID)
		return m.rogue && held
	})
	limit, limited := r.seen.mayLose[shard]
	beyond := func(at time.Duration) bool { return limited && at >= limit.at }
	var h history.History
	for _, o := range r.load.operations {
		if op := o.Operation; o.shard == shard {
			if op.Outcome == history.Refused && (o.repeated || kept || r.member(charter.ID(o.Client)).rogue) || liedTo(r.lies, &op) {
				op.Outcome = history.Unknown
			}
			if op.Outcome == history.Unknown && r.forbidden(o) {
				op.Outcome = history.Refused
			}
			if o.unlawful && !beyond(o.Return) {
				r.breach(lawful, "shard %d answered %s, at %v: %s", shard, r.member(charter.ID(o.Client)), o.Return, &op)
			}
			h.Operations = append(h.Operations, op)
		}
	}
	// The seed repeats the history, so no copy is kept.
	err := h.Check(os.DevNull, time.Minute)
	discord, disagreed := r.seen.discord[shard]
	if limited && (disagreed || errors.Is(err, history.ErrNotLinearizable)) {
		r.exceptions["writes lost: "+limit.what] = true
		err = until(h, limit.at).Check(os.DevNull, time.Minute) // which excuses nothing before it
	}
	if err == nil && disagreed && !beyond(discord.at) {
		err = errors.New(discord.what)
	}
	if err != nil {
		summary, _, _ := strings.Cut(err.Error(), ": see")
		for _, o := range h.Operations {
			if strings.Contains(summary, fmt.Sprintf("%q", o.Key)) {
				r.logf("from %v to %v, member %d: %s", o.Call, o.Return, o.Client, &o)
			}
		}
		r.breach(linearizable, "shard %d: %s", shard, summary)
	}
}

// until returns a history as it stood at a time.
func until(h history.History, at time.Duration) (before history.History) {
	for _, o := range h.Operations {
		if o.Outcome == history.Answered && o.Return >= at {
			o = history.Operation{Client: o.Client, Call: o.Call, Kind: o.Kind, Key: o.Key, Value: o.Value, If: o.If, Expect: o.Expect, Outcome: history.Unknown}
		}
		if o.Call < at {
			before.Operations = append(before.Operations, o)
		}
	}
	return before
}
