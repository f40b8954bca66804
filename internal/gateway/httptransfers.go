package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/rights"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/internal/session/batching"
	"quayside.example/ledgerwatch/internal/strictjson"
)

// TransfersPath is where a batch of payments is posted.
const TransfersPath = "/v1/transfers"

// transferBytes is about what a transfer holds while it is made, with its receipt.
const transferBytes = 16 << 10

type transferText struct {
	Record plain   `json:"record"`
	From   plain   `json:"from"`
	To     plain   `json:"to"`
	Amount decimal `json:"amount"`
	Floor  decimal `json:"floor"`
	Memo   plain   `json:"memo"`
}

// A TransfersAnswer has a result for each transfer, in order.
type TransfersAnswer struct {
	Results []TransferResult `json:"results"`
}

// A TransferResult is what became of one payment.
type TransferResult struct {
	Record   string  `json:"record"`
	Outcome  Outcome `json:"outcome"`
	Reason   string  `json:"error,omitempty"`
	Revision uint64  `json:"revision,omitempty,string"`
	Repeated bool    `json:"repeated,omitempty"`
	Receipt  []byte  `json:"receipt,omitempty"`
}

func (g *Gateway) serveTransfers(w http.ResponseWriter, r *http.Request) *Problem {
	transfers, problem := readTransfers(w, r)
	if problem != nil {
		return problem
	}
	isAllForbidden := false
	denial := g.permit(front.Account(w), func(c *rights.Caller) (err error) {
		isAllForbidden, err = g.judgeTransfers(c, transfers)
		return err
	})
	name, problem := idempotencyKeyIn(r.Header)
	if denial != nil && (name == "" || !g.mayReadAPayer(w, transfers)) {
		return denial
	} else if problem != nil {
		return problem
	} else if !front.Hold(w, len(transfers)*transferBytes) {
		return front.ErrCrowded
	}
	ended := make(chan []batching.Outcome, 1)
	door := g.webCall(w, r).forTransfers(name)
	door.IsBlind = denial != nil
	door.Start(transfers, func(outcomes []batching.Outcome) { ended <- outcomes })
	answer := TransfersAnswer{make([]TransferResult, len(transfers))}
	for i, o := range <-ended {
		answer.Results[i] = showTransfer(transfers[i].Record, &o)
	}
	if isAllForbidden && !slices.ContainsFunc(answer.Results, func(r TransferResult) bool { return r.Outcome != Denied }) {
		return Denied.Because("%s", answer.Results[0].Reason)
	}
	if failsOver(r) {
		if problem := answer.forProxy(g.lookout.handicap(true)); problem != nil {
			return problem
		}
	}
	front.IfCrowded(w, Unknown.Because("the transfers have ended, but the gateway has no room for their answer: send them again"))
	return sendJSON(w, answer)
}

// forProxy refuses the whole call if this gateway has made none of it, so that the proxy tries the next, and judges whether all copies were refused.
// Otherwise no payment may be called refused, since another copy may make it.
// If this gateway has a handicap, the next is also asked about any payment that is left open.
func (a *TransfersAnswer) forProxy(handicap string) *Problem {
	refused := slices.IndexFunc(a.Results, func(r TransferResult) bool { return r.Outcome == Refused })
	hasOutcome := func(r TransferResult) bool {
		return r.Outcome != Refused && r.Outcome != Invalid && r.Outcome != Denied
	}
	if refused >= 0 && !slices.ContainsFunc(a.Results, hasOutcome) {
		return Refused.Because("%s", a.Results[refused].Reason)
	}
	if handicap != "" && (refused >= 0 || slices.ContainsFunc(a.Results, func(r TransferResult) bool { return r.Outcome == Unknown })) {
		return Unknown.Because("%v (%s); send the transfers again with the same records", client.ErrUnknown, handicap)
	}
	for i := range a.Results {
		if r := &a.Results[i]; r.Outcome == Refused {
			r.Outcome, r.Reason = Unknown, "outcome unknown, as a proxy may have sent this call to another gateway too. This one says: "+r.Reason
		}
	}
	return nil
}

func readTransfers(w http.ResponseWriter, r *http.Request) ([]client.Transfer, *Problem) {
	if problem := front.PlainPost(r); problem != nil {
		return nil, problem
	}
	body, problem := front.ReadBody(w, r, MaxTxnText, errLongTxnText)
	if problem != nil {
		return nil, problem
	}
	var text struct {
		Transfers []transferText `json:"transfers" strict:"required"`
	}
	// The bound leaves room for somewhat too many, so that Check can name the limit.
	if err := strictjson.Decode(body, &text, strictjson.Bounds{Others: 8 * client.MaxTransfers}); err != nil {
		return nil, Invalid.Because("the transfers are not understood, and none was made: %v", err)
	}
	transfers, none := make([]client.Transfer, len(text.Transfers)), new(int64)
	for i, t := range text.Transfers {
		transfers[i] = client.Transfer{
			Record: string(t.Record.bytes), From: string(t.From.bytes), To: string(t.To.bytes), Memo: string(t.Memo.bytes),
			Amount: *cmp.Or(t.Amount.number, none), Floor: *cmp.Or(t.Floor.number, none),
		}
	}
	if err := batching.Check(transfers); err != nil {
		return nil, explainTxn(new(client.Txn), err)
	}
	return transfers, nil
}

// judgeTransfer judges it as the transaction that it would be alone.
func (g *Gateway) judgeTransfer(c *rights.Caller, t *client.Transfer) error {
	return cmp.Or(g.judgeTxn(c, new(batching.Alone(t))), judgeRecord(c, []byte(t.Record)))
}

func judgeRecord(c *rights.Caller, record []byte) error {
	return c.Do(&client.Op{Kind: client.Get, Key: record})
}

// judgeTransfers denies only a call that could neither make any of its transfers, nor tell whether an earlier one has.
func (g *Gateway) judgeTransfers(c *rights.Caller, transfers []client.Transfer) (isAllForbidden bool, err error) {
	if slices.ContainsFunc(transfers, func(t client.Transfer) bool { return g.judgeTransfer(c, &t) == nil }) {
		return false, nil
	}
	if slices.ContainsFunc(transfers, func(t client.Transfer) bool { return judgeRecord(c, []byte(t.Record)) == nil }) {
		return true, nil
	}
	return true, g.judgeTransfer(c, &transfers[0])
}

// mayReadAPayer reports whether a caller whom the policy denies may use an idempotency key all the same, as in [Gateway.mayRecall]. Strangers must leave nothing in the ledger.
func (g *Gateway) mayReadAPayer(w http.ResponseWriter, transfers []client.Transfer) bool {
	caller := g.cfg.Policy.Of(front.Account(w).Name())
	return slices.ContainsFunc(transfers, func(t client.Transfer) bool { return judgeRecord(caller, []byte(t.From)) == nil })
}

// A failedCall is a problem, with the client's error that packages batching and lease go by.
type failedCall struct{ *Problem }

func (f failedCall) Unwrap() error {
	switch {
	case f.Reason == errReused.Reason:
		return client.ErrReused
	case f.Outcome == Unknown && strings.Contains(f.Reason, session.MayHaveHappened):
		return session.ErrMayHaveHappened
	}
	return map[Outcome]error{Denied: client.ErrDenied, Invalid: client.ErrInvalid, Unknown: client.ErrUnknown}[f.Outcome]
}

func asError(problem *Problem) error {
	if problem == nil {
		return nil
	}
	return failedCall{problem}
}

func withError[Result any](done func(*Result, error)) func(*Result, *Problem) {
	return either(func(r *Result) { done(r, nil) }, func(problem *Problem) { done(nil, failedCall{problem}) })
}

// forTransfers takes the call's idempotency key, if it has one.
func (c *call) forTransfers(name string) batching.Door {
	permit := func(judge func(*rights.Caller) error) error { return asError(c.permit(c.caller.Account(), judge)) }
	return batching.Door{
		Charter: c.client.Charter,
		Now:     time.Now,
		Name:    name,
		Self:    c.self.ID,
		Claim: func(txn client.Txn, done func(*client.TxnResult, error)) {
			c.sendTxn(txn, slices.Collect(txn.Keys)[:1], withError(done))
		},
		Transact: func(txn client.Txn, done func(*client.TxnResult, error)) { c.startTxn(txn, withError(done)) },
		Get: func(get client.Op, done func(*client.Result, error)) {
			if err := permit(func(caller *rights.Caller) error { return judgeRecord(caller, get.Key) }); err != nil {
				done(nil, err)
			} else {
				c.start(get, withError(done))
			}
		},
		Probe: func(key []byte, done func(error)) {
			if c.lookout.seemsToServe(key) {
				done(nil)
				return
			}
			hasty := *c
			hasty.deadline = c.deadline.Add(-time.Until(c.deadline) / 2)
			hasty.probeShard(key, func() { done(nil) }, func(problem *Problem) { done(asError(problem)) })
		},
		Forbids: func(t *client.Transfer) error {
			return permit(func(caller *rights.Caller) error { return c.judgeTransfer(caller, t) })
		},
	}
}

func showTransfer(record string, o *batching.Outcome) TransferResult {
	shown := TransferResult{Record: record, Outcome: OK, Revision: o.Revision, Repeated: o.State == batching.Repeated, Receipt: o.Receipt()}
	switch failed, hasFailed := errors.AsType[failedCall](o.Err); {
	case hasFailed && failed.Outcome == Unknown && !errors.Is(failed, session.ErrMayHaveHappened):
		shown.Outcome, shown.Reason = Unknown, "outcome unknown; send it again with the same record"
	case hasFailed:
		shown.Outcome, shown.Reason = failed.Outcome, failed.Reason
	case o.State == batching.Short:
		shown.Outcome, shown.Reason = Short, fmt.Sprint("nothing was paid, as ", o.Err)
	case o.State == batching.Taken:
		shown.Outcome, shown.Reason = Conflict, "nothing was paid, as the record exists and is not of this payment"
	case errors.Is(o.Err, client.ErrUnknown):
		shown.Outcome, shown.Reason = Unknown, o.Err.Error()
	case o.Err != nil:
		problem := explain(txnKind, true, o.Err)
		shown.Outcome, shown.Reason = problem.Outcome, problem.Reason
	}
	return shown
}
