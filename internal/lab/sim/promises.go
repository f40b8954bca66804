package sim

import (
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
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
	heeded       = "R9: no replica acts on a message that its witness rejects"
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
		r.checkRecovered(probes)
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

// honest returns the members that keep the rules and are still listened to.
func (w *world) honest(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.rogue || m.standing() == charter.Evicted })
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
