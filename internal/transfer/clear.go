package transfer

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/reference"
)

// A transaction has room to compare and delete this many keys, or these bytes of keys.
const clearKeys, clearBytes = 100, 24 << 10

// Cleared counts the keys that a clearing has listed.
type Cleared struct {
	Deleted int64 `json:"deleted"`
	Changed int64 `json:"changed"` // or deleted since they were listed, and so left alone
}

// Clear deletes the keys that a prefix has now, in batches, and returns any limits of the access rules as [Gateway.List] does.
// Each delete depends on the key's revision, so a late copy of a batch undoes no later write.
func (g *Gateway) Clear(ctx context.Context, prefix []byte) (c Cleared, limits string, err error) {
	if err := g.noteEmptying(ctx, prefix); err != nil {
		return c, "", err
	}
	var listed, deleted atomic.Int64
	limits, err = g.List(ctx, &Listing{Prefix: prefix}, func(records []gateway.Record) error {
		records = slices.DeleteFunc(slices.Clone(records), func(r gateway.Record) bool { return g.charter().IsLeaseRecord(r.Key()) })
		listed.Add(int64(len(records)))
		batches := inBatches(records)
		return each(ctx, len(batches), g.Parallel, func(ctx context.Context, i int) error { return g.deleteBatch(ctx, batches[i], &deleted) })
	})
	return Cleared{deleted.Load(), listed.Load() - deleted.Load()}, limits, err
}

// noteEmptying stands for the deletes of the keys that a recovery has lost, and that no listing shows. Salvage would otherwise bring them back.
func (g *Gateway) noteEmptying(ctx context.Context, prefix []byte) error {
	if !gateway.NeedsTrace(g.charter(), reference.Prefix(prefix)) {
		return nil
	}
	_, err := g.call(ctx, g.Patience, gateway.EmptyingPath+"?prefix="+url.QueryEscape(string(prefix)), []byte{})
	return err
}

func inBatches(records []gateway.Record) (batches [][]gateway.Record) {
	for len(records) > 0 {
		n := 0
		for size := 0; n < min(len(records), clearKeys) && size < clearBytes; n++ {
			size += len(records[n].Key())
		}
		batches, records = append(batches, records[:n]), records[n:]
	}
	return batches
}

// deleteBatch halves a batch in which some key has changed.
func (g *Gateway) deleteBatch(ctx context.Context, records []gateway.Record, deleted *atomic.Int64) error {
	txn := map[string][]map[string]any{}
	for i := range records {
		txn["if"] = append(txn["if"], map[string]any{"key_base64": records[i].Key(), "mod_revision": strconv.FormatUint(records[i].Revision, 10)})
		txn["then"] = append(txn["then"], map[string]any{"delete_base64": records[i].Key()})
	}
	body, _ := json.Marshal(txn) // it has only bytes and strings
	text, err := g.call(ctx, g.Patience, gateway.TxnPath, body)
	if err != nil {
		return err
	}
	var answer gateway.TxnAnswer
	switch err := json.Unmarshal(text, &answer); {
	case err != nil:
		return fmt.Errorf("the gateway's answer to a transaction: %w", err)
	case answer.Succeeded:
		deleted.Add(int64(len(records)))
		return nil
	case len(records) == 1:
		return nil
	}
	if err := g.deleteBatch(ctx, records[:len(records)/2], deleted); err != nil {
		return err
	}
	return g.deleteBatch(ctx, records[len(records)/2:], deleted)
}
