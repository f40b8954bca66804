package archive

import (
	"fmt"
	"time"
)

const (
	// A server that stops gives its archive up to finishWithin to catch up. Its unit file allows a minute for all.
	finishWithin = 30 * time.Second
	// It gives up sooner if the writer has got nothing done for stalledAfter. It waits as long for its last file.
	stalledAfter = 10 * time.Second
)

// StopsWithin bounds what an archive adds to a planned stop.
const StopsWithin = finishWithin + stalledAfter

// A stop is a planned one. It belongs to the feed's goroutine.
type stop struct {
	beganAt, advancedAt time.Time
	advances            uint64 // the parcels mended and pieces synced, at advancedAt
}

// Finish begins or goes on with a planned stop, and reports whether nothing is to be gained by waiting any longer. The writer
// yields no more, and is to archive all that has a receipt at the first call. It is for the feed's goroutine, which must go on ticking.
func (w *Writer) Finish() bool {
	s, now := &w.stop, time.Now()
	if !w.isStopping.Swap(true) {
		s.beganAt, s.advancedAt, w.feed.dueAt = now, now, 0
	}
	if advances := w.brought.Load() + w.yielder.pieces.Load(); advances != s.advances {
		s.advances, s.advancedAt = advances, now
	}
	isStalled := w.Status().Failure != "" || now.Sub(s.advancedAt) >= stalledAfter
	return w.hasAllFrom(w.stop.beganAt) || isStalled || now.Sub(s.beganAt) >= finishWithin
}

// End writes all that has a receipt, as the last file before a planned stop. Its error says what the archive lacks.
// It is for the feed's goroutine.
func (w *Writer) End(now time.Duration) error {
	last, isWritten := w.feed.collect(now, true), false
	last.written = make(chan struct{})
	w.offer(last)
	select {
	case <-last.written:
		isWritten = true
	case <-time.After(stalledAfter):
	}
	var why string
	switch s := w.Status(); {
	case s.Failure != "":
		why = s.Failure
	case !isWritten:
		why = "its storage is too slow, or does not answer"
	case !w.hasAllFrom(w.stop.beganAt):
		why = fmt.Sprintf("it is still catching up on %d shards", s.Behind)
	default:
		return nil
	}
	return fmt.Errorf("the server has stopped, but its archive %s lacks up to the last %v: %s. Run the server again within the charter's retention, and let the archive catch up before you retire it",
		w.cfg.Dir, w.Status().Lag.Round(time.Second), why)
}
