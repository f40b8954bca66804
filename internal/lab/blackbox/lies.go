package main

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// A spree is the time from a rogue's order to lie until every gateway shuns it. A lie is
// caught and not prevented, so the very answers that were lies are taken out of the
// record. All the rest of their keys' histories is judged as if no rogue were there.
type spree struct {
	liar, lie string
	from, to  time.Duration

	accusation string       // the verifier's words on the files against the liar
	shards     map[int]bool // for which the liar has signed a receipt
	excused    int
}

// limitless reports whether the lie can spoil more than one answer.
func (s *spree) limitless() bool {
	return s.lie == "no-quorum-round" || s.lie == "replayed-write" || s.lie == "mutate"
}

// covers reports whether an answer may be this lie. The evidence must name its key, and
// its receipt the liar. An answer by etcd's API has no receipt.
func (s *spree) covers(c *call) bool {
	if !c.answered() || c.Began > s.to || c.Ended < s.from || !c.Etcd && c.signer() != s.liar {
		return false
	}
	if s.lie == "no-quorum-round" { // it lies in every read, and a proof shows only one
		return s.accusation != "" && s.shards[c.Shard] && (c.Kind == "get" || c.Etcd && c.Outcome == "conflict")
	}
	return strings.Contains(s.accusation, fmt.Sprintf("key %q", c.Key))
}

// learn takes from the evidence and the record what the liar can have lied about.
func (s *spree) learn(files []file, record []*call) {
	for _, f := range files {
		if f.Server == s.liar && f.proof() && f.exit == guilty {
			s.accusation += f.said
		} else if _, owed, ok := strings.Cut(f.said, "on which rests a reply"); ok && f.Server == s.liar && strings.HasPrefix(f.said, "OPEN") {
			s.accusation += owed
		}
	}
	s.shards = map[int]bool{}
	for _, c := range record {
		if c.Signer != 0 && c.signer() == s.liar {
			s.shards[c.Shard] = true
		}
	}
}

// teller returns the spree that covers an answer, or nil.
func teller(c *call, sprees []*spree) *spree {
	if i := slices.IndexFunc(sprees, func(s *spree) bool { return s.covers(c) }); i >= 0 {
		return sprees[i]
	}
	return nil
}

// discount returns the calls as they would be if the lies had got no answer. A read
// without a round is only made earlier, since what it shows must once have been true.
func discount(calls, lies []*call, sprees []*spree) []*call {
	calls = slices.Clone(calls)
	for i, c := range calls {
		if !slices.Contains(lies, c) {
			continue
		}
		if calls[i] = new(*c); teller(c, sprees).lie == "no-quorum-round" {
			calls[i].Began = 0
		} else {
			calls[i].Outcome, calls[i].Revision, calls[i].Saw = "unknown", 0, ""
		}
	}
	return calls
}

// excuse returns answers that the sprees cover, and without which a key's history is
// linearizable. None of them is needless. It returns nil if there are no such answers.
func excuse(history []*call, sprees []*spree) []*call {
	explain := func(lies ...*call) bool { return linearize(discount(history, lies, sprees)) == nil }
	lies := slices.DeleteFunc(slices.Clone(history), func(c *call) bool { return teller(c, sprees) == nil })
	if i := slices.IndexFunc(lies, func(c *call) bool { return explain(c) }); i >= 0 {
		lies = lies[i : i+1]
	} else if !explain(lies...) {
		return nil
	}
	for i := len(lies) - 1; i >= 0; i-- {
		if fewer := slices.Concat(lies[:i], lies[i+1:]); explain(fewer...) {
			lies = fewer
		}
	}
	for _, c := range lies {
		s := teller(c, sprees)
		if s.excused++; s.excused > 1 && !s.limitless() {
			return nil
		}
	}
	return lies
}

// anomalies returns the answers that were lies, and the calls to blame in each key that
// is not linearizable even without those.
func (u *union) anomalies(record []*call) (lies []*call, blamed [][]*call) {
	if len(u.sprees) > 0 {
		files := u.evidence()
		for _, s := range u.sprees {
			s.learn(files, record)
		}
	}
	for _, history := range byKey(record) {
		blame := linearize(history)
		if blame == nil {
			continue
		}
		if told := excuse(history, u.sprees); told != nil {
			lies = append(lies, told...)
			u.note("lies: %v", told)
		} else {
			blamed = append(blamed, blame)
		}
	}
	return lies, blamed
}
