package tuning

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

func connected(t *testing.T) (near, far net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err == nil {
		defer l.Close()
		near, err = net.Dial("tcp", l.Addr().String())
	}
	if err == nil {
		far, err = l.Accept()
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestAConnCarriesMoreThanItsBuffersHold(t *testing.T) {
	near, far := connected(t)
	near, far = Conn(near), Conn(far)
	sent := make([]byte, 24<<20)
	rand.Read(sent)
	go func() { near.Write(sent); near.Close() }()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("%d of %d bytes, or other ones: %v", len(got), len(sent), err)
	}
}

func TestAConnReportsDeadlinesAndEnds(t *testing.T) {
	near, far := connected(t)
	near, far = Conn(near), Conn(far)
	b := make([]byte, 64<<20)
	near.SetDeadline(time.Now().Add(20 * time.Millisecond))
	if n, err := near.Write(b); n == len(b) || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("writing to one that does not read: %d, %v", n, err)
	}
	if _, err := near.Read(b); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("reading from one that does not write: %v", err)
	}
	near.SetDeadline(time.Time{})
	far.Close()
	if _, err := near.Write(b); err == nil {
		t.Error("wrote to one that had hung up")
	}
	if _, err := far.Read(b); !errors.Is(err, net.ErrClosed) {
		t.Errorf("reading after Close: %v", err)
	}
}
