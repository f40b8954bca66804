package front

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"

	"quayside.example/ledgerwatch/internal/gateway/rescue"
)

// For each request net/http's server starts a second goroutine, makes a context, sets four deadlines and copies the headers.
// That costs as much as the call itself (journal/cheaper-doors.md). So a connection of HTTP/1.1 begins in a fast lane, which
// serves small, plain requests with net/http's parser and the same handler. At the first request of any other kind, or one
// that is malformed, the connection passes to the server for good, with that request unread.

const (
	// laneBytes bounds a request in the lane, with its body.
	laneBytes = 8 << 10
	// restTimeout is how long the lane waits for the rest of a request that has begun.
	restTimeout = 200 * time.Millisecond
	// watchAfter is how long a call may take before the lane watches for its caller to hang up.
	watchAfter = 100 * time.Millisecond
)

// A lane serves one connection, a request at a time.
type lane struct {
	conn     net.Conn
	handler  http.Handler
	prefix   string // of the paths that it serves
	logger   *slog.Logger
	stopping context.Context

	unread []byte // from the start of the next request, in a buffer of laneBytes
	reply  laneReply

	// The requests' context ends when the caller has hung up. While a call is under way only watch reads from the connection.
	calling context.Context
	hangUp  context.CancelFunc
	watcher *time.Timer
	watched chan struct{}
}

// serveInLane serves requests for as long as they are plain. It returns the connection for the server, or nil if it has closed it.
func (d *Doors) serveInLane(ctx context.Context, conn net.Conn, web Web, patience time.Duration) net.Conn {
	l := &lane{
		conn: conn, handler: web.Handler, prefix: web.Quick, logger: d.cfg.Logger, stopping: ctx,
		unread: make([]byte, 0, laneBytes), reply: laneReply{header: http.Header{}, conn: conn, stopping: ctx}, watched: make(chan struct{}, 1),
	}
	l.calling, l.hangUp = context.WithCancel(withConn(context.Background(), conn))
	defer l.hangUp()
	defer context.AfterFunc(ctx, func() { // errors mean that the connection is closed already
		_ = conn.SetReadDeadline(time.Now())
		time.AfterFunc(patience, func() { _ = conn.Close() })
	})()
	for len(l.unread) > 0 || l.fill() == nil {
		r := l.next()
		if r == nil {
			_ = conn.SetWriteDeadline(time.Time{})
			return &gathering{Conn: &peeked{conn, l.unread}}
		}
		if !l.serve(r) {
			break
		}
	}
	_ = conn.Close()
	return nil
}

// fill waits for more bytes.
func (l *lane) fill() error {
	if err := l.stopping.Err(); err != nil {
		return err
	}
	n, err := l.conn.Read(l.unread[len(l.unread):cap(l.unread)])
	if l.unread = l.unread[:len(l.unread)+n]; n > 0 {
		return nil
	}
	return err
}

// fillTo reports whether so many bytes fit, and have come within restTimeout.
func (l *lane) fillTo(size int) bool {
	if size > len(l.unread) && size <= laneBytes {
		_ = l.conn.SetReadDeadline(time.Now().Add(restTimeout)) // it fails only if reading will
		for len(l.unread) < size && l.fill() == nil {
		}
		_ = l.conn.SetReadDeadline(time.Time{})
	}
	return size <= len(l.unread)
}

// A parser reads the head of one request.
type parser struct {
	head     bytes.Reader
	buffered *bufio.Reader
}

var parsers = sync.Pool{New: func() any { return &parser{buffered: bufio.NewReaderSize(nil, laneBytes)} }}

// parseHead returns nil unless the bytes are exactly the head of a request.
func parseHead(head []byte) *http.Request {
	p := parsers.Get().(*parser)
	defer parsers.Put(p)
	p.head.Reset(head)
	p.buffered.Reset(&p.head)
	r, err := http.ReadRequest(p.buffered)
	if err != nil || p.buffered.Buffered()+p.head.Len() > 0 {
		return nil
	}
	return r
}

var endOfHead = []byte("\r\n\r\n")

// next takes a whole, plain request from the connection. Otherwise it returns nil, and leaves all that it has read in unread.
func (l *lane) next() *http.Request {
	head, _, isWhole := bytes.Cut(l.unread, endOfHead)
	if !isWhole {
		return nil
	}
	size := len(head) + len(endOfHead)
	r := parseHead(l.unread[:size])
	if r == nil || !l.isPlain(r) || !l.fillTo(size+int(r.ContentLength)) {
		return nil
	}
	if r.Body = http.NoBody; r.ContentLength > 0 {
		r.Body = io.NopCloser(bytes.NewReader(bytes.Clone(l.unread[size:][:r.ContentLength])))
	}
	l.unread = append(l.unread[:0], l.unread[size+int(r.ContentLength):]...)
	return r.WithContext(l.calling)
}

// isPlain reports whether the server would pass a request to its handler as it is.
func (l *lane) isPlain(r *http.Request) bool {
	for name := range r.Header {
		if !httpguts.ValidHeaderFieldName(name) { // the parser has checked the values
			return false
		}
	}
	isUsualMethod := r.Method == http.MethodGet || r.Method == http.MethodPut || r.Method == http.MethodDelete
	isForLane := strings.HasPrefix(r.RequestURI, l.prefix)
	hasSmallBody := 0 <= r.ContentLength && r.ContentLength <= laneBytes && r.Header["Expect"] == nil
	return isUsualMethod && isForLane && hasSmallBody && r.Proto == "HTTP/1.1" && r.Host != "" && httpguts.ValidHostHeader(r.Host)
}

// serve answers a request, and reports whether the connection may have another.
func (l *lane) serve(r *http.Request) (goesOn bool) {
	defer rescue.By(l.logger, func() { goesOn = false })
	if l.watcher == nil {
		l.watcher = time.AfterFunc(watchAfter, l.watch)
	} else {
		l.watcher.Reset(watchAfter)
	}
	l.reply.begin(r.Close)
	l.handler.ServeHTTP(&l.reply, r)
	isWatched := !l.watcher.Stop()
	if goesOn = l.reply.end(); goesOn && isWatched {
		<-l.watched // it waits for the next request, as the lane would
	}
	return goesOn
}

// watch waits for the caller to hang up, or to send more. One that has sent more already may now only be waiting for its answers.
func (l *lane) watch() {
	defer func() { l.watched <- struct{}{} }()
	if len(l.unread) > 0 {
		return
	}
	if err := l.fill(); err != nil && l.stopping.Err() == nil && !errors.Is(err, os.ErrDeadlineExceeded) {
		l.hangUp()
	}
}
