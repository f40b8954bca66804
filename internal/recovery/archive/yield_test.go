package archive

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
)

// A syncedBuffer notes its length at each sync.
type syncedBuffer struct {
	bytes.Buffer
	syncedAt []int
}

func (b *syncedBuffer) Sync() error {
	b.syncedAt = append(b.syncedAt, b.Len())
	return nil
}

func TestAFileIsSyncedPieceByPiece(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		content := bytes.Repeat([]byte("abc"), smallestPiece)
		for _, size := range []int{1000, smallestPiece, len(content)} {
			file, y := new(syncedBuffer), new(yielder)
			y.beginFile()
			p := &piecewise{file: file, yielder: y}
			for part := range slices.Chunk(content, size) {
				if n := must(p.Write(part)); n != len(part) {
					t.Fatalf("%d of %d bytes are written", n, len(part))
				}
			}
			if !bytes.Equal(file.Bytes(), content) || !slices.Equal(file.syncedAt, []int{smallestPiece, 2 * smallestPiece}) || y.pieces.Load() != 2 {
				t.Errorf("in writes of %d: %d bytes, syncs at %v, and %d pieces", size, file.Len(), file.syncedAt, y.pieces.Load())
			}
		}
	})
}

func TestTheArchiveYieldsOnlyIfItIsInTheServersWayAndCanCatchUp(t *testing.T) {
	const fast, slow = slowSync / 2, 2 * slowSync
	for name, c := range map[string]struct {
		piece, server       time.Duration
		canCatchUp, wantsTo bool
	}{
		"one full device":            {slow, slow, true, true},
		"a slow device of its own":   {slow, fast, true, false},
		"the server's disk is dying": {fast, slow, true, false},
		"a gap is near":              {slow, slow, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			y, began := &yielder{mayRest: func() bool { return c.canCatchUp }}, time.Now()
			y.serverSync.Store(int64(c.server))
			y.afterPiece(c.piece)
			if hasRested := time.Since(began) > 0; hasRested != c.wantsTo {
				t.Errorf("%s: it has rested: %t", name, hasRested)
			}
		})
	}
}

// A device takes bytes in the order of their syncs, at some MB a second. Each sync then takes a latency, for which no other waits.
type device struct {
	rate    float64
	latency time.Duration

	mu     sync.Mutex
	freeAt time.Time
}

func (d *device) sync(bytes int) {
	d.mu.Lock()
	wait := max(0, time.Until(d.freeAt)) + time.Duration(float64(bytes)/d.rate*1e3)
	d.freeAt = time.Now().Add(wait)
	d.mu.Unlock()
	time.Sleep(wait + d.latency)
}

type deviceFile struct {
	*device
	unsynced int
}

func (f *deviceFile) Write(b []byte) (int, error) {
	f.unsynced += len(b)
	return len(b), nil
}

func (f *deviceFile) Sync() error {
	f.sync(f.unsynced)
	f.unsynced = 0
	return nil
}

// A sharing is a server that writes some MB a second, and its archive, which writes two thirds as much.
type sharing struct {
	server, archive *device
	load            float64
	outage          time.Duration // after which the archive begins
}

// play runs them for two minutes of simulated time. It returns the archive's greatest lag, the greatest in the second minute,
// and the server's mean sync in that.
func (s sharing) play() (greatestLag, lateLag, meanSync time.Duration) {
	began, y := time.Now(), new(yielder)
	isOver, isLate := func() bool { return time.Since(began) > 2*time.Minute }, func() bool { return time.Since(began) > time.Minute }
	var server sync.WaitGroup
	server.Go(func() {
		var syncs, total time.Duration
		for last, told := began, began; !isOver(); time.Sleep(time.Millisecond) {
			now := time.Now()
			s.server.sync(int(s.load * float64(now.Sub(last)) / 1e3))
			if last = now; time.Since(told) >= 50*time.Millisecond { // at its ticks
				y.serverSync.Store(int64(time.Since(now)))
				told = time.Now()
			}
			if isLate() {
				syncs, total = syncs+1, total+time.Since(now)
			}
		}
		meanSync = total / syncs
	})
	currentAt, zeros := began, make([]byte, 128<<10)
	y.mayRest = func() bool { return time.Since(currentAt) > frame.ArchiveKeepsWithin }
	for time.Sleep(s.outage); !isOver(); time.Sleep(time.Until(currentAt.Add(fileEvery))) {
		span := min(time.Since(currentAt), time.Duration(mostHeld*1e3/s.load))
		file := &deviceFile{device: s.archive}
		p := &piecewise{file: file, yielder: y}
		y.beginFile()
		for left := int(s.load * 2 / 3 * float64(span) / 1e3); left > 0 && !isOver(); left -= len(zeros) {
			must(p.Write(zeros))
		}
		must(0, errors.Join(file.Sync(), file.Sync())) // its end, and its name
		y.endFile()
		if greatestLag = max(greatestLag, time.Since(currentAt)); isLate() {
			lateLag = max(lateLag, time.Since(currentAt))
		}
		currentAt = currentAt.Add(span)
	}
	server.Wait()
	return greatestLag, lateLag, meanSync
}

func TestTheArchiveKeepsUpOnAnyDeviceThatCanCarryItsBytes(t *testing.T) {
	const ms = time.Millisecond
	shared := func(rate float64, latency time.Duration, load float64) sharing {
		d := &device{rate: rate, latency: latency}
		return sharing{server: d, archive: d, load: load}
	}
	for _, outage := range []time.Duration{0, 10 * time.Second} {
		for name, s := range map[string]sharing{
			"syncs of 12 ms":             shared(1000, 12*ms, 2.25),
			"a hard disk":                shared(100, 12*ms, 30),
			"syncs of 100 ms":            shared(200, 100*ms, 30),
			"a narrow volume":            shared(20, ms, 6),
			"a slow device of its own":   {server: &device{rate: 1000, latency: ms}, archive: &device{rate: 50, latency: 60 * ms}, load: 30},
			"the server's disk is dying": {server: &device{rate: 40, latency: 300 * ms}, archive: &device{rate: 500, latency: ms}, load: 30},
		} {
			synctest.Test(t, func(t *testing.T) {
				s.outage = outage
				greatest, late, sync := s.play()
				t.Logf("%s, after an outage of %v: lags of %v, and later %v; the server's syncs take %v", name, outage, greatest, late, sync)
				if late > frame.ArchiveKeepsWithin || outage == 0 && greatest > frame.ArchiveKeepsWithin {
					t.Errorf("%s: the archive does not keep up", name)
				}
			})
		}
	}
}

func TestCallsComeFirstOnADeviceThatCannotCarryBoth(t *testing.T) {
	for _, rate := range []float64{20, 100, 400} {
		synctest.Test(t, func(t *testing.T) {
			d := &device{rate: rate, latency: time.Millisecond}
			_, _, alone := sharing{server: d, archive: &device{rate: 10000}, load: 0.9 * rate}.play()
			_, lag, sync := sharing{server: d, archive: d, load: 0.9 * rate}.play()
			t.Logf("at %v MB a second, the archive lags by %v, and the server's syncs take %v in place of %v", rate, lag, sync, alone)
			if piece := time.Duration(smallestPiece / rate * 1e3); sync > max(slowSync, crowding*alone)+piece {
				t.Errorf("at %v MB a second, the archive does not yield", rate)
			}
		})
	}
}

func TestAnArchiveThatLagsIsDatedByItsLastEntries(t *testing.T) {
	const later = 10 * time.Minute
	r := newRig(t, 2)
	r.archived(2)
	lagging, current := r.servers[0], r.servers[1]
	lagging.writer.queued.Add(mostHeld) // as while it rests with a full queue
	lagging.ahead.Store(int64(later))
	current.ahead.Store(int64(later))
	r.work(3)
	must(0, lagging.writer.End(lagging.now))
	current.flush()
	for s, isCurrent := range map[*server]bool{lagging: false, current: true} {
		if at := r.open(s).LastFile([]charter.Shard{0, 1}); at.IsZero() || time.Until(at) > later/2 != isCurrent {
			t.Errorf("an archive is dated %v from now, though it is %v that it is current", time.Until(at), isCurrent)
		}
	}
}
