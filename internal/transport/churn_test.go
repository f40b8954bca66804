//go:build linux

package transport

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"testing"
)

// A churner writes TLS records by hand, so that it can change its key between them.
type churner struct {
	secret   []byte
	sequence uint64
	records  []byte
}

func (c *churner) derive(label string, size int) []byte {
	info := append([]byte{0, byte(size), byte(6 + len(label))}, "tls13 "+label+"\x00"...)
	return must(hkdf.Expand(sha256.New, c.secret, string(info), size))
}

func (c *churner) record(contentAndType ...byte) {
	aead, nonce := must(cipher.NewGCM(must(aes.NewCipher(c.derive("key", 16))))), c.derive("iv", 12)
	binary.BigEndian.PutUint64(nonce[4:], binary.BigEndian.Uint64(nonce[4:])^c.sequence)
	header := []byte{23, 3, 3, 0, byte(len(contentAndType) + aead.Overhead())}
	c.records, c.sequence = aead.Seal(append(c.records, header...), nonce, contentAndType, header), c.sequence+1
}

// write sends each byte after as many changes of key as TLS lets pass.
func (c *churner) write(b []byte) {
	for _, each := range b {
		for range 15 {
			c.record(24, 0, 0, 1, 0, 22)
			c.secret, c.sequence = c.derive("traffic upd", sha256.Size), 0
		}
		c.record(each, 23)
	}
}

// No batch is sealed while a sweep lasts, and a small frame can keep TLS busy for seconds.
func TestASweepLeavesCostlyRecordsToTheirConnection(t *testing.T) {
	u := newUnion(t)
	server := u.start(s1)
	defer server.sweeper.End()
	var secrets strings.Builder
	conn := u.start(c1).dial(t, server, func(c *tls.Config) { c.KeyLogWriter = &secrets })
	if must(0, conn.Handshake()); conn.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("this processor prefers another cipher")
	}
	_, line, _ := strings.Cut(secrets.String(), "CLIENT_TRAFFIC_SECRET_0")
	c := churner{secret: must(hex.DecodeString(strings.Fields(line)[1]))}

	sweep := func() {
		server.sweeper.Sweep(everyPeer, func(Peer, []byte) bool {
			t.Error("a sweep read the whole frame")
			return false
		}, func() {})
	}
	sweep()
	c.record(0, 23) // an empty frame, after which the connection is lent
	must(conn.NetConn().Write(c.records))
	next(t, server.got)
	eventually(t, "the connection to be lent", func() bool {
		server.sweeper.mu.Lock()
		defer server.sweeper.mu.Unlock()
		return len(server.sweeper.lent) == 1
	})

	frame := bytes.Repeat([]byte{7}, 2000)
	c.records = nil
	c.write(append(binary.AppendUvarint(nil, uint64(len(frame))), frame...))
	go func() { _, _ = conn.NetConn().Write(c.records) }()
	eventually(t, "the frame", func() bool { sweep(); return len(server.got) > 0 })
	if !bytes.Equal(next(t, server.got).frame, frame) {
		t.Error("the frame is not as it was sent")
	}
}
