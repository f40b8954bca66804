package gateway

import (
	"bytes"
	"net/http"
	"slices"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/session"
)

// TxnPath is where a transaction is posted.
const TxnPath = "/v1/txn"

// MaxTxnText bounds a transaction in JSON. It has room for the most values in base64.
const MaxTxnText = 8 << 20

// A TxnAnswer is what a transaction did. If an add was short it is also a [Problem].
type TxnAnswer struct {
	Outcome   Outcome     `json:"outcome"`
	Reason    string      `json:"error,omitempty"`
	Branch    string      `json:"branch"`
	Succeeded bool        `json:"succeeded"` // the branch is "then"
	Revision  uint64      `json:"revision,string"`
	Repeated  bool        `json:"repeated,omitempty"`
	Results   []TxnEffect `json:"results"`
	Receipt   []byte      `json:"receipt,omitempty"`
}

// A TxnEffect answers one action.
type TxnEffect struct {
	Op       string  `json:"op"`
	KeyText  *string `json:"key,omitempty"`
	KeyOther []byte  `json:"key_base64,omitempty"`
	Deleted  *bool   `json:"deleted,omitempty"`

	// These answer a get, by the names that a comparison has for them.
	Found *bool `json:"found,omitempty"`
	Value
	Created  uint64 `json:"create_revision,omitempty,string"`
	Revision uint64 `json:"mod_revision,omitempty,string"`
	Version  uint64 `json:"version,omitempty,string"`
}

var errUntold = Unknown.Because("the transaction has ended, but the calls that wait hold too many values for its answer to be sent: read its keys to learn what it did")

var errLongTxnText = Invalid.Because("the transaction is too large: its JSON may have %d bytes (8 MiB), so split it", MaxTxnText).WithCode(http.StatusRequestEntityTooLarge)

func (g *Gateway) serveTxn(w http.ResponseWriter, r *http.Request) *Problem {
	txn, problem := readTxn(w, r)
	if problem != nil {
		return problem
	}
	denial := g.permitTxn(w, &txn)
	if denial != nil && !g.mayRecall(w, &txn) {
		return denial
	}
	c := g.webCall(w, r)
	result, problem := await(func(then func(*client.TxnResult, *Problem)) {
		if denial != nil {
			c.sendTxn(session.Barred(txn), nil, then)
		} else {
			c.startTxn(txn, then)
		}
	})
	if denial != nil && problem != nil && problem.Outcome != Unknown && problem.Outcome != Refused {
		return c.finally(r, &txn, denial)
	} else if problem != nil && problem.Reason == errReused.Reason {
		return c.finally(r, &txn, c.repeatAsWrite(w, &txn))
	} else if problem != nil {
		return c.finally(r, &txn, problem)
	}
	a := TxnAnswer{
		Outcome: OK, Branch: result.Branch.String(), Succeeded: result.Branch == client.Then,
		Revision: result.Revision, Repeated: result.Repeated, Results: []TxnEffect{}, Receipt: c.receiptFor(result),
	}
	crowded := front.ErrCrowded
	if txn.Writes() {
		crowded = errUntold
	}
	for i, action := range txn.Actions(result.Branch) {
		value := result.Effects[i].Value
		if !front.Hold(w, 2*(len(value)+spellingCost(value))) { // before it is encoded and copied, since one value may be shown many times
			return crowded
		}
		a.Results = append(a.Results, showEffect(action, result.Effects[i]))
		if slices.ContainsFunc(result.Unread(), func(key []byte) bool { return bytes.Equal(key, action.Key) }) {
			a.Results[i].Deleted = nil
		}
	}
	if result.Repeated {
		w.Header().Set(RepeatedHeader, "true")
	}
	code := http.StatusOK
	if result.Branch == client.Short {
		code, a.Outcome, a.Reason = http.StatusConflict, Short, "nothing was changed, as "+result.Shortfall()
	}
	front.IfCrowded(w, crowded)
	front.SendJSON(w, code, a)
	return nil
}

// mayRecall reports whether a caller whose policy forbids a transaction may still learn what an earlier copy did.
// It must be able to read all that is looked at: the records and what a repeat gets, or with no records the key that has the idempotency key.
func (g *Gateway) mayRecall(w http.ResponseWriter, txn *client.Txn) bool {
	if checkTxn(txn) != nil || !txn.Writes() {
		return false
	}
	caller := g.cfg.Policy.Of(front.Account(w).Name())
	mayRead := func(keys ...[]byte) bool {
		return !slices.ContainsFunc(keys, func(key []byte) bool { return key != nil && judgeRecord(caller, key) != nil })
	}
	records := txn.Records()
	if len(records) > 0 {
		repeat := txn.Actions(txn.RepeatBranch())
		return mayRead(records...) && (session.Writes(repeat) || caller.Transact(&client.Txn{Else: repeat}) == nil)
	}
	return txn.IdempotencyKey != "" && mayRead(txn.Homes(g.client.Charter(), 0)) && mayRead(txn.BranchHomes()...)
}

// repeatAsWrite answers a transaction whose idempotency key is in use. Its first copy may have come over etcd's API, and been made as one write.
func (c *call) repeatAsWrite(w http.ResponseWriter, txn *client.Txn) *Problem {
	write, ok := asOneWrite(txn)
	if !ok || write.Kind == client.Add || len(txn.Consents) > 0 {
		return errReused
	}
	write.IdempotencyKey = txn.IdempotencyKey
	wrote, problem := c.do(write)
	if problem != nil {
		return problem
	}
	a := TxnAnswer{Outcome: OK, Branch: client.Else.String(), Revision: wrote.Index, Repeated: wrote.Repeated, Results: []TxnEffect{}, Receipt: c.receiptFor(wrote)}
	if !wrote.Conflict {
		a.Branch, a.Succeeded, a.Results = client.Then.String(), true, append(a.Results, showEffect(txn.Then[0], client.Effect{Found: wrote.Changed}))
	}
	if wrote.Repeated {
		w.Header().Set(RepeatedHeader, "true")
	}
	front.IfCrowded(w, errUntold)
	front.SendJSON(w, http.StatusOK, a)
	return nil
}

func readTxn(w http.ResponseWriter, r *http.Request) (txn client.Txn, problem *Problem) {
	if problem := front.PlainPost(r); problem != nil {
		return txn, problem
	}
	if txn, problem = readTxnText(w, r); problem == nil {
		txn.IdempotencyKey, problem = idempotencyKeyIn(r.Header)
	}
	return txn, problem
}

func readTxnText(w http.ResponseWriter, r *http.Request) (txn client.Txn, problem *Problem) {
	body, problem := front.ReadBody(w, r, MaxTxnText, errLongTxnText)
	if problem != nil {
		return txn, problem
	}
	txn, err := parseTxnText(body)
	if err != nil {
		return txn, Invalid.Because("the transaction is not understood, and nothing was changed: %v", err)
	}
	return txn, nil
}

func showEffect(a client.Action, e client.Effect) TxnEffect {
	key := SpellValue(a.Key)
	shown := TxnEffect{Op: a.Kind.String(), KeyText: key.Text, KeyOther: key.Other}
	switch a.Kind {
	case client.Delete:
		shown.Deleted = &e.Found
	case client.Get:
		if shown.Found = &e.Found; e.Found {
			shown.Value, shown.Created, shown.Revision, shown.Version = SpellValue(e.Value), e.Created, e.Revision, e.Version
		}
	}
	return shown
}
