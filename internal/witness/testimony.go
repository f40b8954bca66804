package witness

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Once a server has lost its log, what bears its replies out may be on one witness's
// disk alone, and a receipt can be shown long afterwards. So that witness signs it as
// a testimony, the shard's other holders keep copies, and it gets them back whenever it
// starts. A witness believes no testimony but its own, so its word is still first-hand.

const (
	// testifyFor is how many of a lost stream's last positions are testified to.
	testifyFor = 1 << 21
	// maxTestimonies bounds those of one witness about one server of a shard. That is
	// about 90 MiB, and two lost streams of the greatest length.
	maxTestimonies = 2 * testifyFor / frame.MaxTestified
)

// A filed testimony is one on this server's disk.
type filed struct {
	id             uint64
	stream         chain.Stream
	witness        charter.ID
	after, through uint64
	at             time.Duration
}

// testimonies is the index of those that a witness keeps, for itself or for others.
type testimonies struct {
	byShard map[charter.Shard][]filed // in order of arrival
	sweepAt time.Duration
	// The last that was read, since receipts come in runs.
	last   *frame.Testimony
	lastID uint64
}

func idOf(t *frame.Testimony) uint64 {
	digest := t.Digest()
	return binary.BigEndian.Uint64(digest[:])
}

// row sorts a witness's testimonies about a stream by position.
func (d *filed) row() []byte {
	key := binary.BigEndian.AppendUint32(rowOf(storage.RowTestimony, d.stream), uint32(d.witness))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, d.after), d.id)
}

func (w *Witness) indexOf(t *frame.Testimony) filed {
	d := filed{id: idOf(t), stream: t.Stream, witness: t.Witness, after: t.After, through: chain.MaxPosition, at: w.World.Now()}
	if n := len(t.Positions); n > 0 {
		d.through = t.Positions[n-1]
	}
	return d
}

func parseTestimony(row []byte) (*frame.Testimony, error) {
	t, r := new(frame.Testimony), wire.NewReader(row)
	if t.Read(r); r.Done() != nil {
		return nil, fmt.Errorf("a stored testimony: %w", r.Err())
	}
	return t, nil
}

func (w *Witness) loadTestimony(_, row []byte) error {
	t, err := parseTestimony(row)
	if err == nil {
		w.testimonies.byShard[t.Stream.Shard] = append(w.testimonies.byShard[t.Stream.Shard], w.indexOf(t))
	}
	return err
}

// readTestimony returns nil if the disk has failed.
func (w *Witness) readTestimony(d *filed) *frame.Testimony {
	if k := &w.testimonies; k.last == nil || k.lastID != d.id || k.last.Witness != d.witness {
		k.last, k.lastID = nil, d.id
		row, err := w.Disk.Get(d.row())
		if err == nil {
			k.last, err = parseTestimony(row)
		}
		if err != nil {
			w.Fail(err)
		}
	}
	return w.testimonies.last
}

// Keep stores a genuine testimony, unless it has it already or is full.
func (w *Witness) Keep(t *frame.Testimony) (added, full bool) {
	d, list, alike := w.indexOf(t), w.testimonies.byShard[t.Stream.Shard], 0
	for _, other := range list {
		if other.witness != d.witness || other.stream.Server != d.stream.Server {
			continue
		}
		if alike++; other.id == d.id {
			return false, false
		}
	}
	if alike >= maxTestimonies || len(list) >= frame.MaxKnown {
		return false, true
	}
	w.Disk.Set(d.row(), t.Append(nil))
	w.testimonies.byShard[t.Stream.Shard] = append(list, d)
	return true, false
}

// sweepTestimonies drops those of which every receipt is long overdue.
func (w *Witness) sweepTestimonies(now time.Duration) {
	k, limits := &w.testimonies, w.Checker.Charter().Limits()
	if now < k.sweepAt {
		return
	}
	k.sweepAt = now + limits.Retention/releaseSteps
	for id, list := range k.byShard {
		for ; len(list) > 0 && now-list[0].at > max(2*limits.Retention, limits.Grace); list = list[1:] {
			w.Disk.Delete(list[0].row())
		}
		if k.byShard[id] = list; len(list) == 0 {
			delete(k.byShard, id)
		}
	}
}

// AskFor returns the request for the next testimony of another holder of a shard,
// given what this server's log has of its streams.
func (w *Witness) AskFor(from charter.ID, id charter.Shard, logged []frame.Span) *frame.TestimonyAsk {
	ask := &frame.TestimonyAsk{Shard: id, Spans: logged}
	for _, d := range w.testimonies.byShard[id] {
		ask.Known = append(ask.Known, d.id)
		if d.witness != from || d.stream.Server != w.Signer.Member || d.through == chain.MaxPosition {
			continue
		}
		i := slices.IndexFunc(ask.Spans, func(s frame.Span) bool { return s.Incarnation == d.stream.Incarnation })
		if i < 0 {
			i, ask.Spans = len(ask.Spans), append(ask.Spans, frame.Span{Incarnation: d.stream.Incarnation})
		}
		if s := &ask.Spans[i]; d.after <= s.Through {
			s.Through = max(s.Through, d.through)
		}
	}
	ask.Spans = ask.Spans[max(0, len(ask.Spans)-frame.MaxSpans):]
	return ask
}

// Testify returns a testimony that another holder of a shard lacks, or nil.
func (w *Witness) Testify(to charter.ID, ask *frame.TestimonyAsk) *frame.Testimony {
	known, spans := map[uint64]bool{}, map[chain.Incarnation]uint64{}
	for _, id := range ask.Known {
		known[id] = true
	}
	for _, s := range ask.Spans {
		spans[s.Incarnation] = s.Through
	}
	for i := len(w.tracks) - 1; i >= 0; i-- {
		t := w.tracks[i]
		if t.stream.Server != to || t.stream.Shard != ask.Shard || spans[t.stream.Incarnation] == chain.MaxPosition || !w.independent(t.stream) {
			continue
		}
		for _, said := range t.testimonies(spans[t.stream.Incarnation]) {
			if said.Stream, said.Witness = t.stream, w.Signer.Member; !known[idOf(said)] {
				said.Signature = w.Signer.Sign(keys.ForTestimony, said.Digest())
				return said
			}
		}
	}
	list := w.testimonies.byShard[ask.Shard]
	if i := slices.IndexFunc(list, func(d filed) bool { return !known[d.id] }); i >= 0 {
		return w.readTestimony(&list[i])
	}
	return nil
}

// testimonies says what BearsOut would of the replies beyond the last authenticator,
// and of the next that are audited after a position.
func (t *track) testimonies(after uint64) (list []*frame.Testimony) {
	if !t.foundedAt(after + 1) {
		if after = max(after, t.agreedAt); !t.foundedAt(after + 1) {
			return nil
		}
	}
	t.foresee()
	unplaced := make([]frame.Print, 0, len(t.pledged)+len(t.foreseen))
	for _, p := range t.pledged {
		unplaced = append(unplaced, p.print)
	}
	end := t.confirmed.position
	for prints := range slices.Chunk(append(unplaced, t.foreseen...), frame.MaxTestified) {
		list = append(list, &frame.Testimony{After: max(after, end), Prints: prints})
	}
	audited := &frame.Testimony{After: after}
	t.eachPrint(max(after, t.releasedTo(), end-min(end, testifyFor)), func(p print) bool {
		audited.Positions, audited.Prints = append(audited.Positions, p.position), append(audited.Prints, p.print)
		return len(audited.Prints) < frame.MaxTestified
	})
	if len(audited.Prints) > 0 {
		list = append(list, audited)
	}
	return list
}

// hasTestified reports whether this witness once signed that it bears out an entry.
func (w *Witness) hasTestified(a *chain.Authenticator) bool {
	return slices.ContainsFunc(w.testimonies.byShard[a.Stream.Shard], func(d filed) bool {
		if d.witness != w.Signer.Member || d.stream != a.Stream || a.Position <= d.after || a.Position > d.through {
			return false
		}
		t := w.readTestimony(&d)
		if t == nil || len(t.Positions) == 0 {
			return t != nil && slices.Contains(t.Prints, frame.PrintOf(a.Digest))
		}
		i, found := slices.BinarySearch(t.Positions, a.Position)
		return found && t.Prints[i] == frame.PrintOf(a.Hash())
	})
}

// Abreast reports whether this witness could bear out all that a stream had said when
// it first heard from it in this run, whatever became of its own disk before.
func (w *Witness) Abreast(stream chain.Stream) bool {
	t := w.byName[stream]
	return t != nil && t.firstHeard != 0 && max(t.confirmed.position, t.horizon) >= t.firstHeard && t.founded()
}
