package checking

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// unconfirmed are the results that only two members have worked out, as the third was a stand-in.
//
// Attack: those two agree on a false result, which leaves the state true, so only its client ever sees it. Defence: the client keeps
// what they have signed, until a third server has run that ledger. It asks that about each, and hands in what is refuted.
type unconfirmed struct {
	byShard map[charter.Shard]*shardResults
	count   int
	roundAt time.Duration
}

type shardResults struct {
	results []*result
	unkept  uint64 // how many have found no room, since one last did
	askAt   time.Duration
	turn    int  // of the server to ask
	isReady bool // that has run the ledger, and so is asked about more than one
}

type result struct {
	frame.Doubt
	signed  []byte       // an encoded [frame.Sightings], of both members
	spared  []charter.ID // those two, and then any that could not tell
	era     int
	keptAt  time.Duration
	refuted int
	isTrue  bool
}

// Unconfirmed takes an accepted result that a stand-in has signed. read is nil unless it was direct.
func (q *Queue) Unconfirmed(shard charter.Shard, vouches func() *epoch.Vouches, read *reference.Request) {
	k, now := &q.unconfirmed, q.client.Now()
	a := k.byShard[shard]
	if a == nil {
		a = &shardResults{askAt: now + doubtAfter}
		k.byShard[shard] = a
	}
	place := uint64(len(a.results))
	if k.count < mostUnconfirmed || place == 0 {
		a.results, a.unkept, k.count = append(a.results, nil), 0, k.count+1
	} else {
		a.unkept++
		if place = q.client.Random() % (place + a.unkept); place >= uint64(len(a.results)) {
			return
		}
	}
	r, signed := &result{era: q.era(shard), keptAt: now}, new(frame.Sightings)
	for _, v := range vouches() {
		if v.HasRun() {
			signed.Statements = append(signed.Statements, frame.Sighting{Said: &v.Vouch, By: v.By, Read: read})
			r.Doubt, r.spared = frame.DoubtOf(&v.Vouch, read), append(r.spared, v.By.Seal.Server)
		}
	}
	r.signed, _ = frame.Encode(signed)
	a.results[place] = r
}

// tickUnconfirmed asks each server at most one question in a round, and none while it has yet to answer the last.
func (q *Queue) tickUnconfirmed(now time.Duration) {
	k := &q.unconfirmed
	if now < k.roundAt || k.count == 0 {
		return
	}
	k.roundAt = now + confirmRound
	chosen, isBusy := map[charter.ID][]*result{}, map[charter.ID]bool{}
	for _, a := range q.questions {
		isBusy[a.of] = isBusy[a.of] || a.results != nil && !a.isOverdue
	}
	for _, shard := range slices.Sorted(maps.Keys(k.byShard)) {
		if a := k.byShard[shard]; now >= a.askAt {
			q.dropConfirmed(shard, a, now)
			q.choose(a, chosen, isBusy, now)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(chosen)) {
		about := make([]frame.Doubt, len(chosen[id]))
		for i, r := range chosen[id] {
			about[i] = r.Doubt
		}
		q.ask(&question{of: id, results: chosen[id]}, about, now)
	}
}

// judgesOf returns the servers that may yet be able to judge a result.
func (q *Queue) judgesOf(r *result) []charter.ID {
	return slices.DeleteFunc(q.client.Witnesses(r.Shard), func(id charter.ID) bool { return slices.Contains(r.spared, id) })
}

func (q *Queue) dropConfirmed(shard charter.Shard, a *shardResults, now time.Duration) {
	k, before, retention, era := &q.unconfirmed, len(a.results), q.checker.Charter().Limits().Retention, q.era(shard)
	a.results = slices.DeleteFunc(a.results, func(r *result) bool {
		isProven := q.client.IsExposed(r.spared[0]) && q.client.IsExposed(r.spared[1])
		isBeyondProof := now-r.keptAt > retention || r.era != era || len(r.spared) > 2 && len(q.judgesOf(r)) == 0
		return r.isTrue || isProven || isBeyondProof || r.refuted >= mostRefuted
	})
	if k.count -= before - len(a.results); len(a.results) == 0 {
		delete(k.byShard, shard)
	}
}

// choose adds a shard's first results to the question for the server whose turn it is.
func (q *Queue) choose(a *shardResults, chosen map[charter.ID][]*result, isBusy map[charter.ID]bool, now time.Duration) {
	if len(a.results) == 0 {
		return
	}
	judges, most := q.judgesOf(a.results[0]), frame.MaxDoubts
	if !a.isReady {
		a.turn, most = a.turn+1, 1
	}
	judge := judges[a.turn%len(judges)]
	if isBusy[judge] {
		return
	}
	for _, r := range a.results[:min(len(a.results), most, frame.MaxDoubts-len(chosen[judge]))] {
		if !slices.Contains(r.spared, judge) {
			chosen[judge], a.askAt, a.isReady = append(chosen[judge], r), now+confirmAgain, false
		}
	}
}

func (q *Queue) takeFinding(r *result, judge charter.ID, finding frame.Finding, now time.Duration) {
	switch finding {
	case frame.NotYet:
		return
	case frame.Confirmed:
		r.isTrue = true
	case frame.CannotTell:
		r.spared = append(r.spared, judge)
	case frame.Refuted:
		r.refuted++
		decoded, _ := frame.Decode(q.checker, q.self, r.signed)
		if f, ok := decoded.(*frame.Sightings); ok {
			for _, seen := range f.Statements {
				if v, ok := seen.Said.(*epoch.Vouch); ok {
					q.Contradicted(Vouch{epoch.SignedVouch{Vouch: *v, By: seen.By}, seen.Read})
				}
			}
		}
	}
	if a := q.unconfirmed.byShard[r.Shard]; a != nil {
		a.askAt, a.isReady = now, true
	}
}
