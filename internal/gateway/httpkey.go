package gateway

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net/http"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway/front"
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
func ETag(revision uint64) string { return front.ETag(revision) }

// ParseETag returns the revision in an entity tag. The quotes are optional.
func ParseETag(tag string) (revision uint64, ok bool) { return front.ParseETag(tag) }

func (g *Gateway) serveKey(w http.ResponseWriter, r *http.Request, key string) {
	op, problem := parseOp(w, r, key)
	if problem != nil {
		sendProblem(w, problem)
		return
	}
	givesUp, _ := r.Context().Deadline()
	c := &call{Gateway: g, door: httpDoor, caller: webCaller{r.Context()}, deadline: g.deadlineFor(givesUp)}
	var understood bool
	if c.confirms, understood = front.Wish(r.Header.Values(ConfirmHeader)); !understood {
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
		front.Send(w, "application/octet-stream", result.Value)
	}
}

var (
	errMethod  = Invalid.Because("a key takes GET, HEAD, PUT or DELETE").WithCode(http.StatusMethodNotAllowed)
	errConfirm = Invalid.Because("give %s as true or false", ConfirmHeader)
)

func parseOp(w http.ResponseWriter, r *http.Request, key string) (client.Op, *Problem) {
	op := client.Op{Key: []byte(key)}
	switch r.Method {
	case http.MethodGet, http.MethodHead:
		op.Kind = client.Get
	case http.MethodPut:
		op.Kind = client.Put
	case http.MethodDelete:
		op.Kind = client.Delete
	default:
		w.Header().Set("Allow", "GET, HEAD, PUT, DELETE")
		return op, errMethod
	}
	var problem *Problem
	switch op.Expect, op.If, problem = front.Condition(r); {
	case problem != nil:
	case op.Kind == client.Get && replica.IsStillAbsent(op.Expect): // a get's result does not say when its key was deleted
		problem = Invalid.Because("only a write can have the condition that its key is still absent: use If-None-Match: * to read")
	case op.Kind == client.Put:
		op.Value, problem = front.ReadBody(w, r, replica.MaxValue, errBigValue)
	}
	return op, problem
}

func sendProblem(w http.ResponseWriter, p *Problem) {
	if errors.Is(p, errReadAgain) { // with no Retry-After, as waiting will not help
		front.SendJSON(w, http.StatusServiceUnavailable, p)
	} else {
		front.SendProblem(w, p)
	}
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
