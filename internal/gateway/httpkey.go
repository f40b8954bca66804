package gateway

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// KeyPath comes before a key in a URL. The rest of the path, with its escapes
// undone, is the key: no slash or dot in it means anything.
const KeyPath = "/v1/kv/"

// Headers of a response about a key.
const (
	ReceiptHeader = "Ledgerwatch-Receipt" // an evidence file, in base64
	WriterHeader  = "Ledgerwatch-Writer"  // the client that wrote the value
)

// ConfirmHeader holds the answer back until it is confirmed, if a request has it as "true".
// No fork can undo such an answer. It is off by default, as it takes about two seconds and all three replicas. Ask for it before
// acting in a way that cannot be taken back (journal/keeping-receipts.md).
const ConfirmHeader = "Ledgerwatch-Confirm"

// maxReceipt keeps an answer's headers within the 4 KiB that proxies take.
const maxReceipt = 2600

// receiptText returns a result's receipt for a header. A shard's moves only ever grow in number, and a caller that cannot read the
// headers cannot learn that its write applied. So the moves are left out once they do not fit. A fetched charter has them too.
func (g *Gateway) receiptText(result *client.Result) string {
	file := result.Receipt()
	if len(file) > maxReceipt {
		file = evidence.Encode(g.charter().Union(), result.Signed())
	}
	return base64.StdEncoding.EncodeToString(file)
}

// ETag returns the entity tag of a revision.
func ETag(revision uint64) string { return `"` + strconv.FormatUint(revision, 10) + `"` }

// ParseETag returns the revision in an entity tag. The quotes are optional.
func ParseETag(tag string) (revision uint64, ok bool) {
	revision, err := strconv.ParseUint(strings.Trim(tag, `"`), 10, 64)
	return revision, err == nil
}

func (g *Gateway) serveKey(w http.ResponseWriter, r *http.Request, key string) {
	op, problem := parseOp(r, key)
	// A caller that is cut off while still sending sees a reset, and not the reason.
	_, _ = io.CopyN(io.Discard, r.Body, maxMessage)
	if problem != nil {
		sendProblem(w, problem)
		return
	}
	givesUp, _ := r.Context().Deadline()
	c := &call{Gateway: g, door: httpDoor, caller: webCaller{r.Context()}, deadline: g.deadlineFor(givesUp)}
	var understood bool
	if c.confirms, understood = parseWish(r.Header.Values(ConfirmHeader)); !understood {
		sendProblem(w, errConfirm)
		return
	}
	// A get has no condition of its own, so one in the request is judged here.
	conditional, expect := op.If, op.Expect
	op.AwaitsPremises = c.confirms
	if op.Kind == client.Get {
		op.If, op.Expect, op.Unseen = false, 0, true
	}
	result, problem := c.do(r.Context(), op)
	if problem == nil && conditional && result.MustReadAgain(expect) && result.Revision == expect {
		problem = errReadAgain
	}
	if problem != nil {
		sendProblem(w, problem)
		return
	}

	h := w.Header()
	h.Set(ReceiptHeader, g.receiptText(result))
	if c.confirms {
		if problem := c.confirm(basisOf(op.Kind, result)); problem != nil {
			sendProblem(w, problem)
			return
		}
	}
	if result.Found {
		h.Set("ETag", ETag(result.Revision))
	}
	switch {
	case result.Conflict, conditional && op.Kind == client.Get && result.Revision != expect:
		state := "absent"
		if result.Found {
			state = fmt.Sprint("at revision ", result.Revision)
		}
		fail(w, http.StatusPreconditionFailed, Conflict, "the condition does not hold, as the key is "+state+": nothing was changed, so read it and decide again")
	case !result.Found && op.Kind != client.Put:
		fail(w, http.StatusNotFound, Absent, "the key is absent")
	case op.Kind != client.Get:
		h.Set("ETag", ETag(result.Index))
	default:
		if writer := g.charter().Member(result.Writer); writer != nil {
			h.Set(WriterHeader, writer.Name)
		}
		if r.Method == http.MethodGet && !c.caller.Gone() {
			g.client.Shown(result)
		}
		send(w, "application/octet-stream", result.Value)
	}
}

var (
	errMethod    = &Problem{Invalid, "a key takes GET, HEAD, PUT or DELETE"}
	errQuery     = &Problem{Invalid, "a key takes no query: write a question mark in a key as %3F"}
	errConfirm   = &Problem{Invalid, "give " + ConfirmHeader + " as true or false"}
	errPart      = &Problem{Invalid, "a value is written whole: send all of it, with no Content-Range"}
	errCondition = &Problem{Invalid, `the condition is not understood: send either If-Match with one revision, like "17", or If-None-Match: * for a key that must be absent`}
)

func parseOp(r *http.Request, key string) (client.Op, *Problem) {
	op := client.Op{Key: []byte(key)}
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		op.Kind = client.Get
	case http.MethodPut:
		op.Kind = client.Put
	case http.MethodDelete:
		op.Kind = client.Delete
	default:
		return op, errMethod
	}
	if r.URL.RawQuery != "" || r.URL.ForceQuery {
		return op, errQuery // or the write would go to a shorter key than was meant
	}

	// A condition that is ignored would overwrite a record, so none ever is. On a
	// get If-None-Match with a tag only offers to save bytes, and the offer is declined.
	match, noneMatch := r.Header.Values("If-Match"), r.Header.Values("If-None-Match")
	if op.Kind == client.Get && !slices.Contains(noneMatch, "*") {
		noneMatch = nil
	}
	if conditions := len(match) + len(noneMatch); conditions > 0 {
		if len(match) == 1 {
			op.Expect, op.If = ParseETag(match[0])
		} else if len(noneMatch) == 1 {
			op.If = noneMatch[0] == "*"
		}
		if conditions > 1 || !op.If {
			return op, errCondition
		}
		if op.Kind == client.Get && replica.IsStillAbsent(op.Expect) { // a get's result does not say when its key was deleted
			return op, &Problem{Invalid, "only a write can have the condition that its key is still absent: use If-None-Match: * to read"}
		}
	}

	if op.Kind == client.Put {
		if r.Header.Get("Content-Range") != "" {
			return op, errPart // or that part would replace the value
		}
		var err error
		if op.Value, err = io.ReadAll(io.LimitReader(r.Body, replica.MaxValue+1)); err != nil {
			return op, &Problem{Invalid, fmt.Sprintf("the value did not arrive whole (%v): nothing was written", err)}
		}
	}
	return op, nil
}

func sendProblem(w http.ResponseWriter, p *Problem) {
	code := http.StatusBadRequest
	switch {
	case errors.Is(p, errReadAgain): // with no Retry-After, as waiting will not help
		code = http.StatusServiceUnavailable
	case p.Outcome == Refused:
		code = http.StatusServiceUnavailable
		w.Header().Set("Retry-After", "1")
	case p.Outcome == Denied:
		code = http.StatusForbidden
	case p.Outcome == Unknown:
		code = http.StatusGatewayTimeout
	case errors.Is(p, errLongKey):
		code = http.StatusRequestURITooLong
	case errors.Is(p, errBigValue):
		code = http.StatusRequestEntityTooLarge
	case errors.Is(p, errMethod):
		code = http.StatusMethodNotAllowed
		w.Header().Set("Allow", "GET, HEAD, PUT, DELETE")
	}
	sendJSON(w, code, p)
}

// webCaller is whoever sent an HTTP request.
type webCaller struct{ context.Context }

func (w webCaller) Gone() bool { return w.Err() != nil }

// do carries out an operation for the HTTP door, and waits for it.
func (c *call) do(ctx context.Context, op client.Op) (*client.Result, *Problem) {
	var result *client.Result
	ended := make(chan *Problem, 1)
	c.start(op, func(r *client.Result, problem *Problem) {
		result = r
		ended <- problem
	})
	select {
	case problem := <-ended:
		return result, problem
	case <-ctx.Done():
		return nil, explain(op.Kind, errors.New("outcome unknown: the caller gave up"))
	}
}
