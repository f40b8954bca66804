package sim

import (
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
)

func (w *world) logFrame(from, to *member, f frame.Frame) {
	var text strings.Builder
	switch f := f.(type) {
	case *frame.Ping, *frame.Status, *frame.StatusAsk:
		return
	case *frame.Parcel:
		fmt.Fprintf(&text, "%s, %d feeds", f.Seal.Incarnation, len(f.Feeds))
		for i, p := range f.Seal.Points {
			fmt.Fprintf(&text, " | shard %d @%d", p.Shard, p.Position)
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
	case *frame.Releases:
		for _, l := range f.Releases {
			fmt.Fprint(&text, l.Stream, l.Position)
		}
	case *frame.Tip:
		fmt.Fprint(&text, f.Why, f.Authenticator.Stream, f.Authenticator.Position)
	case *frame.TestimonyPart:
		if t := f.Testimony; t != nil {
			fmt.Fprintf(&text, "of %s on %v after %d: %d replies, at %v", w.member(t.Witness), t.Stream, t.After, len(t.Prints), t.Positions)
		}
	case *frame.Plea:
		text.WriteString(w.describe(f.Challenge))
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
		if a.Owed != nil {
			text += fmt.Sprintf(", owing %v @%d %s", a.Owed.Authenticator.Stream, a.Owed.Authenticator.Position, replica.Describe(w.charter, item.Shard, a.Owed.Entry))
		}
		return text
	case *evidence.Answer:
		text := fmt.Sprintf("answer to %s: %s", item.Challenge.Short(), answerKind(item))
		if s := item.Segment; s != nil {
			text += fmt.Sprintf(", %d to %d", s.First(), s.End.Position)
		}
		if item.Loss != nil {
			text += fmt.Sprint(", kept ", item.Loss.Kept)
		}
		return text
	}
	return item.Kind().String()
}
