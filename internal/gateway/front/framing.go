package front

import (
	"bytes"
	"net"
	"net/http"
	"sync/atomic"
)

// RFC 9112 calls a request faulty that has Transfer-Encoding beside Content-Length, or in HTTP/1.0. A proxy may take its body to end elsewhere.
// net/http deletes one of the headers and carries on, so no handler can tell. The connection therefore looks for such a head in all that it reads.

var errFraming = Invalid.Because("the request has Transfer-Encoding beside Content-Length, or in HTTP/1.0: send one of them, in HTTP/1.1")

// framing looks at a connection's lines. It does not know where bodies end, so a value that holds a faulty head counts too.
type framing struct {
	hasSeenFault atomic.Bool

	start, end []byte // of the line so far
	head       struct{ isOpen, isOld, hasCoding, hasLength bool }
}

// keptBytes is enough of each end of a line.
const keptBytes = len("transfer-encoding:")

// hasTwoFramings reports whether a request may be the faulty one that its connection has seen.
func hasTwoFramings(conn net.Conn, r *http.Request) bool {
	g, isHTTP1 := conn.(*gathering)
	return isHTTP1 && (!r.ProtoAtLeast(1, 1) || len(r.TransferEncoding) > 0) && g.framing.hasSeenFault.Load()
}

func (f *framing) scan(read []byte) {
	for part := range bytes.Lines(read) {
		f.start = append(f.start, part[:min(len(part), keptBytes-len(f.start))]...)
		f.end = append(f.end, part[max(len(part)-keptBytes, 0):]...)
		f.end = append(f.end[:0], f.end[max(len(f.end)-keptBytes, 0):]...)
		if part[len(part)-1] == '\n' {
			f.takeLine()
			f.start, f.end = f.start[:0], f.end[:0]
		}
	}
}

// takeLine forgets nothing before an empty line, since a header's value can end as a request's first line does.
func (f *framing) takeLine() {
	h, end := &f.head, bytes.TrimRight(f.end, "\r\n")
	isField := func(name string) bool {
		return len(f.start) >= len(name) && bytes.EqualFold(f.start[:len(name)], []byte(name))
	}
	switch {
	case len(end) == 0 && len(f.start) <= len("\r\n"):
		h.isOpen, h.isOld, h.hasCoding, h.hasLength = false, false, false, false
	case h.isOpen && isField("transfer-encoding:"):
		h.hasCoding = true
	case h.isOpen && isField("content-length:"):
		h.hasLength = true
	}
	if len(end) > 0 && bytes.HasSuffix(end[:len(end)-1], []byte(" HTTP/1.")) {
		h.isOpen, h.isOld = true, h.isOld || end[len(end)-1] == '0'
	}
	if h.hasCoding && (h.isOld || h.hasLength) {
		f.hasSeenFault.Store(true)
	}
}
