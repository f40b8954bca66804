package checking

import (
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// doubts are answers to direct reads that nothing has confirmed, and that are too many to hand in. The other members are asked
// about each in turn. It is handed in unless one of them bears it out.
//
// Attack: a member lags, so that writes overtake its answers, and hides a false one among the true. Defence: each is looked up.
type doubts struct {
	young   []*doubt                // oldest first: they wait until the others are likely to have the ledger
	unsent  map[charter.ID][]*doubt // by the member to ask
	asked   int                     // how many are unsent, or in a question that is not overdue
	roundAt time.Duration
}

type doubt struct {
	Vouch
	judges []charter.ID // that have yet to be asked
	behind []charter.ID // that had yet to run its entry
	dueAt  time.Duration

	hasWaited bool // for those
	isTrue    bool
	isRefuted bool
}

// Doubt has some of a shard's other members asked about an answer, one after another. If there are none, it hands the answer in.
func (q *Queue) Doubt(v Vouch, judges []charter.ID) {
	d, k, now := &doubt{Vouch: v, judges: judges}, &q.doubts, q.client.Now()
	if len(judges) > 0 && k.asked+len(k.young) < mostDoubts {
		q.wait(d, now)
	} else {
		q.line(v.signer(), suspect, d, now)
	}
}

// firstWait is shorter under a short `retention`, or the ledger that would prove a lie could be gone by the time that it is handed in.
func (q *Queue) firstWait() time.Duration {
	return min(doubtAfter, q.checker.Charter().Limits().Retention/8)
}

func (q *Queue) wait(d *doubt, now time.Duration) {
	d.dueAt = now + q.firstWait()
	q.doubts.young = append(q.doubts.young, d)
}

func (d *doubt) take(judge charter.ID, finding frame.Finding) {
	switch finding {
	case frame.Confirmed:
		d.isTrue = true
	case frame.Refuted:
		d.isRefuted = true
	case frame.NotYet:
		d.behind = append(d.behind, judge)
	case frame.CannotTell:
	}
}

// passOn takes further the doubts of a question that is answered or overdue.
func (q *Queue) passOn(a *question, now time.Duration) {
	q.doubts.asked -= len(a.doubts)
	for _, d := range a.doubts {
		q.advance(d, now)
	}
}

// advance has the next member asked about a doubt, or hands that in if none is left. Members that were behind are asked once more.
func (q *Queue) advance(d *doubt, now time.Duration) {
	switch k := &q.doubts; {
	case d.isTrue:
	case len(d.judges) > 0:
		next := d.judges[0]
		k.unsent[next], d.judges, k.asked = append(k.unsent[next], d), d.judges[1:], k.asked+1
	case d.isRefuted: // only now, as one member's unsigned word would let a rogue fill another's backlog
		q.line(d.signer(), contradicted, d, now)
	case len(d.behind) > 0 && !d.hasWaited:
		d.judges, d.behind, d.hasWaited = d.behind, nil, true
		q.wait(d, now)
	default:
		q.line(d.signer(), suspect, d, now)
	}
}

func (q *Queue) askDoubts(now time.Duration) {
	k, due := &q.doubts, 0
	for ; due < len(k.young) && k.young[due].dueAt <= now; due++ {
		q.advance(k.young[due], now)
	}
	k.young = slices.Delete(k.young, 0, due)
	for _, id := range slices.Sorted(maps.Keys(k.unsent)) {
		for some := range slices.Chunk(k.unsent[id], frame.MaxDoubts) {
			about := make([]frame.Doubt, len(some))
			for i, d := range some {
				about[i] = frame.DoubtOf(&d.Vouch.Vouch, d.Read)
			}
			q.ask(&question{of: id, doubts: some}, about, now)
		}
	}
	clear(k.unsent)
}
