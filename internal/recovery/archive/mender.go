package archive

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/recovery/ranking"
	"quayside.example/ledgerwatch/internal/storage/store"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

const (
	// partBytes is about the size of a part of an image.
	partBytes = 1 << 20
	// The mender rests for as long as it has worked, each time that is restEvery. So it takes at most half a processor, and in small pieces.
	restEvery = 2 * time.Millisecond
	// handOverWithin is how long it keeps the disk from freeing garbage for a writer that takes nothing.
	handOverWithin = time.Minute
)

// A job is either to mend a shard's archive from a point until an entry, or to make an image that builds on the one at that point.
type job struct {
	shard  charter.Shard
	from   reference.Point
	until  uint64 // 0 for an image
	isVoid atomic.Bool
	// isBeforeUpgrade says that its image passes over versions of earlier rules, which are no gap, as no archive can have them.
	isBeforeUpgrade bool

	// These are the writer's.
	tail    *tail
	reached ranking.Rank
}

func (j *job) isMending() bool { return j.until > 0 }

// mended is a part of a job's work. The last has no parcel.
type mended struct {
	job    *job
	parcel *parcel
}

// An ask is for a shard's copy, from the server's goroutine.
type ask struct {
	shard  charter.Shard
	answer chan shadowed // which has room
}

type shadowed struct {
	*store.Shadow
	checkpoint uint64 // the newest with a receipt
}

func (w *Writer) runMender(ctx context.Context) {
	defer close(w.menderEnded)
	for {
		var j *job
		select {
		case j = <-w.jobs:
		case <-ctx.Done():
			return
		}
		a := ask{j.shard, make(chan shadowed, 1)}
		select {
		case w.asks <- a:
		case <-ctx.Done():
			return
		}
		s := <-a.answer
		s.Use(func(c *store.Copy) {
			m := &mender{job: j, writer: w, ctx: ctx, copy: c, newest: s.checkpoint, restedAt: time.Now()}
			if err := m.work(); err != nil {
				w.cfg.Logger.Debug("the archive could not be brought up to date, and will be tried again", "shard", j.shard, "why", err)
			}
		})
		select {
		case w.mended <- mended{job: j}:
		case <-ctx.Done():
			return
		}
	}
}

// A mender does one job, from what the server has on its disk.
type mender struct {
	*job
	writer   *Writer
	ctx      context.Context
	copy     *store.Copy
	newest   uint64 // checkpoint
	restedAt time.Time
}

var errEarlierRules = errors.New("the ledger has versions of earlier rules")

func (m *mender) work() error {
	if !m.isMending() {
		return m.image(m.from, m.from.Index)
	}
	// Of a ledger that began under earlier rules only the entries before the first write could be had, and then would come a gap.
	if !m.copy.Has(m.from) || m.from.Index == 0 && m.writer.cfg.Checker.Charter().At(0).AwaitsUpgrade() {
		return m.image(reference.Point{}, 0)
	}
	if at, ok := m.copy.StoredCheckpoint(m.from.Index); ok {
		err := m.replay(at, m.from)
		if err == nil {
			return nil
		}
		m.isBeforeUpgrade = errors.Is(err, errEarlierRules)
	}
	return m.image(reference.Point{}, m.from.Index)
}

// replay makes the sections after a point, as far as the job asks and the disk has receipts.
func (m *mender) replay(at reference.Checkpoint, from reference.Point) error {
	var d draft
	var failed error
	var hasAny bool
	next, ok := m.copy.StoredFinalFrom(from.Index + 1)
	if !ok {
		return nil
	}
	err := m.copy.Replay(at, func(r store.Replayed) bool {
		index := r.Outcome.Point.Index
		if index <= from.Index {
			return m.rest()
		}
		if d.add(r); len(d.entries) == 0 {
			failed = errEarlierRules
			return false
		}
		if index < next.Index {
			return m.rest()
		}
		if p := d.cut(&next); p == nil || m.copy.Err() != nil || !m.handOver(p) || index >= m.until {
			return false
		}
		hasAny = true
		next, ok = m.copy.StoredFinalFrom(index + 1)
		return ok
	})
	if hasAny { // the next job begins where this one has ended
		return nil
	}
	return errors.Join(err, failed)
}

// image makes that of the newest checkpoint which the disk has with a receipt, if that is above an entry.
func (m *mender) image(since reference.Point, above uint64) error {
	at, ok := m.copy.StoredCheckpoint(m.newest)
	final, hasFinal := m.copy.StoredFinalFrom(at.Index)
	if !ok || !hasFinal || final.Checkpoint != at || at.Index <= above {
		return store.ErrNotKept
	}
	e := epochOf(&final)
	next := block{kind: kindImage, shard: m.shard, era: e.Era, epoch: e.Number, from: since}
	var body, keys []byte
	endPart := func() bool {
		p := &parcel{block: next, body: [2][]byte{wire.AppendBytes(nil, final.Proof), body}, keys: slices.Concat(imageFingerprint, keys)}
		next.part, body, keys = next.part+1, nil, nil
		return m.handOver(p)
	}
	goesOn := true
	err := m.copy.Image(at, since.Index, func(p reference.Point) { next.to = p }, func(p store.Piece) bool {
		if body = appendPiece(body, &p); p.Version != nil {
			keys = appendFingerprint(keys, p.Item.Key)
		}
		goesOn = m.rest() && (len(body) < partBytes || endPart())
		return goesOn
	})
	if next.isLastPart = true; err == nil && goesOn {
		endPart()
	}
	return err
}

func appendPiece(b []byte, p *store.Piece) []byte {
	if b = wire.AppendBool(b, len(p.Item.Value) > 0); len(p.Item.Value) > 0 {
		b = p.Item.Append(b)
	}
	return wire.AppendBytes(wire.AppendBytes(b, p.Version), p.Value)
}

func readPiece(r *wire.Reader) (p store.Piece) {
	if r.Bool() {
		p.Item.Read(r)
	}
	p.Version, p.Value = r.Bytes(reference.MaxVersion), r.Bytes(reference.SaltSize+reference.MaxValue)
	return p
}

// rest reports whether the job is to go on.
func (m *mender) rest() bool {
	if worked := time.Since(m.restedAt); worked >= restEvery {
		time.Sleep(min(worked, 5*restEvery))
		m.restedAt = time.Now()
	}
	return m.ctx.Err() == nil && !m.isVoid.Load()
}

// handOver reports whether the job is to go on.
func (m *mender) handOver(p *parcel) bool {
	select {
	case m.writer.mended <- mended{m.job, p}:
		return !m.isVoid.Load()
	case <-m.ctx.Done():
	case <-time.After(handOverWithin):
	}
	return false
}
