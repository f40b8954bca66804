package stall_test

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"quayside.example/ledgerwatch/internal/stall"
)

func TestAJobThatHangsCostsOneWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var job stall.Job
		var runs atomic.Int32
		began, release := time.Now(), make(chan struct{})
		var ended <-chan struct{}
		for range 5 {
			ended = job.Do(time.Second, func() { runs.Add(1); <-release })
		}
		if took := time.Since(began); took != time.Second || runs.Load() != 1 {
			t.Errorf("%d runs held their callers for %v", runs.Load(), took)
		}
		time.Sleep(time.Second)
		close(release)
		<-ended
		for _, want := range []time.Duration{0, time.Millisecond} { // it is waited for again once it has been prompt
			began = time.Now()
			ended = job.Do(time.Second, func() { time.Sleep(time.Millisecond) })
			if took := time.Since(began); took != want {
				t.Errorf("it waited %v, not %v", took, want)
			}
			<-ended
		}
	})
}

func TestAWriterThatIsNotReadDropsWholeLinesAndCountsThem(t *testing.T) {
	const lines = 5000
	pipe, to := io.Pipe()
	var w *stall.Writer
	w = stall.NewWriter(to, func(dropped int) { fmt.Fprintln(w, "dropped", dropped) })
	line := func(i int) string { return fmt.Sprint(i, strings.Repeat(".", 1000)) }
	for i := range lines {
		fmt.Fprintln(w, line(i))
	}
	w.Flush(time.Millisecond)
	read, kept := bufio.NewScanner(pipe), 0
	for read.Scan() && read.Text() == line(kept) {
		kept++
	}
	if want := fmt.Sprint("dropped ", lines-kept); kept == 0 || read.Text() != want {
		t.Errorf("after %d lines came %.40q, not %q", kept, read.Text(), want)
	}
}
