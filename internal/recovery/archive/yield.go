package archive

import (
	"cmp"
	"io"
	"sync/atomic"
	"time"
)

// An archive writes two thirds as much again as its server. If the two share a device, or a machine's allowance of throughput,
// that may have no room for both. Calls wait for the server's syncs, while the archive can catch up later, so the archive yields.
//
// A device that is slow to sync need not be full. So the archive rests only once it lags though it writes as fast as it can,
// and only while the server's syncs are far slower than they are with the archive at rest.
const (
	// A file is put before the device a piece at a time, so that a sync of the server's waits behind one piece at most.
	// Each time that a file has taken growAfter more with no harm to the server, pieces double, since each costs a sync.
	smallestPiece, largestPiece = 512 << 10, 16 << 20
	growAfter                   = fileEvery / 4
	// The server's syncs are crowded if they take slowSync, and crowding times what they do with the archive at rest.
	// On a device with room, one piece ahead of them about doubles their time.
	slowSync, crowding = 25 * time.Millisecond, 3
	// A rest ends when they are no longer crowded, or else after longestRest.
	longestRest, lookEvery = 2 * time.Second, 10 * time.Millisecond
	// The archive stops yielding once it lags by one part in yieldsWithin of the retention, since what the ledgers then drop would be a gap.
	yieldsWithin = 4
)

// A yielder paces the writing of files. It is the writer's, but for its atomic fields.
type yielder struct {
	serverSync atomic.Int64  // how long the server's last sync took, or 0 if it has had none of late
	pieces     atomic.Uint64 // that have been synced
	mayRest    func() bool

	quietSync time.Duration // how long those take with the archive at rest, or 0
	piece     int           // the size of the next, or 0 for the smallest
	sizedAt   time.Time
	wroteAt   time.Time // when the device last had work from the archive
}

func (y *yielder) isServerCrowded() bool {
	return time.Duration(y.serverSync.Load()) >= max(slowSync, crowding*y.quietSync)
}

// noteQuiet is called when the archive has left the device alone. A server may still be working off a backlog then,
// so a slow sync is believed only by degrees.
func (y *yielder) noteQuiet() {
	if now := time.Duration(y.serverSync.Load()); now > 0 {
		y.quietSync = min(now, 2*cmp.Or(y.quietSync, now))
	}
}

func (y *yielder) beginFile() {
	if y.sizedAt = time.Now(); y.sizedAt.Sub(y.wroteAt) >= growAfter {
		y.noteQuiet()
	}
}

func (y *yielder) endFile() { y.wroteAt = time.Now() }

func (y *yielder) pieceBytes() int { return cmp.Or(y.piece, smallestPiece) }

// afterPiece sizes the next piece, and rests first if one that took so long has been in the server's way.
func (y *yielder) afterPiece(took time.Duration) {
	y.pieces.Add(1)
	if now := time.Duration(y.serverSync.Load()); now > 0 {
		y.quietSync = min(y.quietSync, now)
	}
	if took >= slowSync && y.isServerCrowded() {
		y.rest()
		y.piece, y.sizedAt = smallestPiece, time.Now()
	} else if time.Since(y.sizedAt) >= growAfter {
		y.piece, y.sizedAt = min(2*y.pieceBytes(), largestPiece), time.Now()
	}
}

func (y *yielder) rest() {
	for began := time.Now(); y.mayRest() && y.isServerCrowded(); time.Sleep(lookEvery) {
		if time.Since(began) >= longestRest { // which has not helped
			y.noteQuiet()
			return
		}
	}
}

// A piecewise file is synced piece by piece.
type piecewise struct {
	file interface {
		io.Writer
		Sync() error
	}
	yielder  *yielder
	unsynced int
}

func (p *piecewise) Write(b []byte) (written int, err error) {
	for len(b) > 0 {
		if p.unsynced >= p.yielder.pieceBytes() {
			began := time.Now()
			if err := p.file.Sync(); err != nil {
				return written, err
			}
			p.yielder.afterPiece(time.Since(began))
			p.unsynced = 0
		}
		n, err := p.file.Write(b[:min(len(b), p.yielder.pieceBytes()-p.unsynced)])
		if written += n; err != nil {
			return written, err
		}
		b, p.unsynced = b[n:], p.unsynced+n
	}
	return written, nil
}
