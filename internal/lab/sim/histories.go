package sim

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/history"
)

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
	limit, limited := r.firstRupture(shard)
	var h history.History
	var eras []era
	for _, o := range r.load.operations {
		if op := o.Operation; o.shard == shard {
			if op.Outcome == history.Refused && (o.repeated || kept || r.member(charter.ID(o.Client)).rogue) || liedTo(r.lies, &op) {
				op.Outcome = history.Unknown
			}
			if op.Outcome == history.Unknown && r.forbidden(o) {
				op.Outcome = history.Refused
			}
			if o.unlawful {
				r.breach(lawful, "shard %d answered %s, at %v: %s", shard, r.member(charter.ID(o.Client)), o.Return, &op)
			}
			h.Operations, eras = append(h.Operations, op), append(eras, r.eraOf(o))
		}
	}
	// The seed repeats the history, so no copy is kept.
	err := h.Check(os.DevNull, time.Minute)
	discord, disagreed := r.seen.discord[shard]
	if limited && (disagreed || errors.Is(err, history.ErrNotLinearizable)) {
		r.exceptions["writes lost: "+limit.what] = true
		err = nil
		for _, e := range slices.Compact(slices.Sorted(slices.Values(eras))) {
			if err == nil && e != unclear {
				err = within(h, eras, e).Check(os.DevNull, time.Minute)
			}
		}
	}
	if err == nil && disagreed && (!limited || discord.at < limit.at) {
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
