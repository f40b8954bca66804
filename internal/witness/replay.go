package witness

import (
	"slices"
	"sort"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// hearFeed queues a run of the feed, for advance to replay.
func (t *track) hearFeed(run []byte, now time.Duration) {
	t.heard = now
	t.enliven()
	had := len(t.feed)
	var weight int
	t.feed, weight = parseRun(t.feed, run, now, maxBacklog-t.room.ahead)
	t.occupy(backlog{ahead: weight})
	for i := had; i < len(t.feed); i++ {
		for _, q := range t.feed[i].input.Requests {
			if q.Key != nil { // or else it is a pointer, to something that was expected before
				t.shard.state.Expect(q.Key, false)
			}
		}
	}
	if had > 0 && had < len(t.feed) && t.feed[had].position <= t.feed[had-1].position {
		if t.room.paysForOverlay(len(t.feed), now) {
			t.feed = overlay(t.feed[:had], t.feed[had:])
		} else {
			t.feed = slices.Delete(t.feed, had, len(t.feed))
		}
	}
	if extra := len(t.feed) - maxFed; extra > 0 {
		t.feed = dropFirst(t.feed, extra)
	}
	t.w.wake(t)
}

// An overlay copies the whole queue, however short the run. So each item that it moves is
// charged at many times its cost, and a server may be a second in debt.
const overlayPrice = 2 * time.Microsecond

func (r *room) paysForOverlay(items int, now time.Duration) bool {
	if r.overlaysPaidAt > now+time.Second {
		return false
	}
	r.overlaysPaidAt = max(r.overlaysPaidAt, now) + time.Duration(items)*overlayPrice
	return true
}

// overlay puts a run that is repeated or out of order in its place, instead of what was there.
func overlay(feed, run []fed) []fed {
	from := sort.Search(len(feed), func(i int) bool { return feed[i].position >= run[0].position })
	to := sort.Search(len(feed), func(i int) bool { return feed[i].position > run[len(run)-1].position })
	return slices.Concat(feed[:from], run, feed[max(from, to):])
}

// advance replays as much of the feed as it can, up to budget inputs, compares
// the authenticators that the replay reaches, and returns the inputs spent.
func (t *track) advance(budget int) (spent int) {
	if t.shard == nil { // its seat has moved since it was woken
		return 1
	}
	used, before := 0, t.head.Position
	for ; used < len(t.feed); used++ {
		item := &t.feed[used]
		if item.position <= t.head.Position {
			continue
		}
		if spent == budget {
			t.w.wake(t)
			break
		}
		if item.position == 1 {
			t.replica = replica.New(t.gate)
		}
		if t.replica == nil || item.position != t.head.Position+1 || t.rootless() || len(t.pieces)-t.settled > maxUnconfirmed {
			break
		}
		if item.sender != nil && !item.batched && len(t.feed)-used >= minTogether {
			t.checkTogether(t.feed[used:])
		}
		if spent++; !t.resolve(item) {
			break
		}
		t.step(&item.input, item.admitted)
		// What the feed says next may be false, so pledges are made before it is replayed.
		if len(t.held) > 0 && t.head.Position >= t.held[0].out.Message.Answers {
			t.compareReached()
			t.acknowledge()
		}
	}
	t.feed = dropFirst(t.feed, used)
	if t.head.Position > before {
		if before <= t.confirmed.position {
			t.ahead = t.w.World.Now()
		}
		t.wakeNeighbours()
	}
	t.compareReached()
	t.acknowledge()
	return max(spent, 1)
}

// wakeNeighbours lets the third replica's feed use this stream's new messages.
func (t *track) wakeNeighbours() {
	for _, seat := range t.seat.Others() {
		for _, u := range t.shard.live[seat] {
			if len(u.feed) > 0 {
				t.w.wake(u)
			}
		}
	}
}

// resolve completes an item's input, and reports whether all that it points to is here.
func (t *track) resolve(item *fed) bool {
	in := &item.input
	for _, p := range item.writes {
		i := findClaim(t.claims, p.position)
		if i == len(t.claims) || t.claims[i].position != p.position || t.claims[i].message == nil || p.entry >= len(t.claims[i].message.Entries) {
			return false
		}
		var err error
		if in.Requests[p.request], err = replica.ParseWrite(t.claims[i].message.Entries[p.entry].Write); err != nil {
			return false
		}
	}
	for _, p := range item.reads {
		if in.Requests[p.request].Key = slices.Clone(t.keys.at(p.slot)); len(in.Requests[p.request].Key) == 0 {
			return false
		}
	}
	if in.Kind == replica.KindEdition {
		_, err := in.Edition.Terms(t.w.Checker.Charter(), t.stream.Shard)
		return err == nil
	}
	if in.Kind != replica.KindReceive {
		return true
	}
	if item.form == formLiteral {
		if item.sender == nil {
			return false
		}
		a, err := t.gate.Sender(in, item.sender.Path, item.sender.Signature)
		if item.sender = nil; err == nil {
			t.w.Compare(&a)
		}
		if err == nil && in.Message.Type.Acknowledges() {
			t.speltFor = max(t.speltFor, in.Message.Answers)
		}
		return err == nil && t.replica.Gate().Input(in) == nil
	}
	if in.From = t.replica.Edition().Roster.Seats[in.Seat]; item.form == formPointer {
		in.Incarnation = t.replica.Current(in.Seat)
	}
	var source *outputs
	var third *track
	if in.From == t.w.Signer.Member && in.Incarnation == t.w.Incarnation {
		source = &t.shard.own
	}
	for _, u := range t.shard.live[in.Seat] {
		if u.stream.Server == in.From && u.stream.Incarnation == in.Incarnation {
			source, third = &u.outputs, u
		}
	}
	if source == nil {
		return false
	}
	out, ok := source.find(t.seat, in.Position)
	if in.Prev, in.Message = out.prev, out.message; ok && third != nil {
		t.lean(third, out)
	}
	// What a message carries passed the gate when its sender logged it.
	version := t.replica.Edition().Version
	if third == nil {
		item.admitted = version == uint64(t.w.Checker.Charter().Version())
	} else if third.replica != nil {
		item.admitted = version >= third.replica.Edition().Version && third.refused == 0 && third.parent == nil
	}
	return ok
}

// step replays one input.
func (t *track) step(fed *replica.Input, admitted bool) {
	in := fed
	if in.Kind == replica.KindReceive && in.Message.Type == replica.Offer {
		in = new(*fed) // the replica keeps it, and the feed's memory is reused
	}
	if !admitted && t.refused == 0 && t.replica.Gate().Input(in) != nil {
		t.refused = t.head.Position + 1
	}
	t.replica.Share(&t.w.steps)
	outputs, err := t.replica.Step(t.shard.state, in)
	if err != nil || t.replica.Incarnation() != t.stream.Incarnation {
		t.replica = nil // as when it reads a root that this server never had
		return
	}
	t.stepped, t.w.entry = t.head.Position+1, in.Append(t.w.entry[:0])
	t.keys.Note(in)
	if t.push(t.w.entry, wire.Sum(t.w.entry)); t.refused != 0 {
		t.pieces[len(t.pieces)-1].unstampable = true
	}
	t.pushOutputs(outputs)
	t.w.steps.Reuse()
}

func (t *track) pushOutputs(outputs []replica.Output) {
	for _, out := range outputs {
		t.remember(t.head, out.Message)
		t.push(out.Entry, wire.Sum(out.Entry))
	}
}

// remember keeps the message after a position for the third replica's feed.
func (t *track) remember(before chain.Head, m *replica.Message) {
	if m != nil && t.shard != nil && m.Seat != t.shard.seat {
		out := output{position: before.Position + 1, prev: before.Hash, message: m, at: t.w.World.Now()}
		t.outputs.add(out)
		t.shard.acknowledged(t.stream.Server, t.seat, t.stream.Incarnation, t, out)
	}
}

func (t *track) push(entry []byte, digest wire.Hash) {
	t.history.push(entry, digest)
	kind := replica.KindOf(entry)
	if kind == replica.KindCheckpoint {
		t.keys.Forget()
	}
	// An outside witness keeps them too, as it may yet take a seat.
	if (kind == replica.KindReply || kind == replica.KindCheckpoint) && t.head.Position > t.printed {
		t.prints = append(t.prints, print{t.head.Position, frame.PrintOf(t.head.Hash)})
	}
}
