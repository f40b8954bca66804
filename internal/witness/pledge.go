package witness

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// Every successful reply is let go by one follower's acknowledgement, and that
// follower alone must be able to bear it out if the leader then loses its log. So
// an acknowledgement is held until the leader's stream is audited up to the message
// that it answers. It then leaves in the batch that stores a pledge for each reply
// that it can let go. The message itself is acted on at once.

const (
	// Later acknowledgements say all that earlier ones did, so the oldest are dropped.
	maxHeld = 256
	heldFor = outputsFor / 2
)

// A pledge is the print of a reply's entry, kept until the reply is in the audited chain.
type pledge struct {
	print frame.Print
	reach replica.Reach // of the acknowledgement
}

// pledges is what a track has of this server's acknowledgements to its stream.
type pledges struct {
	held     []heldAck
	outdated bool // they are held because the stream ignores an amendment
	holding  bool // the witness lists the track as such
	// pledged is in order of making. It is bounded, as the reference answers a request
	// within two segments and those that are answered go at the next save.
	pledged []pledge
	made    uint64
	// The first so many pledged are of requests that the stream answered by a position.
	fulfilled   int
	fulfilledBy uint64
	// All that is within this reach in this term has been pledged.
	term    uint64
	reach   replica.Reach
	stepped uint64 // the position of the last input replayed
}

type heldAck struct {
	point chain.Point
	out   replica.Output
	at    time.Duration
}

// Hold takes an acknowledgement that this server's replica has logged, and passes
// it to Config.Acknowledge once the replies that it can let go are pledged.
func (w *Witness) Hold(to chain.Stream, point *chain.Point, out *replica.Output) {
	t := w.resident(to)
	if t == nil { // the server is exposed, or nothing is audited
		w.Acknowledge(point, out)
		return
	}
	if len(t.held) == maxHeld {
		t.held = slices.Delete(t.held, 0, 1)
	}
	if !t.holding {
		t.holding, w.holding = true, append(w.holding, t)
	}
	t.held = append(t.held, heldAck{*point, *out, w.World.Now()})
	t.acknowledge()
}

// certain reports whether the replica is as the server has signed that it was. The
// outputs of a step follow from its input, so they need no authenticator.
func (t *track) certain() bool {
	return t.replica != nil && t.stepped <= t.confirmed.position && len(t.disputed) == 0 && t.refused == 0
}

// acknowledge sends the acknowledgements that the audit has reached.
func (t *track) acknowledge() {
	if len(t.held) == 0 || !t.certain() {
		return
	}
	// The rules make a leader enact the amendments that it has logged, but not log any.
	if t.w.Docket.Ignores(t.replica.Edition().Version) {
		t.outdated = t.outdated || t.held[0].out.Message.Answers <= t.confirmed.position
		return
	}
	t.outdated = false
	t.foundByAgreement()
	kept := t.held[:0]
	for i := range t.held {
		if h := &t.held[i]; h.out.Message.Answers <= t.confirmed.position && t.pledge(h.out.Message) {
			t.w.Acknowledge(&h.point, &h.out)
		} else {
			kept = append(kept, *h)
		}
	}
	clear(t.held[len(kept):])
	t.held = kept
}

// Outdated reports whether a stream is denied acknowledgements for going by an old charter.
func (w *Witness) Outdated(stream chain.Stream) bool {
	t := w.byName[stream]
	return t != nil && t.outdated
}

// pledge stores the prints of the replies that an acknowledgement can let go. It
// fails if this server lacks the records that they depend on, or doubts the stream's.
func (t *track) pledge(ack *replica.Message) bool {
	if !t.founded() {
		// It may take agreement to found it, and acknowledgements to catch up and agree.
		return !t.replica.Owes(ack.Reach())
	}
	if ack.Term > t.term {
		t.term, t.reach = ack.Term, replica.Reach{}
	}
	// A restart must find what the pledges rest on, and the prints of any replies
	// that are too far behind the replay to be pledged.
	if t.saved.confirmed == 0 || !t.saved.founded || ack.Answers < t.stepped {
		t.save()
	}
	reach, had := ack.Reach(), len(t.pledged)
	err := t.replica.Foresee(t.shard.state, ack.Term, t.reach, reach, func(digest wire.Hash) {
		t.pledged = append(t.pledged, pledge{frame.PrintOf(digest), reach})
	})
	if err != nil {
		t.pledged = t.pledged[:had]
		return false
	}
	if ack.Term == t.term {
		t.reach = replica.Reach{Answers: max(t.reach.Answers, reach.Answers), Index: max(t.reach.Index, reach.Index)}
	}
	if len(t.pledged) > had {
		t.made++
		t.w.pledgeLog.row = wire.AppendList(t.stream.Append(t.w.pledgeLog.row), t.pledged[had:], (*pledge).append)
	}
	return true
}

// noteFulfilled counts the pledges whose requests the stream has now answered.
func (t *track) noteFulfilled() {
	if t.fulfilled == len(t.pledged) || !t.certain() || t.fulfilledBy > t.confirmed.position {
		return
	}
	for _, p := range t.pledged[t.fulfilled:] {
		if p.reach.Answers > t.confirmed.position || t.replica.Owes(p.reach) {
			return
		}
		// A reply may be among the outputs beyond the authenticator.
		if n := len(t.prints); n > 0 {
			t.fulfilledBy = t.prints[n-1].position
		}
		t.fulfilled++
	}
}

// dropFulfilled forgets the pledges that the saved prints of the chain stand for.
func (t *track) dropFulfilled() {
	if t.fulfilled > 0 && t.fulfilledBy <= t.confirmed.position {
		t.pledged, t.fulfilled = slices.Delete(t.pledged, 0, t.fulfilled), 0
	}
}

func (t *track) hasPledged(digest wire.Hash) bool {
	return slices.ContainsFunc(t.pledged, func(p pledge) bool { return p.print == frame.PrintOf(digest) })
}

func (p *pledge) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(append(b, p.print[:]...), p.reach.Answers), p.reach.Index)
}

func (p *pledge) read(r *wire.Reader) {
	r.Fill(p.print[:])
	p.reach = replica.Reach{Answers: r.Uint(), Index: r.Uint()}
}

// retryHeld is for what no replay brings about, such as the founding of the stream.
func (t *track) retryHeld(now time.Duration) {
	t.held = slices.DeleteFunc(t.held, func(h heldAck) bool { return now-h.at > heldFor })
	t.acknowledge()
}

// Holding reports whether EndBatch has acknowledgements to see to.
func (w *Witness) Holding() bool { return len(w.holding) > 0 }

// hastenBudget bounds the inputs that one batch waits for.
const hastenBudget = 2048

// EndBatch replays what the held acknowledgements wait for, as far as it has come,
// and writes the batch's pledges. Call it just before the outbox is sealed.
func (w *Witness) EndBatch() {
	budget := hastenBudget
	for _, t := range w.holding {
		// The two other streams of a shard point into each other.
		for more := true; more && len(t.held) > 0 && budget > 0; {
			more = false
			for _, seat := range t.shard.seat.Others() {
				for i := 0; i < len(t.shard.live[seat]) && budget > 0; i++ {
					if u := t.shard.live[seat][i]; u.dirty {
						u.dirty, more = false, true
						budget -= u.advance(budget)
					}
				}
			}
		}
	}
	w.holding = slices.DeleteFunc(w.holding, func(t *track) bool {
		t.holding = len(t.held) > 0
		return !t.holding
	})
	if j := &w.pledgeLog; len(j.row) > 0 {
		w.Disk.Set(pledgeRow(j.next), j.row)
		j.row, j.next = j.row[:0], j.next+1
	}
}

// The pledgeLog has a row for each batch's pledges, until the tracks' own rows have them.
type pledgeLog struct {
	row                []byte
	first, saved, next uint64 // rows below saved may go at dropAt
	dropAt             time.Duration
}

func pledgeRow(n uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{storage.RowPledges}, n)
}

// trimPledgeLog is called when every track that was due has been saved.
func (w *Witness) trimPledgeLog(now time.Duration) {
	if j := &w.pledgeLog; now >= j.dropAt {
		if j.saved > j.first {
			w.Disk.DeleteRange(pledgeRow(j.first), pledgeRow(j.saved))
		}
		j.first, j.saved, j.dropAt = j.saved, j.next, now+saveEvery
	}
}

func (w *Witness) loadPledgeLog(key, row []byte) error {
	w.pledgeLog.next = binary.BigEndian.Uint64(key[1:]) + 1
	r := wire.NewReader(row)
	for len(r.Rest()) > 0 && r.Err() == nil {
		var stream chain.Stream
		stream.Read(r)
		list := wire.ReadList(r, len(row), (*pledge).read)
		if t := w.known(stream); t != nil {
			t.pledged = append(t.pledged, list...)
			t.made++
		}
	}
	if err := r.Done(); err != nil {
		return fmt.Errorf("the record of pledged replies: %w", err)
	}
	return nil
}
