package replicatest

import (
	"bytes"
	"slices"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/replica"
)

// clock is when the first request is signed, in milliseconds: the start of 2027.
const clock = 1_798_761_600_000

// Apply has seat 0 serve a request, and returns the receipt. A write is given a time and signed
// again. If it succeeds, the version that the format calls for is added to Versions.
func (h *Shard) Apply(q replica.Request) *evidence.Receipt {
	if h.serial++; !q.IsPlainGet() {
		q.Time = clock + 61_001*h.serial
	}
	if q.Op != replica.Get {
		q = h.Sign(q)
	}
	h.Servers[0].Serve(q)
	h.Settle()
	receipt := h.Servers[0].Receipt(h.Replies[len(h.Replies)-1].Position)
	reply, err := replica.ParseReply(receipt.Entry)
	if err != nil {
		h.t.Fatal(err)
	}
	if reply.Status == replica.OK && (q.Op == replica.Put || q.Op == replica.Delete && reply.Record.Revision != 0) {
		v := &replica.Version{Revision: reply.Index, Write: q}
		for _, before := range h.Versions {
			if v.OfShard = before.Link(); bytes.Equal(before.Write.Key, q.Key) {
				v.OfKey = v.OfShard
			}
		}
		h.Versions = append(h.Versions, v)
	}
	return receipt
}

// History returns a key's whole history, on a shard whose writes have all gone through Apply.
func (h *Shard) History(key []byte) *evidence.History {
	read := h.Get(key)
	read.Heads = true
	page := &evidence.History{Receipt: h.Apply(read)}
	for _, v := range slices.Backward(h.Versions) {
		if bytes.Equal(v.Write.Key, key) {
			page.Versions = append(page.Versions, v)
		}
	}
	return page
}
