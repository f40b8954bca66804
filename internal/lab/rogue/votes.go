package rogue

import (
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/reference"
)

var voteScripts = []script{
	{Behaviour{"false-vote", "prepares one transaction, and tells its client that it has aborted it", Proven}, falseVote},
	{Behaviour{"false-outcome", "commits one transaction, and tells its client that funds were short", Proven}, falseOutcome},
	{Behaviour{"keep-locks", "asks no other shard about a transaction that is overdue, and answers none", Harmless}, keepLocks},
}

// LiesToPayers lists the behaviours that need transactions across shards.
func LiesToPayers() []Behaviour { return behavioursOf(voteScripts) }

// changeVote lies once about a vote in that state.
func (r *Rogue) changeVote(state reference.State, change func(*reference.Vote)) conduct {
	return r.lieOnce(func(a *answer) bool {
		if a.Result.Vote == nil || a.Result.Vote.State != state || a.Result.Vote.Refusal().Fault != reference.NoFault {
			return false
		}
		a.Result.Vote = &reference.Vote{Txn: a.Result.Vote.Txn, Verdict: a.Result.Vote.Verdict}
		change(a.Result.Vote)
		return true
	}, nil, nil)
}

func falseVote(r *Rogue) conduct {
	return r.changeVote(reference.Prepared, func(v *reference.Vote) {
		v.Verdict = reference.Verdict{State: reference.Aborted, Cause: reference.CauseConflict}
	})
}

func falseOutcome(r *Rogue) conduct {
	return r.changeVote(reference.Committed, func(v *reference.Vote) {
		v.Refusals = [2]reference.Refusal{{Fault: reference.Short}, {Fault: reference.Short}}
	})
}

func keepLocks(r *Rogue) conduct {
	withoutErrands := func(_ transport.Peer, f frame.Frame) frame.Frame {
		requests, ok := f.(*frame.Requests)
		if !ok {
			return f
		}
		calls := slices.DeleteFunc(slices.Clone(requests.Calls), func(c frame.Call) bool { return r.charter().Is(c.Request.Client, charter.Server) })
		r.struck = r.struck || len(calls) < len(requests.Calls)
		return &frame.Requests{Calls: calls}
	}
	return conduct{hear: withoutErrands, send: withoutErrands}
}
