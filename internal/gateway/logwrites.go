package gateway

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/accesslog"
	"quayside.example/ledgerwatch/internal/gateway/rescue"
	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/session"
)

var errLogIsFull = Refused.Because("%v (the gateway cannot write its access log); it is safe to send again", client.ErrRefused)

func newLine(from *share.Conn, call string, outcome Outcome) *accesslog.Line {
	return &accesslog.Line{Time: time.Now().UTC(), Caller: from.Name(), Address: from.RemoteAddr().String(), Call: call, Outcome: string(outcome)}
}

// logDenial leaves the line out if the log is behind, since nothing has happened, and a denial cannot be held back.
func (g *Gateway) logDenial(from *share.Conn, problem *Problem) {
	if log := g.cfg.AccessLog; log != nil && !log.IsFull() {
		line := newLine(from, "any", Denied)
		line.Reason = problem.Reason
		log.Add(line)
	}
}

// sent is in place of an outcome, in the line that comes before a write.
const sent Outcome = "sent"

// announce calls send once the access log has a line about the writes that a call is about to send, if there is a log.
func (c *call) announce(what string, send func(), fail func(*Problem), branches ...[]client.Action) {
	log := c.cfg.AccessLog
	if log == nil || !slices.ContainsFunc(branches, session.Writes) {
		send()
		return
	}
	if log.Fault() != "" {
		fail(errLogIsFull)
		return
	}
	line := newLine(c.caller.Account(), cmp.Or(c.loggedAs, what), sent)
	addWrittenKeys(line, branches...)
	log.Commit(line, func(err error) {
		defer rescue.By(c.cfg.Logger, func() { fail(errBug) })
		if err != nil {
			fail(errLogIsFull)
		} else {
			send()
		}
	})
}

// belongsInLog reports whether the outcome of a write does. One that is invalid, or that the log itself has refused, was never sent.
func (c *call) belongsInLog(problem *Problem) bool {
	return c.cfg.AccessLog != nil && (problem == nil || problem.Outcome != Invalid && !errors.Is(problem, errLogIsFull))
}

func (c *call) logWrite(kind client.Kind, key []byte, result *client.Result, problem *Problem) {
	if kind == client.Get || !c.belongsInLog(problem) {
		return
	}
	line := newLine(c.caller.Account(), cmp.Or(c.loggedAs, kind.String()), outcomeOf(kind, result, problem))
	if line.AddKey(key); problem == nil && result.Changed {
		line.Revision, line.Repeated = result.Index, result.Repeated
	}
	c.cfg.AccessLog.Add(line)
}

// logTxn names the keys that a transaction has written, or if that is unknown, those that it may have.
func (c *call) logTxn(txn *client.Txn, result *client.TxnResult, problem *Problem) {
	if !txn.Writes() || !c.belongsInLog(problem) {
		return
	}
	line := newLine(c.caller.Account(), cmp.Or(c.loggedAs, "txn"), txnOutcome(result, problem))
	if problem == nil {
		line.Revision, line.Repeated = result.Revision, result.Repeated
		addWrittenKeys(line, txn.Actions(result.Branch))
	} else {
		addWrittenKeys(line, txn.Then, txn.Else)
	}
	c.cfg.AccessLog.Add(line)
}

// logConsent names the keys that another firm may now write with this one's rights.
func (g *Gateway) logConsent(from *share.Conn, txn *client.Txn) *Problem {
	if g.cfg.AccessLog == nil {
		return nil
	}
	line := newLine(from, "consent", OK)
	if addWrittenKeys(line, txn.Then, txn.Else); g.cfg.AccessLog.Fault() != "" || g.cfg.AccessLog.Await(line) != nil {
		return errLogIsFull
	}
	return nil
}

func addWrittenKeys(line *accesslog.Line, branches ...[]client.Action) {
	for _, actions := range branches {
		for _, a := range actions {
			if a.Kind != client.Get {
				line.AddKey(a.Key)
			}
		}
	}
}
