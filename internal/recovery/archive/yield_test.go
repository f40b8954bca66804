package archive

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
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

func TestAFileIsSyncedPieceByPieceAndMayRestOnlyBetweenThem(t *testing.T) {
	content := bytes.Repeat([]byte("abc"), pieceBytes)
	for _, size := range []int{1000, pieceBytes, len(content)} {
		file, rests := new(syncedBuffer), 0
		p := &piecewise{file: file, afterPiece: func(time.Duration) { rests++ }}
		for part := range slices.Chunk(content, size) {
			if n := must(p.Write(part)); n != len(part) {
				t.Fatalf("%d of %d bytes are written", n, len(part))
			}
		}
		if !bytes.Equal(file.Bytes(), content) || !slices.Equal(file.syncedAt, []int{pieceBytes, 2 * pieceBytes}) || rests != 2 {
			t.Errorf("in writes of %d: %d bytes, syncs at %v, and %d rests", size, file.Len(), file.syncedAt, rests)
		}
	}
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
		closed := make(chan struct{})
		close(closed) // so that a rest takes no time
		y := &yielder{mayRest: func() bool { return c.canCatchUp }, closing: closed}
		y.serverSync.Store(int64(c.server))
		if y.afterPiece(c.piece); y.restedAt.IsZero() == c.wantsTo {
			t.Errorf("%s: it has rested: %t", name, !c.wantsTo)
		}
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
	lagging.writer.End(lagging.now)
	current.flush()
	for s, isCurrent := range map[*server]bool{lagging: false, current: true} {
		if at := r.open(s).LastFile([]charter.Shard{0, 1}); at.IsZero() || time.Until(at) > later/2 != isCurrent {
			t.Errorf("an archive is dated %v from now, though it is %v that it is current", time.Until(at), isCurrent)
		}
	}
}
