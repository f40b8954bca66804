package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/rights"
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
	if problem == nil {
		problem = g.permit(front.Account(w), func(c *rights.Caller) error { return g.judgeTransfers(c, transfers) })
	}
	if problem != nil {
		return problem
	} else if !front.Hold(w, len(transfers)*transferBytes) {
		return front.ErrCrowded
	}
	ended := make(chan []batching.Outcome, 1)
	g.webCall(w, r).forTransfers().Start(transfers, func(outcomes []batching.Outcome) { ended <- outcomes })
	answer := TransfersAnswer{make([]TransferResult, len(transfers))}
	for i, o := range <-ended {
		answer.Results[i] = showTransfer(transfers[i].Record, &o)
	}
	front.IfCrowded(w, Unknown.Because("the transfers have ended, but the gateway has no room for their answer: send them again"))
	return sendJSON(w, answer)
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

// judgeTransfers judges each as the transaction that it would be alone.
func (g *Gateway) judgeTransfers(c *rights.Caller, transfers []client.Transfer) (err error) {
	for i := range transfers {
		txn := batching.Alone(&transfers[i])
		err = cmp.Or(err, g.judgeTxn(c, &txn), c.Do(&client.Op{Kind: client.Get, Key: []byte(transfers[i].Record)}))
	}
	return err
}

// A failedCall is a problem, with the client's error that package batching goes by.
type failedCall struct{ *Problem }

func (f failedCall) Unwrap() error {
	return map[Outcome]error{Denied: client.ErrDenied, Invalid: client.ErrInvalid}[f.Outcome]
}

func withError[Result any](done func(*Result, error)) func(*Result, *Problem) {
	return either(func(r *Result) { done(r, nil) }, func(problem *Problem) { done(nil, failedCall{problem}) })
}

func (c *call) forTransfers() batching.Door {
	return batching.Door{
		Transact: func(txn client.Txn, done func(*client.TxnResult, error)) { c.startTxn(txn, withError(done)) },
		Get: func(key []byte, done func(*client.Result, error)) {
			c.start(client.Op{Kind: client.Get, Key: key}, withError(done))
		},
	}
}

func showTransfer(record string, o *batching.Outcome) TransferResult {
	shown := TransferResult{Record: record, Outcome: OK, Revision: o.Revision, Repeated: o.State == batching.Repeated, Receipt: o.Receipt()}
	switch failed, hasFailed := errors.AsType[failedCall](o.Err); {
	case errors.Is(o.Err, batching.ErrRecordHidden):
		shown.Outcome, shown.Reason = Unknown, o.Err.Error()
	case hasFailed && failed.Outcome == Unknown:
		shown.Outcome, shown.Reason = Unknown, "outcome unknown; send it again with the same record"
	case hasFailed:
		shown.Outcome, shown.Reason = failed.Outcome, failed.Reason
	case o.State == batching.Short:
		shown.Outcome, shown.Reason = Short, fmt.Sprint("nothing was paid, as ", o.Err)
	case o.State == batching.Taken:
		shown.Outcome, shown.Reason = Conflict, "nothing was paid, as the record exists and is not of this payment"
	}
	return shown
}
