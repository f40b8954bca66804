package sim

import (
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// A client accepts a follower's acknowledgement that no replica has verified. Altering one field of a genuine
// frame never makes such a thing, so these tricks do. Only the rogues of the light seeds from InventingFrom on know them.

// InventingFrom is the first seed whose rogues invent acknowledgements.
const InventingFrom = HeavyFrom / 2

var inventingTricks = []trick{
	{"invents acknowledgements", func(t *twins) { t.conduct.inventing = t.w.chance(0.7) }},
	{"deposes a leader, and answers for it", (*twins).answerForDeposed},
	{"says farewell, and restarts", (*twins).sayFarewell},
}

type inbox struct {
	client charter.ID
	name   frame.Inbox
}

// answerForDeposed cuts an honest leader off from its followers, so that they elect another, and keeps its clients answered.
func (t *twins) answerForDeposed() {
	w, shard := t.w, t.w.anyShard()
	seats := w.seats(shard)
	for seat, m := range seats {
		if m.process == nil || m.process.replicas[shard] == nil || m.process.replicas[shard].Leader() != replica.Seat(seat) {
			continue
		}
		if own := slices.Index(seats, t.member); own >= 0 {
			w.sunder(&cut{inside: []*member{m}, only: seats[replica.Seat(seat).Third(replica.Seat(own))], out: true, in: true}, w.between(sec, 8*sec))
			t.shown[m], t.conduct.inventing = nil, true
		}
	}
}

// sayFarewell stops a process as planned, and shows its next to those that it talked to.
func (t *twins) sayFarewell() {
	p, left := t.anyProcess(), false
	p.every(20*ms, func() {
		if p.apply(func(q *process) { left = q.core.Leave() }); !left {
			return
		}
		t.end(p)
		next := t.launch(p.disk.Clone())
		for _, m := range t.w.members {
			if t.shownTo(m) == p {
				t.shown[m] = next
			}
		}
	})
}

// invent gives clients the results of an honest leader's claims, with acknowledgements that are in no log.
// It takes those results from the leader, where a real rogue would have them from its replay.
func (t *twins) invent(sender *process, peer transport.Peer, b []byte) {
	if len(t.processes) == 0 || t.w.result.Seed < InventingFrom || t.w.heavy() {
		return
	}
	switch f, _ := frame.Decode(sender.checker, sender.ID, t.ID, slices.Clone(b)); f := f.(type) {
	case *frame.Listen:
		t.inboxes[inbox{sender.ID, f.Inbox}] = peer
	case *frame.Parcel:
		for i := range f.Items {
			if len(f.Items[i].Inboxes) > 0 && t.conduct.inventing && !sender.rogue {
				t.inventFor(sender, f, i)
			}
		}
	}
}

func (t *twins) inventFor(leader *process, f *frame.Parcel, i int) {
	w, claim, stream := t.w, f.Items[i].Message, f.Seal.Stream(i)
	seat, _ := leader.checker.Charter().Held(stream.Shard, leader.ID)
	entry := (&replica.Message{
		Type: replica.RoundAck, Roster: claim.Roster, Seat: replica.Seat(seat), To: stream.ID(),
		Answers: f.Seal.Points[i].Position, Term: claim.Term, Results: claim.Results,
	}).Append(nil)
	// Most often it keeps to positions that its log never reaches, and signs no position twice.
	t.invented++
	point := chain.Point{Shard: stream.Shard, Number: claim.To.Number, Position: claim.Beyond + 1, Digest: wire.Sum(entry)}
	if w.result.Seed/10%4 != 0 {
		point.Position = 1<<24 + t.invented
	}
	results, tree := leader.replicas[stream.Shard].Pending(claim.Results)
	for k := range results {
		to, listens := t.inboxes[inbox{results[k].Reply.Request.Client, f.Items[i].Inboxes[k]}]
		if !listens {
			continue
		}
		direct := &frame.Direct{Results: []frame.Result{{Entry: results[k].Entry, Path: tree.Path(k)}}} // the client asks for the value
		direct.Claim = &evidence.Ack{Authenticator: f.Seal.Authenticator(i), Entry: f.Items[i].Entry}
		parcel := &frame.Parcel{Seal: &chain.Parcel{Points: []chain.Point{point}}, Items: []frame.Item{{Entry: entry, Direct: direct}}}
		t.signer().Seal(claim.To.Incarnation, []*chain.Parcel{parcel.Seal})
		b, _ := frame.Encode(leader.checker, parcel)
		w.count("acknowledgements invented")
		t.processes[0].transmit(frame.Outgoing{To: to, Frame: parcel}, b)
	}
}
