package archive

import (
	"io"
	"sync/atomic"
	"time"
)

// An archive writes two thirds as much again as its server. If the two share a device, or a machine's allowance of throughput,
// that may have no room for both. Calls wait for the server's syncs, while the archive can catch up later, so the archive yields.
const (
	// pieceBytes is how much of a file is put before the device at a time. A smaller file never waits.
	pieceBytes = 512 << 10
	// The device counts as shared and full if a piece and the server's own sync both take slowSync.
	slowSync = 10 * time.Millisecond
	// The writer then rests restsPerPiece times as long as the piece took, up to longestYield.
	restsPerPiece, longestYield = 64, 2 * time.Second
	// mendAfter is how long the writer must have gone without a rest before the mender adds to its work.
	mendAfter = 5 * time.Second
	// It stops yielding once it lags by one part in yieldsWithin of the retention, since what the ledgers then drop would be a gap.
	yieldsWithin = 4
)

// A yielder paces the writing of files.
type yielder struct {
	serverSync atomic.Int64 // how long the server's own syncs take
	mayRest    func() bool
	closing    <-chan struct{}
	restedAt   time.Time
}

// afterPiece rests, if a piece that took so long has been in the server's way.
func (y *yielder) afterPiece(took time.Duration) {
	if took < slowSync || time.Duration(y.serverSync.Load()) < slowSync || !y.mayRest() {
		return
	}
	select {
	case <-time.After(min(restsPerPiece*took, longestYield)):
	case <-y.closing:
	}
	y.restedAt = time.Now()
}

func (y *yielder) hasRestedLately() bool { return time.Since(y.restedAt) < mendAfter }

// A piecewise file is synced piece by piece.
type piecewise struct {
	file interface {
		io.Writer
		Sync() error
	}
	afterPiece func(took time.Duration)
	unsynced   int
}

func (p *piecewise) Write(b []byte) (written int, err error) {
	for len(b) > 0 {
		if p.unsynced == pieceBytes {
			began := time.Now()
			if err := p.file.Sync(); err != nil {
				return written, err
			}
			p.afterPiece(time.Since(began))
			p.unsynced = 0
		}
		n, err := p.file.Write(b[:min(len(b), pieceBytes-p.unsynced)])
		if written += n; err != nil {
			return written, err
		}
		b, p.unsynced = b[n:], p.unsynced+n
	}
	return written, nil
}
