package server

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/store"
	"quayside.example/ledgerwatch/internal/transport"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/reference"
)

// pageBudget bounds the work for one page, and so how long all else waits: 512 keys, or a MiB of values. A member that
// seconds a page allows three times as much, since it may hold more old versions or new keys than the one that chose its end.
const pageBudget = 512 * store.KeyCost

// claim signs a page, for a client that may read exactly the keys of the query's scope.
func (n *Node) claim(client transport.Peer, f *frame.PageAsk) *frame.Page {
	answer, q := &frame.Page{ID: f.ID}, &f.Query
	if n.setup.Congested(client) || !q.At.Epoch.Seats.Has(n.shared.Self.Server) || !q.IsThatOf(n.charter(), client.Member) {
		return answer
	}
	page, ok := n.readPage(f)
	if !ok {
		return answer
	}
	answer.Signature = charter.NewSigner(n.charter(), n.setup.Key).Sign(keys.ForClaim, q.Digest(f.At, &page))
	if !f.Seconds {
		answer.Page = page
	}
	return answer
}

// readPage reads only within the scope's spans, so not even a page's end or length depends on any other key.
func (n *Node) readPage(f *frame.PageAsk) (page export.Page, ok bool) {
	q, at := &f.Query, f.Query.At.Vouches.Agreed()
	records := n.store.Copy(at.Shard).Snapshot(at.Point, f.At.Era, f.At.Revision)
	if records == nil {
		return page, false
	}
	walk := &store.Walk{Since: q.Since, Values: q.Values, Budget: pageBudget, Each: func(v *reference.Version, value reference.Value) {
		page.Rows = append(page.Rows, export.Row{Version: v, Value: value})
	}}
	if f.Seconds {
		page.To, walk.Budget = f.To, 2*pageBudget+reference.MaxValue
	}
	for _, span := range q.Spans(n.charter()) {
		if !page.IsLast() {
			span.To = min(span.To, string(page.To))
		}
		if stop, ok := records.Range(max(span.From, string(q.From)), span.To, walk); !ok || stop < span.To {
			page.To = []byte(stop)
			return page, ok
		}
	}
	return page, true
}

// history gives a key's versions, with their salts, to a client that may read it.
func (n *Node) history(client charter.ID, f *frame.HistoryAsk) *frame.History {
	answer := &frame.History{ID: f.ID}
	if !n.charter().May(client, charter.Read, f.Key) {
		return answer
	}
	records := n.store.Copy(n.charter().ShardOf(f.Key))
	answer.Versions, answer.Whole = records.History(f.Key, f.From, f.Limit), records.HasVersionsThrough(f.From.Index)
	for i, encoded := range answer.Versions {
		v, _ := reference.ParseVersion(encoded) // the store has just parsed it
		salt, _ := records.Salt(v.Link())
		answer.Versions[i] = append(salt[:], encoded...)
		if f.Value && i == 0 {
			answer.Value = records.Value(new(v.Record()))
		}
	}
	return answer
}
