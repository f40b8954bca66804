package sim

import (
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/proving"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// directReads are those that clients have sent, with the answers of honest servers.
type directReads struct {
	byDigest map[wire.Hash]*reference.Request
	answers  map[reference.Point][]*epoch.SignedVouch
}

func (w *world) overhearReads(f *frame.Requests) {
	for i := range f.Calls {
		if q := &f.Calls[i]; q.Direct {
			w.direct.byDigest[q.Request.Digest()] = &q.Request
			w.result.Counts["members asked again"] += int(min(q.AsOf, 1))
		}
	}
}

func (w *world) overhearAnswers(p *process, f *frame.Answers) {
	for i, b := range f.Parcel.Statements {
		v := &epoch.SignedVouch{By: f.Parcel.Authenticator(i)}
		if v.Vouch.Read(wire.NewReader(b)); !p.isRogue() {
			w.direct.answers[v.Point] = append(w.direct.answers[v.Point], v)
			w.accuseVouch(v)
			w.reach(answering, p.machine, v.Shard)
		}
	}
}

// acceptDirect takes the entry that wrote a direct read's record for final, and demands that three firms have synced it.
func (l *ledger) acceptDirect(c *call, receipt *evidence.Receipt) {
	l.w.result.Counts["direct reads"]++
	if receipt.Epoch.Leader() == l.w.storm.rogue {
		c.point = receipt.Vouches[1].Point
	}
	result, _ := reference.ParseResult(receipt.Result) // the receipt has been opened
	for c.point.Index > result.Record.Index && l.entries[c.point] != nil {
		c.point = l.entries[c.point].Before()
	}
	if e := l.epochs[c.epoch]; e != nil && e.Era == l.present.Era {
		if c.point.Index > l.end().Index {
			l.checkCopies(c.point)
		}
		l.settle(e, c.point)
	}
}

// placeOfDirectRead is just after its record's entry, or after the last call on its key that had ended when it began.
func placeOfDirectRead(c *call, others []*call) place {
	at := place{c.point.Index, reference.MaxRequests}
	for _, o := range others {
		if o.Key == c.Key && o.Return < c.Call && o.compare(at) > 0 {
			at = o.place
		}
	}
	return at
}

// accuseAnswers tries to convict the honest servers that have answered at the end of a replay: of each answer that it does not bear out, and of a sample.
func (l *ledger) accuseAnswers(replay *store.Copy) {
	const sampleOf256 = 8
	for _, v := range l.w.direct.answers[replay.Ran()] {
		read := l.w.direct.byDigest[v.Answer.Request]
		key, _ := replay.Records().KeyState(read.Key) // it is all in memory
		isFalse := key.IsPending() || epoch.RecordHash(&key.Record) != v.Answer.Record || replay.Records().Checkpoint() != v.Checkpoint
		if v.HasRun() && (isFalse || v.Answer.Request[0] < sampleOf256) {
			l.w.try(proving.NewWrongResult(l.w.checker, v, nil, proving.Asked{Entries: l, Read: read}, replay.Nodes))
		}
	}
}
