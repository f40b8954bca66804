package rogue

import (
	"slices"

	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/wire"
)

// These give a direct read the record that its caller will get, in an answer that is false all the same. They need a script's calls.
const (
	AnswerFarLedger   = "answer-far-ledger"   // names a ledger that never was
	AnswerDespiteLock = "answer-despite-lock" // answers the second read of a key as it did the first, though a transaction may hold it
)

func answerFarLedger(r *Rogue) conduct {
	return conduct{direct: r.misreadOnce(func(a *reading) bool {
		a.Point.Index += 3
		return true
	}, nil)}
}

// answerDespiteLock asks the Node about a key that is free, and gives that answer the locked key's record.
func answerDespiteLock(r *Rogue) conduct {
	var first *reading
	var asked wire.Hash
	return conduct{hear: func(_ transport.Peer, f frame.Frame) frame.Frame {
		requests, ok := f.(*frame.Requests)
		if !ok || first == nil || r.struck || len(requests.Calls) != 1 || !requests.Calls[0].Direct {
			return f
		}
		call := requests.Calls[0]
		asked, call.Request.Key = call.Request.Digest(), slices.Concat(call.Request.Key, []byte("-free"))
		return &frame.Requests{Calls: []frame.Call{call}}
	}, direct: r.misreadOnce(func(a *reading) bool {
		if first == nil {
			first = new(*a)
			return false
		}
		a.Answer.Request, a.Answer.Record, a.shown = asked, first.Answer.Record, first.shown
		return true
	}, nil)}
}
