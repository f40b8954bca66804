package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/reference"
)

// history gives a key's versions, with their salts, to a client that may read it.
func (n *Node) history(client charter.ID, f *frame.HistoryAsk) *frame.History {
	answer := &frame.History{ID: f.ID}
	if !n.charter().May(client, charter.Read, f.Key) {
		return answer
	}
	records := n.store.Copy(n.charter().ShardOf(f.Key))
	answer.Versions, answer.Whole = records.SaltedHistory(f.Key, f.From, f.Limit), records.HasVersionsThrough(f.From.Index)
	if !f.Values {
		return answer
	}
	bytes := 0
	for i, salted := range answer.Versions {
		v, _ := reference.ParseVersion(salted[reference.SaltSize:]) // the store has just parsed it
		answer.Values = append(answer.Values, records.Value(new(v.Record())))
		if bytes += len(answer.Values[i]); bytes >= frame.MaxPartBytes {
			answer.Versions = answer.Versions[:i+1]
			break
		}
	}
	return answer
}
