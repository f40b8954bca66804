package front

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strconv"

	"quayside.example/ledgerwatch/internal/gateway/share"
)

const (
	// smallReply is covered by what every call counts for. So no answer to a write is ever refused for want of room.
	smallReply = share.CallBytes / 2
	// maxUnread bytes of a body are read and dropped before an answer. A caller that is cut off while
	// still sending sees a reset, and not the reason.
	maxUnread = 8 << 20
)

// ErrCrowded refuses a call whose caller has used up its share of the gateway.
var ErrCrowded = Refused.Because("refused, with no effect (the calls that wait hold too many values, or are too many); make fewer calls at once")

// An exchange is a request and its answer. It holds bytes of its caller's share until the handler returns.
type exchange struct {
	http.ResponseWriter
	body    io.Reader
	conn    net.Conn
	account *share.Conn
	held    share.Claim
	crowded *Problem // is sent in place of an answer for which there is no room

	length, read, readRoom int // of the body: as it is announced or -1, what has come, and what is held for it
}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, connKey{}, conn)
}

// metered holds requests to their callers' shares, and keeps answers from caches and other sites.
func metered(next http.Handler) http.Handler {
	noStore, noSniff, sameOrigin := []string{"no-store"}, []string{"nosniff"}, []string{"same-origin"}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A stored copy would be a stale read; and values are written by other
		// firms, so no browser may run one or hand it to another site.
		h := w.Header()
		h["Cache-Control"], h["X-Content-Type-Options"], h["Cross-Origin-Resource-Policy"] = noStore, noSniff, sameOrigin

		conn := r.Context().Value(connKey{}).(net.Conn)
		e := &exchange{ResponseWriter: w, body: r.Body, conn: conn, account: accountOf(conn), crowded: ErrCrowded, length: int(r.ContentLength)}
		e.held = e.account.Claim()
		e.account.Begin()
		defer e.end()
		switch {
		case hasTwoFramings(conn, r):
			h.Set("Connection", "close")
			e.body = http.NoBody // nobody knows where it ends
			SendProblem(e, errFraming)
		case e.hold(share.CallBytes):
			next.ServeHTTP(e, r)
		default:
			SendProblem(e, ErrCrowded)
		}
	})
}

// Hold claims bytes of the caller's share until a request's handler returns, and reports whether there was room.
func Hold(w http.ResponseWriter, bytes int) bool { return w.(*exchange).hold(bytes) }

// IfCrowded sets what a caller is told who has no room for the answer. A request that has had its effect must not be called refused.
func IfCrowded(w http.ResponseWriter, p *Problem) { w.(*exchange).crowded = p }

func (e *exchange) hold(bytes int) bool { return e.held.GrowInTurn(bytes) }

func (e *exchange) end() {
	e.held.Release()
	e.account.End()
}

// Read holds the body's bytes as they come, and as many again. So a large body waits its turn only a few times.
func (e *exchange) Read(b []byte) (int, error) {
	n, err := e.body.Read(b)
	if e.read += n; e.read > e.readRoom {
		more := e.read - e.readRoom + min(e.read, max(e.length-e.read, 0))
		if !e.hold(more) {
			return 0, ErrCrowded
		}
		e.readRoom += more
	}
	return n, err
}

// awaitCaller runs a transfer whose pace is up to the caller.
func (e *exchange) awaitCaller(transfer func()) {
	e.account.End()
	defer e.account.Resume()
	transfer()
}

// Send answers a request with a body, if the caller has room for it.
func Send(w http.ResponseWriter, contentType string, body []byte) {
	send(w, http.StatusOK, contentType, body)
}

// SendJSON answers a request with a value in JSON, if the caller has room for it.
func SendJSON(w http.ResponseWriter, code int, value any) {
	body, err := json.Marshal(value)
	if err != nil {
		SendProblem(w, Invalid.Because("the answer cannot be encoded: %v", err).WithCode(http.StatusInternalServerError))
		return
	}
	send(w, code, "application/json", append(body, '\n'))
}

// send drops errors, which mean that the caller has gone.
func send(w http.ResponseWriter, code int, contentType string, body []byte) {
	write := func() {
		w.Header().Set("Content-Type", contentType)
		w.Header().Set("Content-Length", strconv.Itoa(len(body)))
		w.WriteHeader(code)
		_, _ = w.Write(body)
	}
	switch e, isMetered := w.(*exchange); {
	case !isMetered:
		write()
	case len(body) > smallReply && !e.hold(len(body)-e.held.Bytes()): // the body takes the place of what it was made from
		SendProblem(e, e.crowded)
	default:
		e.awaitCaller(func() {
			if e.body != http.NoBody {
				_, _ = io.CopyN(io.Discard, e.body, maxUnread)
			}
			if conn, isHTTP1 := e.conn.(*gathering); isHTTP1 {
				conn.gather(e.ResponseWriter, write)
			} else {
				write()
			}
		})
	}
}
