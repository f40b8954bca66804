package bench

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"time"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session/batching"
)

// fillFor is how long a batch waits to be full. That counts towards its payments' waits.
const fillFor = 20 * time.Millisecond

// A transferDoor can make batches of payments. StartTransfers is as that of [client.Client].
type transferDoor interface {
	StartTransfers(transfers []client.Transfer, timeout time.Duration, done func([]client.TransferOutcome, error))
}

// A filling is the payments of one batch that have fallen due. They have consecutive records, one payer and one tag.
type filling struct {
	transfers []client.Transfer
	ends      []func(*client.TransferOutcome, error)
	timer     *time.Timer
}

func (b *books) batchOf(record uint64) uint64 { return record / uint64(max(b.Batch, 1)) }

// key returns that of an account or a record. A transfer's keys must be text.
func (b *books) key(number uint64) []byte {
	switch {
	case b.Batch == 0:
		return b.checker.key(number)
	case number < uint64(b.Accounts):
		return fmt.Appendf(nil, "%016x/acct/%010d", b.checker.salt, number)
	}
	return fmt.Appendf(nil, "%016x/{%x}%d", b.checker.salt, b.batchOf(number), number%uint64(b.Batch))
}

// recordOf returns the value of a payment's record.
func (b *books) recordOf(p payment) []byte {
	if b.Batch == 0 {
		return b.checker.value(nil, p.record, 0)
	}
	return new(b.transfer(p)).Value()
}

func (b *books) transfer(p payment) client.Transfer {
	random := b.checker.value(nil, p.record, 0)
	memo := hex.EncodeToString(random[:min(len(random), batching.MaxMemo)/2])
	return client.Transfer{Record: string(b.key(p.record)), From: string(b.key(p.from)), To: string(b.key(p.to)), Amount: p.amount, Memo: memo}
}

// payInBatch adds a payment to its batch, and sends that if it is full.
func (b *books) payInBatch(d *driver, p payment, then func(*client.Result, error)) {
	end := tracked(d, func(o *client.TransferOutcome, err error) {
		if err == nil && o.State == client.TransferFailed {
			err = o.Err
		}
		if err != nil {
			b.noteFailure(p, err)
		} else if o.State == client.TransferPaid {
			b.enter(p, o.Revision)
		} else {
			b.checker.report("payment %d is new and has funds, but is %v", p.record, o.State)
		}
		then(new(client.Result), err)
	})
	number, transfer := b.batchOf(p.record), b.transfer(p)
	b.mu.Lock()
	f := cmp.Or(b.filling[number], new(filling))
	if f.timer == nil {
		b.filling[number], f.timer = f, time.AfterFunc(fillFor, func() { b.sendBatch(d, number) })
	}
	f.transfers, f.ends = append(f.transfers, transfer), append(f.ends, end)
	isFull := len(f.transfers) == b.Batch
	b.mu.Unlock()
	if isFull {
		b.sendBatch(d, number)
	}
}

func (b *books) sendBatch(d *driver, number uint64) {
	b.mu.Lock()
	f := b.filling[number]
	delete(b.filling, number)
	b.mu.Unlock()
	if f == nil {
		return
	}
	f.timer.Stop()
	d.door.(transferDoor).StartTransfers(f.transfers, d.Timeout, func(outcomes []client.TransferOutcome, err error) {
		for i, end := range f.ends {
			if err != nil {
				end(nil, err)
			} else {
				end(&outcomes[i], nil)
			}
		}
	})
}
