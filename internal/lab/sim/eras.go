package sim

import (
	"cmp"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/lab/history"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A waiver, by the firms or by a proof, may lose what a shard had answered before it,
// and nothing else. So such ruptures divide the answers into eras. Each era must be
// linearizable, with the writes of all others taken as of unknown outcome.

// A rupture puts a shard beyond P1.
type rupture struct {
	mishap
	// waiver is the amendment, or 0 for a proof's. Replicas that have not heard of an
	// amendment go on answering, so it divides the answers by their rosters and not by time.
	waiver uint64
}

// An era has a bit for each rupture that its answers follow.
type era uint64

// unclear marks an answer that was given on both sides of a rupture, or during one.
const unclear = ^era(0)

// mayLose notes that a shard has had more than the minority of failures that P1 allows for.
func (w *world) mayLose(shard charter.Shard, why string, at time.Duration, waiver uint64) {
	w.seen.ruptures[shard] = append(w.seen.ruptures[shard], rupture{mishap{why, at}, waiver})
}

// firstRupture returns a shard's earliest, if it has any.
func (w *world) firstRupture(shard charter.Shard) (first rupture, ok bool) {
	if list := w.seen.ruptures[shard]; len(list) > 0 {
		return slices.MinFunc(list, func(a, b rupture) int { return cmp.Compare(a.at, b.at) }), true
	}
	return first, false
}

// replying notes the last waiver that a replica went by when it gave some replies.
func (w *world) replying(r *replica.Replica, outputs []replica.Output) {
	for _, out := range outputs {
		if out.Reply != nil && out.Reply.Status.Succeeded() {
			digest := wire.Sum(out.Entry)
			w.seen.repliedUnder[digest] = append(w.seen.repliedUnder[digest], r.Edition().Roster.Waiver())
		}
	}
}

func (w *world) eraOf(o *operation) (e era) {
	ruptures := w.seen.ruptures[o.shard]
	if o.Outcome != history.Answered || len(ruptures) == 0 {
		return 0
	}
	item, _, _ := evidence.Open(w.checker.Charter(), o.result.Receipt())
	waivers := w.seen.repliedUnder[item.(*evidence.Receipt).Authenticator.Digest]
	for i, r := range ruptures {
		before, after := o.Return < r.at, o.Call >= r.at
		if r.waiver != 0 {
			before, after = before || len(waivers) > 0 && slices.Max(waivers) < r.waiver, len(waivers) > 0 && slices.Min(waivers) >= r.waiver
		}
		if after {
			e |= 1 << i
		} else if !before {
			return unclear
		}
	}
	return e
}

// within returns a history with no answers but those of one era. eras has each operation's.
func within(h history.History, eras []era, e era) (part history.History) {
	begin, end := forever, time.Duration(0)
	for i, o := range h.Operations {
		if eras[i] == e && o.Outcome == history.Answered {
			begin, end = min(begin, o.Return), max(end, o.Return)
		}
	}
	for i, o := range h.Operations {
		conflict := o.Conflict
		if o.Outcome == history.Answered && eras[i] != e {
			o = history.Operation{Client: o.Client, Call: o.Call, Kind: o.Kind, Key: o.Key, Value: o.Value, If: o.If, Expect: o.Expect, Outcome: history.Unknown}
		}
		// The era's answers need not show the revision that an earlier write expected.
		if e != 0 && o.Outcome == history.Unknown && o.Call < begin && !conflict {
			o.If = false
		}
		if o.Call <= end {
			part.Operations = append(part.Operations, o)
		}
	}
	return part
}
