package hostiletest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/internal/transport"
)

func (s *siege) dial() net.Conn {
	c, err := net.DialTimeout("tcp", s.victim.Address, labtest.Patience)
	s.Must(err)
	s.Cleanup(func() { _ = c.Close() })
	s.Must(c.SetDeadline(time.Now().Add(labtest.Patience)))
	return c
}

// dialWith is a member's handshake, done by hand so that anything can follow it.
func (s *siege) dialWith(key ed25519.PrivateKey) *tls.Conn {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: program.This().Encode()}}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	s.Must(err)
	c := tls.Client(s.dial(), &tls.Config{
		InsecureSkipVerify: true, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}},
		NextProtos: []string{"ledgerwatch/1 " + s.Charter.Union().String() + " fast"},
	})
	s.Must(c.Handshake())
	return c
}

func (s *siege) dialAs(name string) *tls.Conn {
	key, err := keyfile.Read(s.KeyFile(name))
	s.Must(err)
	return s.dialWith(key.Standard())
}

// hangsUp fails the test unless the victim ends a connection without a word.
func (s *siege) hangsUp(c net.Conn, on string) {
	if n, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) || n > 16 { // an alert is no word
		s.Fatalf("the victim did not hang up on %s: it sent %d bytes, and then %v", on, n, err)
	}
	_ = c.Close()
}

func TestLongConnections(t *testing.T) {
	labtest.Long(t)
	s := newSiege(t)
	var silent []net.Conn
	for i := range 200 {
		c := s.dial()
		_, _ = c.Write([]byte{22, 3, 1, 0x40, 0}[:i%6]) // the start of a handshake, at most
		silent = append(silent, c)
	}
	for range 200 {
		c := s.dial()
		_, _ = c.Write(s.noise(1 + s.IntN(64<<10))) // it may have hung up already
		silent = append(silent, c)
	}
	for range 50 {
		c := s.dialWith(keyfile.Generate().Standard())
		_, _ = c.Write([]byte{2, 3, 1})
		s.hangsUp(c, "an unknown key")
	}
	for _, size := range []uint64{transport.MaxFrame + 1, 1 << 32, 1<<64 - 1} {
		for _, name := range []string{"c1", "s1"} {
			c := s.dialAs(name)
			_, _ = c.Write(binary.AppendUvarint(nil, size))
			s.hangsUp(c, "an oversized frame")
		}
	}
	s.withstood("garbage, unknown keys and oversized frames")

	// Each announces the largest frame, and stalls a little way into it.
	start := append(binary.AppendUvarint(nil, transport.MaxFrame), s.noise(300<<10)...)
	for range 300 {
		_, _ = s.dialAs("c1").Write(start)
	}
	s.withstood("stalled frames")
	for _, c := range silent {
		s.hangsUp(c, "garbage or a stalled handshake")
	}
}
