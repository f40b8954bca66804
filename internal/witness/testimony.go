package witness

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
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
	// maxTestimonies bounds a shard's testimonies of one sort (see alike). That is about
	// 90 MiB, and two lost streams of the greatest length.
	maxTestimonies = 2 * testifyFor / frame.MaxTestified
	// maxLasting is how many of a shard's testimonies may outlast their time.
	maxLasting = 256
)

// A filed testimony is one on this server's disk.
type filed struct {
	id             uint64
	stream         chain.Stream
	witness        charter.ID
	after, through uint64
	founds         bool // see founding.go
	at             time.Duration
}

// unplaced reports whether it is of replies whose positions the witness never saw.
func (d *filed) unplaced() bool { return d.through == chain.MaxPosition }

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
	d := filed{id: idOf(t), stream: t.Stream, witness: t.Witness, after: t.After, through: t.Released, founds: t.Founds, at: w.World.Now()}
	if n := len(t.Positions); n > 0 {
		d.through = t.Positions[n-1]
	} else if len(t.Prints) > 0 {
		d.through = chain.MaxPosition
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
		d := w.indexOf(t)
		if d.witness != w.Signer.Member {
			w.prolong(&d)
		}
		w.testimonies.byShard[t.Stream.Shard] = append(w.testimonies.byShard[t.Stream.Shard], d)
	}
	return err
}

// prolong is for a testimony whose signer has, or may have, just started again. Its wait to lodge
// a release has then begun anew, and it could lose its disk meanwhile. So this copy must outlast that wait.
func (w *Witness) prolong(d *filed) { d.at = w.World.Now() + w.Checker.Charter().Limits().Retention }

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

// alike reports whether two testimonies compete for room: those between this server and
// one other, in one direction, or all that it has no part in. So a rogue crowds out none
// that honest servers need of each other.
func (w *Witness) alike(a, b *filed) bool {
	if self := w.Signer.Member; a.witness != self && a.stream.Server != self {
		return b.witness != self && b.stream.Server != self
	}
	return a.witness == b.witness && a.stream.Server == b.stream.Server
}

// Keep stores a genuine testimony, unless it has it already or is full.
func (w *Witness) Keep(t *frame.Testimony) (added, full bool) {
	d, list, alike := w.indexOf(t), w.testimonies.byShard[t.Stream.Shard], 0
	for i := range list {
		switch other := &list[i]; {
		case other.id == d.id:
			return false, false
		case !w.alike(&d, other):
		case d.founds && other.founds: // only the server's newest stream matters
			w.Disk.Delete(other.row())
			w.Disk.Set(d.row(), t.Append(nil))
			*other = d
			return true, false
		default:
			alike++
		}
	}
	if alike >= maxTestimonies || len(list) >= frame.MaxKnown {
		return false, true
	}
	w.Disk.Set(d.row(), t.Append(nil))
	w.testimonies.byShard[t.Stream.Shard] = append(list, d)
	return true, false
}

// sweepTestimonies drops those of which every receipt is long overdue. No release can
// stand for replies that have no position, so the last few of those stay.
func (w *Witness) sweepTestimonies(now time.Duration) {
	k, c := &w.testimonies, w.Checker.Charter()
	if now < k.sweepAt {
		return
	}
	k.sweepAt = now + c.Limits().Retention/releaseSteps
	var releases releaseBatch
	for _, id := range slices.Sorted(maps.Keys(k.byShard)) {
		spare := len(k.byShard[id]) - maxLasting
		for i := range k.byShard[id] {
			if d := &k.byShard[id][i]; spare <= 0 && w.awaitsSigner(d) {
				w.prolong(d)
			}
		}
		k.byShard[id] = slices.DeleteFunc(k.byShard[id], func(d filed) bool {
			if d.founds || now-d.at <= max(2*c.Limits().Retention, c.Limits().Grace) || d.unplaced() && spare <= 0 || !w.outlive(&d, &releases) {
				return false
			}
			spare--
			w.Disk.Delete(d.row())
			return true
		})
	}
	releases.send(w.World)
}

// awaitsSigner reports whether a testimony for this server is by one that is away. That
// one releases nothing meanwhile, and may come back with no disk.
func (w *Witness) awaitsSigner(d *filed) bool {
	return d.stream.Server == w.Signer.Member && !w.Reachable(d.witness) && !w.Docket.Shunned(d.witness)
}

// outlive lodges a release in place of this witness's own testimony, as the disk that
// held the audit would have long ago. It fails while a reply is owed, as that would too.
func (w *Witness) outlive(d *filed, releases *releaseBatch) bool {
	if d.witness != w.Signer.Member || d.unplaced() {
		return true
	}
	t := w.track(d.stream)
	if t == nil || d.through <= max(t.released, t.lodgedBy(d.witness)) || !w.independent(d.stream) {
		return true
	}
	if len(t.owed) > 0 {
		return false
	}
	release := evidence.NewRelease(w.Signer, d.stream, d.through)
	w.Lodge([]evidence.Release{release})
	w.lodgeOutside(release, releases)
	return true
}

// AskFor returns the request for the next testimony of another holder of a shard,
// given what this server's log has of its streams.
func (w *Witness) AskFor(from charter.ID, id charter.Shard, logged []frame.Span) *frame.TestimonyAsk {
	ask := &frame.TestimonyAsk{Shard: id, Spans: logged}
	for _, d := range w.testimonies.byShard[id] {
		ask.Known = append(ask.Known, d.id)
		if d.witness != from || d.stream.Server != w.Signer.Member || d.unplaced() || d.founds {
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
	sign := func(said *frame.Testimony) *frame.Testimony {
		said.Signature = w.Signer.Sign(keys.ForTestimony, said.Digest())
		return said
	}
	list := w.testimonies.byShard[ask.Shard]
	for i := range list {
		if list[i].witness == to {
			w.prolong(&list[i])
		}
	}
	if said := w.byName[chain.Stream{Server: to, Incarnation: ask.Found, Shard: ask.Shard}].founding(); said != nil && ask.Found != (chain.Incarnation{}) {
		return sign(said)
	}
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
				return sign(said)
			}
		}
	}
	// Its own come first, since it stops asking once it has no room for one.
	for _, own := range [...]bool{true, false} {
		if i := slices.IndexFunc(list, func(d filed) bool { return !known[d.id] && (d.witness == to) == own && (own || !d.founds) }); i >= 0 {
			return w.readTestimony(&list[i])
		}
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
	audited := &frame.Testimony{After: after, Released: t.releasedTo()}
	t.eachPrint(max(after, t.releasedTo(), end-min(end, testifyFor)), func(p print) bool {
		audited.Positions, audited.Prints = append(audited.Positions, p.position), append(audited.Prints, p.print)
		return len(audited.Prints) < frame.MaxTestified
	})
	if len(audited.Prints) > 0 || audited.Released > after {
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
		if t == nil || d.unplaced() {
			return t != nil && slices.Contains(t.Prints, frame.PrintOf(a.Digest))
		}
		i, found := slices.BinarySearch(t.Positions, a.Position)
		return a.Position <= t.Released || found && t.Prints[i] == frame.PrintOf(a.Hash())
	})
}

// Abreast reports whether this witness could bear out all that a stream had said when
// it first heard from it in this run, whatever became of its own disk before.
func (w *Witness) Abreast(stream chain.Stream) bool {
	t := w.byName[stream]
	return t != nil && t.firstHeard != 0 && max(t.confirmed.position, t.horizon) >= t.firstHeard && t.founded()
}
