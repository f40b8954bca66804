package archive

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/wire"
)

const (
	// mostMended bounds what the mender adds to one file.
	mostMended = 16 << 20
	// retryAfter is how long a shard waits after a job that has not made it whole.
	retryAfter = time.Second
	// closeWithin is how long a writer that is closed may take over what it has been given.
	closeWithin = 3 * time.Second
)

// Config describes a server's archive.
type Config struct {
	Dir string
	// Note is the path of a file on the server's own disk, which says where its archive has been begun. If it is empty, none is kept.
	Note    string
	Checker *charter.Checker
	Signer  charter.Signer
	Logger  *slog.Logger
	// Now dates the files. It is time.Now if nil.
	Now func() time.Time

	// chainsImages has each daily image build on the last, as in the archives of ead48d02. It is for tests that those can still be read.
	chainsImages bool
}

// A Writer appends to an archive, on a goroutine of its own. After any failure it forgets all that it knew, and begins again from what the directory has.
type Writer struct {
	cfg     Config
	feed    *Feed
	yielder yielder

	batches chan *batch
	queued  atomic.Int64 // their bytes
	asks    chan ask
	mended  chan mended
	jobs    chan *job

	stop       stop
	isStopping atomic.Bool
	brought    atomic.Uint64 // parcels, by the mender

	stopMender         context.CancelFunc
	menderEnded, ended chan struct{}

	mu        sync.Mutex
	status    frame.ArchiveStatus
	currentAt time.Time // when the last batch was collected after which the archive lacked nothing

	// The rest is the goroutine's own.
	tail     *tail // nil after a failure
	job      *job  // that the mender is at
	marks    []mark
	extras   []mended // for the next file
	bytes    int      // of those
	hasNoted bool
}

// A tail is the end of an archive.
type tail struct {
	volume      volume
	files, keys int // in that
	version     int // of the charter in its first file
	number      uint64
	previous    wire.Hash
	shards      map[charter.Shard]*progress
}

// Start starts a writer, which must be closed before the server's disk is. It does not wait for the directory.
func Start(cfg Config) *Writer {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	ctx, cancel := context.WithCancel(context.Background())
	w := &Writer{
		cfg: cfg, batches: make(chan *batch, 16), asks: make(chan ask), mended: make(chan mended), jobs: make(chan *job, 1),
		stopMender: cancel, menderEnded: make(chan struct{}), ended: make(chan struct{}), currentAt: time.Now(),
	}
	w.yielder.mayRest = w.mayRest
	go w.runMender(ctx)
	go w.run()
	return w
}

// mayRest holds once the archive has failed to keep up, until it risks a gap. A server that stops has no calls to yield to.
func (w *Writer) mayRest() bool {
	lag := w.Status().Lag
	return !w.isStopping.Load() && frame.ArchiveKeepsWithin < lag && lag < w.cfg.Checker.Charter().Limits().Retention/yieldsWithin
}

// Close waits a little for what has been handed over. A writer that hangs in its directory is left behind, and touches nothing of the server's.
func (w *Writer) Close() {
	w.isStopping.Store(true)
	w.stopMender()
	<-w.menderEnded
	close(w.batches)
	select {
	case <-w.ended:
	case <-time.After(closeWithin):
		w.cfg.Logger.Warn("the archive does not answer, so it lacks the last entries until the server runs again", "archive", w.cfg.Dir)
	}
}

// Status says how far the archive is behind.
func (w *Writer) Status() *frame.ArchiveStatus {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := w.status
	s.Lag = time.Since(w.currentAt)
	return &s
}

// hasAllFrom reports whether the archive has lacked nothing at some time, or since.
func (w *Writer) hasAllFrom(t time.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return !w.currentAt.Before(t)
}

// offer takes a batch, or only its marks, or nothing, as far as there is room.
func (w *Writer) offer(b *batch) {
	if queued := w.queued.Load(); queued > 0 && queued+int64(b.bytes) > mostHeld {
		b.parcels, b.bytes = nil, 0
	}
	size := int64(b.bytes) // the batch is the writer's once it is sent
	select {
	case w.batches <- b:
		w.queued.Add(size)
	default:
	}
}

func (w *Writer) run() {
	defer close(w.ended)
	for {
		select {
		case b, ok := <-w.batches:
			if !ok {
				return
			}
			for len(w.batches) > 0 {
				next := <-w.batches
				next.parcels, next.bytes = append(b.parcels, next.parcels...), b.bytes+next.bytes
				b = next
			}
			w.marks = b.marks
			w.append(b)
			if w.queued.Add(-int64(b.bytes)); b.written != nil {
				close(b.written)
			}
		case m := <-w.mended:
			w.takeMended(m)
		}
		w.assign()
	}
}

func (w *Writer) takeMended(m mended) {
	if m.parcel == nil {
		w.job = nil
		if g := w.progressOf(m.job); g != nil {
			g.retryAt = time.Now().Add(retryAfter)
		}
	} else if w.progressOf(m.job) != nil {
		w.extras, w.bytes = append(w.extras, m), w.bytes+m.parcel.length()
		w.brought.Add(1)
	}
	if w.bytes >= mostMended {
		w.append(&batch{})
	}
}

// progressOf returns nil for a job from before a failure.
func (w *Writer) progressOf(j *job) *progress {
	if w.tail == nil || j.tail != w.tail {
		return nil
	}
	return w.tail.shards[j.shard]
}

// assign gives an idle mender a shard that is behind, or else one whose image is due. None has a second job before the first is in a file.
func (w *Writer) assign() {
	if w.job != nil || w.tail == nil || w.yielder.isServerCrowded() && w.mayRest() {
		return
	}
	now, today := time.Now(), w.cfg.Now()
	for _, m := range w.marks {
		g := w.tail.progress(m.shard, today)
		isBehind := g.isBehind(m)
		if !isBehind && (w.job != nil || !g.needsImage(today)) || now.Before(g.retryAt) ||
			slices.ContainsFunc(w.extras, func(x mended) bool { return x.job.shard == m.shard }) {
			continue
		}
		if w.job = g.imaging(w.cfg.chainsImages); isBehind {
			w.job = g.mending(m)
			break
		}
	}
	if w.job != nil {
		w.job.tail = w.tail
		w.jobs <- w.job
	}
}

// append writes a file with a batch and what the mender has brought, and notes how that went.
func (w *Writer) append(b *batch) {
	err := w.write(b)
	if w.extras, w.bytes = nil, 0; err != nil {
		if w.tail = nil; w.job != nil {
			w.job.isVoid.Store(true)
		}
	}
	now := w.cfg.Now() // not under the lock, which the server needs
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		if w.status.Failure == "" {
			w.cfg.Logger.Error("cannot write the archive; calls go on, and it catches up once it can", "archive", w.cfg.Dir, "why", err)
		}
		w.status.Failure = err.Error()
		return
	}
	if w.status.Failure != "" {
		w.cfg.Logger.Info("the archive is written again", "archive", w.cfg.Dir)
	}
	w.status = frame.ArchiveStatus{}
	for _, g := range w.tail.shards {
		w.status.Gaps, g.wasAway = w.status.Gaps+g.gaps, g.wasAway || !w.isHome(g.shard)
	}
	for _, m := range w.marks {
		if g := w.tail.progress(m.shard, now); g.isBehind(m) {
			w.status.Behind++
		} else if w.isHome(m.shard) && m.index > 0 {
			g.wasAway = false
		}
	}
	if w.status.Behind == 0 && !b.at.IsZero() {
		w.currentAt = b.at
	}
}

func (w *Writer) write(b *batch) (err error) {
	c, now := w.cfg.Checker.Charter(), w.cfg.Now().UTC()
	if w.tail == nil {
		if w.tail, err = w.findTail(c); err != nil {
			return err
		}
	}
	t := w.tail
	h := &head{union: c.Union(), server: w.cfg.Signer.Member, number: t.number + 1, previous: t.previous, time: now, isLast: b.isLast, marks: b.marks}
	parcels, changed := w.take(b, now)
	if t.files == 0 || t.files == volumeFiles || t.keys >= volumeKeys || t.version != c.Version() {
		if err := t.beginVolume(w.cfg.Dir, now); err != nil {
			return err
		}
		t.version, h.amendments, changed = c.Version(), c.Amendments(c.Founding().Version()), t.shards
	}
	for _, shard := range slices.Sorted(maps.Keys(changed)) {
		h.positions = append(h.positions, changed[shard].position)
	}
	for _, p := range parcels {
		t.keys += len(p.keys) / fingerprintSize
	}
	t.previous, err = writeFile(t.volume.file(t.files), h, parcels, w.cfg.Signer, &w.yielder)
	if t.files, t.number = t.files+1, h.number; err == nil && !w.hasNoted && w.cfg.Note != "" {
		err = durable.WriteFile(w.cfg.Note, w.cfg.note(), 0o600)
		w.hasNoted = err == nil
	}
	return err
}

// take moves the shards' positions past what the next file will have.
func (w *Writer) take(b *batch, now time.Time) (parcels []*parcel, changed map[charter.Shard]*progress) {
	changed = map[charter.Shard]*progress{}
	for _, m := range w.extras {
		g := w.tail.progress(m.job.shard, now)
		gaps, after := g.gaps, g.whole.Index
		g.takeMended(m.job, m.parcel, now)
		if g.wasAway || !w.isHome(g.shard) {
			g.gaps = gaps // a server owes nothing for the time between its turns
		} else if g.gaps > gaps {
			w.cfg.Logger.Warn("the archive has a gap, since this server no longer has those entries; it goes on from a checkpoint",
				"shard", g.shard, "after", after, "through", m.parcel.to.Index)
		}
		parcels, changed[g.shard] = append(parcels, m.parcel), g
	}
	for _, p := range b.parcels {
		if g := w.tail.progress(p.shard, now); g.takeFed(p) {
			parcels, changed[g.shard] = append(parcels, p), g
		}
	}
	return parcels, changed
}

func (w *Writer) isHome(shard charter.Shard) bool {
	home := w.cfg.Checker.Charter().Home(shard)
	return slices.Contains(home[:], w.cfg.Signer.Member)
}

func (t *tail) progress(shard charter.Shard, now time.Time) *progress {
	if t.shards[shard] == nil {
		t.shards[shard] = &progress{position: position{shard: shard, imagedAt: now}}
	}
	return t.shards[shard]
}

// beginVolume ends the last volume with its index. The new one sorts after it, even if the clock has gone back.
func (t *tail) beginVolume(dir string, now time.Time) error {
	if _, err := os.Stat(t.volume.indexPath()); t.volume.path != "" && err != nil {
		if err := t.volume.writeIndex(); err != nil {
			return err
		}
	}
	began := now.Truncate(time.Millisecond)
	if !began.After(t.volume.began) {
		began = t.volume.began.Add(time.Millisecond)
	}
	t.volume, t.files, t.keys = volumeAt(dir, began), 0, 0
	return durable.MkdirAll(t.volume.path, 0o700)
}

func (cfg *Config) note() []byte {
	path, _ := filepath.Abs(cfg.Dir) // it is only compared
	return []byte(path + "\n")
}

// CheckMounted refuses to begin an archive where the server has had one. Its device is then likely not mounted, and the new
// files would lie on the wrong disk, where the next mount hides them.
func (cfg *Config) CheckMounted() error {
	if days, _ := listDays(cfg.Dir); len(days) > 0 || cfg.Note == "" || durable.IsAbsent(cfg.Note) {
		return nil
	}
	noted, err := os.ReadFile(cfg.Note)
	if err == nil && bytes.Equal(noted, cfg.note()) {
		return fmt.Errorf("its earlier files are not there: mount its device, or delete %s to begin a new archive", cfg.Note)
	}
	return err
}

// findTail reads the newest volume that has a sound file. Positions count only up to the first file that is missing or damaged,
// so that the mender brings again what that held.
func (w *Writer) findTail(c *charter.Charter) (*tail, error) {
	if err := w.cfg.CheckMounted(); err != nil {
		return nil, err
	}
	w.hasNoted = w.hasNoted && !durable.IsAbsent(w.cfg.Note)
	if err := durable.MkdirAll(w.cfg.Dir, 0o700); err != nil {
		return nil, err
	}
	t := &tail{shards: map[charter.Shard]*progress{}}
	var failed error
	err := eachNewest(w.cfg.Dir, func(v volume) bool {
		if t.volume.path == "" && os.Remove(v.path) != nil { // each attempt on a full disk leaves an empty one
			t.volume = v
		}
		if t.volume.path != "" {
			failed = t.load(v, c, c.Member(w.cfg.Signer.Member).Name)
		}
		return failed == nil && t.number == 0
	})
	return t, cmp.Or(err, failed)
}

func (t *tail) load(v volume, c *charter.Charter, name string) error {
	places, err := v.places()
	isWhole := true
	for i, place := range places {
		h, damage := readHead(v.file(place), c)
		if errors.Is(damage, errRival) { // the server was started too soon
			return nil
		}
		if isWhole = isWhole && place == i && damage == nil && !h.isMisfit; damage != nil {
			if h, _ := readHead(v.file(place), nil); h != nil && c.Of(h.union) == nil && place == 0 && isSameUnion(v, h.union) {
				return errors.New("it is the archive of another union: give this server a directory of its own")
			}
			continue
		}
		if owner := c.Of(h.union).Member(h.server).Name; owner != name {
			return fmt.Errorf("it is the archive of server %s: give this one a directory of its own", owner)
		}
		t.number, t.previous = h.number, h.hash
		for _, p := range h.positions {
			if isWhole {
				t.shards[p.shard] = &progress{position: p}
			}
		}
	}
	return err
}

// isSameUnion tells another union's volume from one in which damage has changed the union's name.
func isSameUnion(v volume, union wire.Hash) bool {
	second, err := readHead(v.file(1), nil)
	return err == nil && second.union == union
}
