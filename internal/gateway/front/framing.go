package front

import (
	"bytes"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
)

// RFC 9112 calls a request faulty that has Transfer-Encoding beside Content-Length, or in HTTP/1.0. A proxy may take its body to end elsewhere.
// net/http deletes one of the headers and carries on, so no handler can tell. The connection therefore looks for such a head in all that it reads.

var errFraming = Invalid.Because("the request has Transfer-Encoding beside Content-Length, or in HTTP/1.0: send one of them, in HTTP/1.1")

// framing looks at a connection's heads, and passes over its bodies. Once it has failed to read a length, it cannot tell them apart, and looks at all.
type framing struct {
	hasSeenFault atomic.Bool

	start, end []byte // of the line so far
	head       head
	body       uint64 // the bytes that are left of a body or a chunk
	isChunked  bool   // the next line has a chunk's size
	isTrailer  bool   // the next line is the first after the last chunk
	isLost     bool
}

type head struct {
	isOpen, isOld, hasCoding, hasLength bool
	length                              uint64
}

// keptBytes is enough of each end of a line.
const keptBytes = 64

// hasTwoFramings reports whether a request may be the faulty one that its connection has seen.
func hasTwoFramings(conn net.Conn, r *http.Request) bool {
	g, isHTTP1 := conn.(*gathering)
	return isHTTP1 && (!r.ProtoAtLeast(1, 1) || len(r.TransferEncoding) > 0) && g.framing.hasSeenFault.Load()
}

func (f *framing) scan(read []byte) {
	for len(read) > 0 {
		if passed := min(f.body, uint64(len(read))); passed > 0 && !f.isLost {
			f.body, read = f.body-passed, read[passed:]
			continue
		}
		part := read
		if i := bytes.IndexByte(read, '\n'); i >= 0 {
			part = read[:i+1]
		}
		read = read[len(part):]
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
	isEmpty := len(end) == 0 && len(f.start) <= len("\r\n")
	f.isLost, f.isTrailer = f.isLost || f.isTrailer && !isEmpty, false
	switch {
	case f.isChunked && !f.isLost:
		size, _, _ := bytes.Cut(f.start, []byte(";"))
		if f.body = f.number(size, 16); f.body > 0 {
			f.body += uint64(len("\r\n"))
		}
		f.isChunked, f.isTrailer = f.body > 0, f.body == 0
		return
	case isEmpty:
		f.body, f.isChunked, *h = h.length, h.hasCoding, head{}
	case h.isOpen && isField("transfer-encoding:"):
		h.hasCoding = true
	case h.isOpen && isField("content-length:"):
		h.hasLength, h.length = true, f.number(f.start[len("content-length:"):], 10)
	}
	if len(end) > 0 && bytes.HasSuffix(end[:len(end)-1], []byte(" HTTP/1.")) {
		h.isOpen, h.isOld = true, h.isOld || end[len(end)-1] == '0'
	}
	if h.hasCoding && (h.isOld || h.hasLength) {
		f.hasSeenFault.Store(true)
	}
}

// number reads one from the start of the line. If there is none, or the line is too long to tell, the framing is lost.
func (f *framing) number(text []byte, base int) uint64 {
	n, err := strconv.ParseUint(string(bytes.TrimSpace(text)), base, 62)
	if err != nil || len(f.start) == keptBytes {
		f.isLost = true
	}
	return n
}
