package tuning

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"
)

func joined(t *testing.T, set *SocketSet, key int32) (near *Socket, far net.Conn) {
	c, far := connected(t)
	near = NewSocket(c.(*net.TCPConn))
	t.Cleanup(func() { near.Close() })
	if !near.Join(set, key) {
		t.Fatal("the socket could not join the set")
	}
	return near, far
}

func newSet(t *testing.T) *SocketSet {
	set := NewSocketSet()
	t.Cleanup(set.Close)
	return set
}

func awaitReady(t *testing.T, set *SocketSet, want ...int32) {
	t.Helper()
	for end := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		got := slices.Sorted(slices.Values(set.AppendReady(nil, 100)))
		if slices.Equal(got, want) {
			return
		} else if time.Now().After(end) {
			t.Fatalf("%v are ready, want %v", got, want)
		}
	}
}

func TestASetNamesOnlySocketsWithSomethingToRead(t *testing.T) {
	set := newSet(t)
	var near [20]*Socket
	var far [20]net.Conn
	for i := range near {
		near[i], far[i] = joined(t, set, int32(i))
	}
	far[3].Write([]byte("ab"))
	far[5].Write([]byte("c"))
	far[7].Close()
	awaitReady(t, set, 3, 5, 7)

	b := make([]byte, 1)
	if _, err := near[0].ReadNow(b); !errors.Is(err, syscall.EAGAIN) {
		t.Errorf("reading where nothing has come: %v", err)
	}
	if _, err := near[7].ReadNow(b); !errors.Is(err, io.EOF) {
		t.Errorf("reading at the end: %v", err)
	}
	near[3].ReadNow(b)
	near[5].Leave()
	near[7].Close()
	awaitReady(t, set, 3)
	if _, err := near[5].Read(b); err != nil || b[0] != 'c' {
		t.Errorf("reading after leaving: %q, %v", b, err)
	}
}

// A write that waits takes the socket to the poller, and the next ReadNow takes it away again.
func TestASocketStaysInItsSetThroughWritesThatWait(t *testing.T) {
	set := newSet(t)
	near, far := joined(t, set, 1)
	sent, done := make([]byte, 24<<20), make(chan error, 1)
	rand.Read(sent)
	go func() {
		var err error
		for part := range slices.Chunk(sent, 6<<20) {
			_, failed := near.Write(part)
			err = errors.Join(err, failed)
		}
		done <- err
	}()
	got, b := make([]byte, len(sent)), make([]byte, 1)
	for part := range slices.Chunk(got, 64<<10) {
		io.ReadFull(far, part)
		near.ReadNow(b)
	}
	if err := <-done; err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("other bytes came: %v", err)
	}
	near.ReadNow(b)
	far.Write(b)
	awaitReady(t, set, 1)
	if near.polled != nil {
		t.Error("the poller still watches the socket")
	}
}

func TestASocketReportsDeadlinesAndEnds(t *testing.T) {
	near, _ := joined(t, newSet(t), 1)
	b := make([]byte, 64<<20)
	near.SetWriteDeadline(time.Now().Add(20 * time.Millisecond))
	if n, err := near.Write(b); n == len(b) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("writing to one that does not read: %d, %v", n, err)
	}
	time.AfterFunc(20*time.Millisecond, func() { near.Close() })
	if _, err := near.Read(b); err == nil {
		t.Error("a read outlasted Close")
	}
	if _, err := near.ReadNow(b); !errors.Is(err, net.ErrClosed) || near.WriteNow(b) != 0 {
		t.Errorf("reading after Close: %v", err)
	}
}
