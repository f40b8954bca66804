package sim

import (
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

func (w *world) logFrame(from, to *process, f frame.Frame) {
	var text strings.Builder
	switch f := f.(type) {
	case *frame.Ping, *frame.Status, *frame.StatusAsk:
		return
	case *frame.Parcel:
		fmt.Fprintf(&text, "%s, %d feeds", f.Seal.Incarnation, len(f.Feeds))
		for i, p := range f.Seal.Points {
			fmt.Fprintf(&text, " | shard %d #%d @%d", p.Shard, p.Number, p.Position)
			if entry := f.Items[i].Entry; entry != nil {
				text.WriteString(" " + replica.Describe(w.charter, p.Shard, entry))
			}
		}
	case *frame.Evidence:
		text.WriteString(w.describe(f.Item))
	case *frame.Report:
		for _, s := range f.Streams {
			fmt.Fprint(&text, s.Stream, s.Positions)
		}
	case *frame.Receipts:
		for _, r := range f.Receipts {
			fmt.Fprint(&text, r.Authenticator.Stream, r.Authenticator.Position)
		}
	case *frame.Certificates:
		for _, c := range f.Certificates {
			fmt.Fprint(&text, c.Stream, c.Checkpoint.Position, c.Release)
		}
	case *frame.FeedAsk, *frame.SegmentAsk, *frame.Invite, *frame.Progress:
		fmt.Fprintf(&text, "%+v", f)
	case *frame.Segment:
		if s := f.Segment; s != nil {
			fmt.Fprintf(&text, "%v, %d to %d, certified %t", s.End.Stream, s.First(), s.End.Position, f.Certificate != nil)
		}
	case *frame.Reminder:
		fmt.Fprint(&text, f.Authenticator.Stream, f.Authenticator.Position)
	case *frame.Tip:
		fmt.Fprint(&text, f.Why, f.Authenticator.Stream, f.Authenticator.Position)
	case *frame.Verdicts:
		fmt.Fprint(&text, f.Verdicts)
	}
	w.logf("%s > %s %T %s", from, to, f, &text)
}

func (w *world) describe(item evidence.Item) string {
	switch item := item.(type) {
	case *evidence.Challenge:
		text := fmt.Sprintf("challenge %s of %s to %s", item.ID().Short(), w.member(item.Origin), w.member(item.Accused))
		if item.Send != nil {
			return text + " to log " + replica.Describe(w.charter, item.Shard, item.Send.Entry)
		}
		a := item.Audit
		text += fmt.Sprintf(" to show %v from %d to %d", a.Target.Stream, a.From, a.Target.Position)
		return text
	case *evidence.Answer:
		text := fmt.Sprint("answer to ", item.Challenge.Short())
		if s := item.Segment; s != nil {
			text += fmt.Sprintf(", %d to %d", s.First(), s.End.Position)
		}
		if item.Loss != nil {
			text += fmt.Sprint(", a loss beyond ", item.Loss.Kept)
		}
		return text
	}
	return item.Kind().String()
}

// describeFiles lists what a process holds against a server.
func (w *world) describeFiles(p *process, accused *member) (text string) {
	for _, f := range p.disputes().Files() {
		if f.Server == accused.ID {
			item, _ := p.disputes().Find(f.ID)
			text += "; " + w.describe(item)
		}
	}
	return text
}

// logReplicas tells how the honest replicas stand.
func (w *world) logReplicas() {
	for shard := range charter.Shard(w.shards) {
		for _, m := range w.honest(w.seats(shard)) {
			if p := m.process; p != nil && p.replicas[shard] != nil {
				w.logf("%s, shard %d: %+v, waits %v, for arbiters %v", m, shard, p.replicas[shard].View(), p.status().Waits, p.status().Arbiters)
			}
		}
	}
}
