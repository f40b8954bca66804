package front

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// writeTimeout is for a reply in the lane to go out. The deadline is moved only when a second of it has passed.
const writeTimeout, moveDeadlineEvery = TransferTimeout, time.Second

var replyBuffers = sync.Pool{New: func() any { return new([2 * smallReply]byte) }}

// A laneReply is the [http.ResponseWriter] of a lane. Its handler writes a body at most once, and has then set Content-Length.
type laneReply struct {
	header   http.Header
	conn     net.Conn
	stopping context.Context
	code     int
	isSent   bool
	isLast   bool // the connection is to be closed

	movedAt time.Time // the write deadline, and the date
	date    []byte
}

func (r *laneReply) begin(isLast bool) {
	clear(r.header)
	r.code, r.isSent, r.isLast = http.StatusOK, false, isLast
}

// end sends the reply if it has had no body, and reports whether the connection may have another.
func (r *laneReply) end() (goesOn bool) {
	if !r.isSent {
		r.header.Set("Content-Length", "0")
		_, _ = r.Write(nil) // isLast tells
	}
	return !r.isLast
}

func (r *laneReply) Header() http.Header { return r.header }

func (r *laneReply) WriteHeader(code int) { r.code = code }

// Write sends the head and the body, with one system call unless that is large.
func (r *laneReply) Write(body []byte) (int, error) {
	if r.isSent || r.header["Content-Length"] == nil {
		panic("a reply in the lane must be written at once, with its length")
	}
	if r.isLast || r.stopping.Err() != nil {
		r.header.Set("Connection", "close")
	}
	if now := time.Now(); now.Sub(r.movedAt) >= moveDeadlineEvery {
		r.movedAt, r.date = now, now.UTC().AppendFormat(r.date[:0], http.TimeFormat)
		_ = r.conn.SetWriteDeadline(now.Add(writeTimeout)) // it fails only if writing will
	}
	buffer := replyBuffers.Get().(*[2 * smallReply]byte)
	first := r.appendHead(buffer[:0])
	fits := min(len(body), cap(first)-len(first))
	_, err := r.conn.Write(append(first, body[:fits]...))
	replyBuffers.Put(buffer)
	if err == nil && fits < len(body) {
		_, err = r.conn.Write(body[fits:])
	}
	if r.isSent, r.isLast = true, err != nil || r.header["Connection"] != nil; err != nil {
		return 0, err
	}
	return len(body), nil
}

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func (r *laneReply) appendHead(b []byte) []byte {
	b = append(strconv.AppendInt(append(b, "HTTP/1.1 "...), int64(r.code), 10), ' ')
	b = append(append(append(b, http.StatusText(r.code)...), "\r\nDate: "...), r.date...)
	for name, values := range r.header {
		for _, value := range values {
			if strings.Contains(value, "\r") || strings.Contains(value, "\n") {
				value = oneLine.Replace(value)
			}
			b = append(append(append(append(b, "\r\n"...), name...), ": "...), value...)
		}
	}
	return append(b, endOfHead...)
}
