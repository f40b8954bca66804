package witness

import (
	"encoding/binary"
	"fmt"
	"sort"
	"time"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/wire"
)

// saveEvery is how often a track that has moved is written to disk.
const saveEvery = time.Second

// A print is the start of the chain's hash at a reply or a checkpoint. Prints stay
// on disk until the stream is released. With them a witness can confirm a late
// report, and can bear out an old receipt after its server has lost its log.
type print struct {
	position uint64
	print    frame.Print
}

func searchPrints(list []print, position uint64) int {
	return sort.Search(len(list), func(i int) bool { return list[i].position >= position })
}

func rowOf(kind byte, stream chain.Stream) []byte {
	return append(binary.BigEndian.AppendUint32(storage.Row(kind, stream.Shard), uint32(stream.Server)), stream.Incarnation[:]...)
}

func (t *track) row(kind byte) []byte { return rowOf(kind, t.stream) }

// printsRow is the key of the row whose last print is at a position.
func (t *track) printsRow(position uint64) []byte {
	return binary.BigEndian.AppendUint64(t.row(storage.RowPrints), position)
}

func (t *track) dropPrintsFrom(position uint64) {
	t.prints = t.prints[:searchPrints(t.prints, position)]
}

func (t *track) savePrints(through uint64) {
	n := searchPrints(t.prints, through+1)
	if n == 0 {
		return
	}
	var row []byte
	var before uint64
	for _, p := range t.prints[:n] {
		row, before = append(wire.AppendUint(row, p.position-before), p.print[:]...), p.position
	}
	t.w.Disk.Set(t.printsRow(before), row)
	t.prints, t.printed = t.prints[:copy(t.prints, t.prints[n:])], before
}

// printAt returns the print of the replayed chain at a position, if there is one.
// What precedes the opening is another stream's, and may be in doubt there.
func (t *track) printAt(position uint64) (found frame.Print, ok bool) {
	if position < t.opened || position > max(t.confirmed.position, t.printed) && !t.credible() {
		return found, false
	}
	if hash, ok := t.hashAt(position); ok {
		return frame.PrintOf(hash), true
	}
	if position > t.printed {
		return findPrint(t.prints, position)
	}
	w := t.w
	if row := w.row; w.rowOf != t || len(row) == 0 || position < w.rowFrom || position > row[len(row)-1].position {
		w.row, w.rowOf, w.rowFrom = nil, t, position
		err := w.Disk.Scan(t.printsRow(position), t.printsRow(chain.MaxPosition), func(_, row []byte) bool {
			w.row = parsePrints(row)
			return false
		})
		if err != nil {
			w.Fail(err)
		}
	}
	return findPrint(w.row, position)
}

func parsePrints(row []byte) (list []print) {
	var p print
	for r := wire.NewReader(row); len(r.Rest()) > 0; list = append(list, p) {
		p.position += r.Uint()
		r.Fill(p.print[:])
	}
	return list
}

// eachPrint visits the prints of the audited chain after a position, until visit returns false.
func (t *track) eachPrint(after uint64, visit func(print) bool) {
	t.savePrints(t.confirmed.position)
	err := t.w.Disk.Scan(t.printsRow(after+1), t.printsRow(chain.MaxPosition), func(_, row []byte) bool {
		for _, p := range parsePrints(row) {
			if p.position > t.confirmed.position || p.position > after && !visit(p) {
				return false
			}
			after = max(after, p.position) // rows overlap if a restart undid the audit, and not its prints
		}
		return true
	})
	if err != nil {
		t.w.Fail(err)
	}
}

func findPrint(list []print, position uint64) (found frame.Print, ok bool) {
	if i := searchPrints(list, position); i < len(list) && list[i].position == position {
		return list[i].print, true
	}
	return found, false
}

// savedTrack is what a track's row holds, but for the authenticators.
type savedTrack struct {
	confirmed, horizon, released, printed, kept, opened, forgotten, agreed, lodged, made uint64
	foreseen, pledged                                                                    int
	waiting, lookBack                                                                    uint64
	lost, founded                                                                        bool
}

func (t *track) toSave(founded bool) savedTrack {
	var waiting uint64
	for _, c := range t.longWaiting() {
		waiting += c.position
	}
	return savedTrack{t.confirmed.position, t.horizon, t.released, t.printed, t.kept, t.opened, t.forgotten, t.agreedAt, t.lodgedSum(), t.made, len(t.foreseen), len(t.pledged), waiting, t.lookBack(), t.lost, founded}
}

// save writes how far the stream is audited, so that a restart goes on from there.
func (t *track) save() {
	if t.lost && t.credible() {
		t.savePrints(t.head.Position) // all that will ever bear these replies out
	} else {
		t.savePrints(t.confirmed.position)
	}
	t.dropFulfilled()
	s := t.toSave(t.founded())
	if s == t.saved {
		return
	}
	t.saved = s
	b := t.stream.Append(nil)
	for _, v := range [...]uint64{s.horizon, s.released, s.printed, s.kept, s.opened, s.forgotten, s.lookBack} {
		b = wire.AppendUint(b, v)
	}
	if b = wire.AppendBool(wire.AppendBool(b, s.lost), s.confirmed > 0); s.confirmed > 0 {
		b = new(t.confirmed.authenticator()).Append(b)
	}
	if b = wire.AppendBool(b, !s.founded); !s.founded {
		b = t.parent.Append(b)
	}
	if b = wire.AppendUint(b, s.agreed); s.agreed > 0 {
		b = t.doubted.Append(b)
	}
	b = wire.AppendList(b, t.foreseen, func(p *frame.Print, b []byte) []byte { return append(b, p[:]...) })
	b = wire.AppendList(b, t.pledged, (*pledge).append)
	b = wire.AppendList(b, t.longWaiting(), func(c *claim, b []byte) []byte { return new(c.authenticator()).Append(b) })
	t.w.Disk.Set(t.row(storage.RowTrack), wire.AppendList(b, t.lodged, (*evidence.Release).Append))
}

// loadEarly loads a track at the start, unless its server has a great many.
func (w *Witness) loadEarly(_, row []byte) error {
	var stream chain.Stream
	if stream.Read(wire.NewReader(row)); w.byName[stream] != nil || w.room(stream.Server).tracks[stream.Shard] >= maxTracks {
		return nil
	}
	return w.loadTrack(row)
}

func (w *Witness) loadTrack(row []byte) error {
	r := wire.NewReader(row)
	var stream chain.Stream
	stream.Read(r)
	t := w.newTrack(stream)
	if t == nil {
		return r.Err()
	}
	t.horizon, t.released, t.printed, t.kept = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	t.opened, t.forgotten, t.closedOver, t.lost = r.Uint(), r.Uint(), r.Uint(), r.Bool()
	if r.Bool() {
		a := new(chain.Authenticator)
		a.Read(r)
		t.confirmed = claimOf(a, nil, 0)
		t.head = chain.Head{Position: a.Position, Hash: a.Hash()}
	}
	if r.Bool() {
		t.parent = new(chain.Authenticator)
		t.parent.Read(r)
	}
	if t.agreedAt = r.Uint(); t.agreedAt > 0 {
		t.doubted = new(chain.Authenticator)
		t.doubted.Read(r)
	}
	t.foreseen = wire.ReadList(r, len(row), func(p *frame.Print, r *wire.Reader) { r.Fill(p[:]) })
	t.pledged = wire.ReadList(r, len(row), (*pledge).read)
	waiting := wire.ReadList(r, maxSavedOld+2, (*chain.Authenticator).Read)
	t.lodged = wire.ReadList(r, len(row), (*evidence.Release).Read)
	if err := r.Done(); err != nil {
		return fmt.Errorf("the record of an audit: %w", err)
	}
	t.resume(waiting)
	t.saved = t.toSave(t.parent == nil)
	return nil
}
