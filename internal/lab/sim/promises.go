package sim

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/witness"
	"quayside.example/ledgerwatch/replica"
)

// The promises, as a [Breach] names them.
const (
	linearizable = "P1, P2: no write is lost and no read is stale"
	progress     = "every shard makes progress"
	noFraming    = "P4: no proof against an honest server"
	cleared      = "P4: an honest server clears itself"
	compared     = "R9: every receipt is compared"
)

// recovery is how long after the healing the promises may take to come true.
const recovery = 60 * sec

// A reckoning is one look at the promises that take time to come true.
type reckoning struct {
	*world
	unmet      *Breach
	exceptions map[string]bool
	// standing holds the honest servers' shards on which a challenge must stand.
	standing map[seat]bool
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
	var look func()
	look = func() {
		r := &reckoning{world: w, exceptions: map[string]bool{}, standing: map[seat]bool{}}
		r.checkProgress(probes)
		r.checkTrust()
		r.checkReceipts()
		switch {
		case r.unmet != nil && w.now > w.healedAt+recovery:
			w.breach(r.unmet.Promise, "%s", r.unmet.Detail)
			return
		case r.unmet != nil:
			heldSince = 0
		case heldSince == 0:
			heldSince = w.now
		case w.now-heldSince > 2*w.limits.Patience:
			r.conclude()
			return
		}
		w.after(sec, look)
	}
	w.after(afterglow, look)
}

func (r *reckoning) conclude() {
	for _, m := range r.members {
		r.ending(m)
	}
	for shard := range charter.Shard(r.shards) {
		r.checkHistory(shard)
	}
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
	p := pick(w, w.honest(w.clients)...).process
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

func (w *world) honest(members []*member) []*member {
	return slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return m.rogue })
}

// checkProgress demands that the probes are answered, and that every honest
// replica has caught up.
func (r *reckoning) checkProgress(owed []int) {
	for shard := range charter.Shard(r.shards) {
		var commits []uint64
		var views []string
		for _, m := range r.honest(r.seats(shard)) {
			v := m.replicas[shard].View()
			commits = append(commits, v.Commit)
			views = append(views, fmt.Sprintf("%s has term %d, leader %d, commit %d, last %d, waiting %t, below floor %t", m, v.Term, v.Lead, v.Commit, v.Last, v.Waiting, v.BelowFloor))
		}
		// A checkpoint of the leader's appends one entry, which takes a moment to spread.
		if owed[shard] > 0 || len(commits) > 0 && slices.Max(commits) > slices.Min(commits)+1 {
			r.lacks(progress, "shard %d owes %d operations: %s", shard, owed[shard], strings.Join(views, "; "))
		}
	}
}

func (w *world) checkNobodyFramed(m *member) {
	for _, s := range w.honest(w.servers) {
		if proof := m.process.docket().Proof(s.ID); proof != nil {
			guilt, _ := proof.(evidence.Proof).Convict(w.checker)
			w.breach(noFraming, "%s holds a %s against %s: %+v", m, proof.Kind(), s, guilt)
		}
	}
}

// checkTrust demands that no honest member suspects an honest server.
func (r *reckoning) checkTrust() {
	for _, m := range r.honest(r.members) {
		r.checkNobodyFramed(m)
		for _, f := range m.process.docket().Files() {
			accused := r.member(f.Server)
			switch item := f.Item.(type) {
			case *evidence.Loss:
				if !accused.rogue && !accused.lostDisk {
					r.breach(noFraming, "%s holds an admission of loss from %s, which lost nothing", m, accused)
				}
			case *evidence.Challenge:
				if accused.rogue {
					continue
				}
				if item.Audit == nil || item.Audit.Owed == nil || !accused.lostDisk {
					r.lacks(cleared, "%s still suspects %s, over %s", m, accused, r.describe(item))
					continue
				}
				r.standing[seat{accused.ID, item.Shard}] = true
				r.exceptions["suspected for good: it lost its disk, and no witness bears out a reply; "+r.whyNotBorneOut(accused, item.Shard)] = true
			}
		}
	}
	for _, a := range r.load.audits {
		if a.Done || a.by.process != a.by || a.by.rogue {
			continue
		}
		if accused := r.member(a.Waiting.Accused); !accused.rogue && a.by.docket().State(accused.ID) != witness.Suspected {
			r.lacks(cleared, "an audit by %s still waits on %s", a.by.member, r.describe(a.Waiting))
		}
	}
}

func (r *reckoning) whyNotBorneOut(accused *member, shard charter.Shard) string {
	witnesses := slices.DeleteFunc(r.seats(shard), func(m *member) bool { return m == accused })
	switch {
	case witnesses[0].rogue || witnesses[1].rogue:
		return "a witness is a rogue"
	case witnesses[0].lostDisk || witnesses[1].lostDisk:
		return "a witness lost its disk too"
	case witnesses[0].crashes+witnesses[1].crashes > 0:
		return "a witness crashed"
	case r.datagrams:
		return "frames were lost or out of order"
	}
	return "both witnesses stayed up"
}

// checkReceipts demands that every honest resident has confirmed every receipt
// that an honest server gave an honest client.
func (r *reckoning) checkReceipts() {
	for _, p := range r.seen.receipts {
		server := r.member(p.stream.Server)
		if server.rogue || len(p.confirmed) == 2 {
			continue
		}
		for _, m := range r.seats(p.stream.Shard) {
			switch {
			case m == server || m.rogue || slices.Contains(p.confirmed, m):
			case r.standing[seat{server.ID, p.stream.Shard}]:
				r.exceptions["receipt unconfirmed: a challenge stands over a lost disk"] = true
			case r.now-p.at > r.limits.Retention && p.at < r.healedAt+afterglow:
				r.exceptions["receipt unconfirmed: its retention ended before the union had recovered"] = true
			default:
				r.lacks(compared, "%s has not confirmed position %d of %v, which %s got at %v", m, p.position, p.stream, p.client, p.at)
			}
		}
	}
}

func (r *reckoning) checkHistory(shard charter.Shard) {
	var h history.History
	for _, o := range r.load.operations {
		if op := o.Operation; o.shard == shard {
			if op.Outcome == history.Refused && o.repeated {
				op.Outcome = history.Unknown
			}
			h.Operations = append(h.Operations, op)
		}
	}
	// The seed repeats the history, so no copy is kept.
	err := h.Check(os.DevNull, time.Minute)
	if discord := r.seen.discord[shard]; err == nil && discord != "" {
		err = errors.New(discord)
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
