package reference

import (
	"time"

	"quayside.example/ledgerwatch/wire"
)

// Before the fourth rules a leap of the clock ends memos early. This file lets a member see which, so that it can order no repeat of their calls. No result depends on it.

// LongestMemo is how long a memo lasts at most under those rules.
const LongestMemo = 24 * time.Hour

// A Lapse is the end of a memo.
type Lapse struct {
	Key  wire.Hash
	Made Time
	Life time.Duration
}

// MemoOf returns the key of the memo that a request would look for, if any. Its signature need not have been checked.
func (m *Machine) MemoOf(q *Request) (key wire.Hash, hasOne bool) {
	client, i, at := q.Client, &q.Idempotency, q.Key
	if s := q.Step; s != nil && s.Txn != nil && len(s.Txn.needs) > 0 {
		client, i, at = s.Txn.Client, &s.Txn.Idempotency, s.Txn.LowestKey()
	}
	if !i.IsSet() || m.terms.Member(client) == nil {
		return key, false
	}
	return kindMemo.mark(m.memoName(client, i, at)), true
}

// MayLapse reports whether a memo could end before the requests of the next entry, if that has some time. It changes nothing.
func (m *Machine) MayLapse(key wire.Hash, by Time) (made Time, may bool) {
	if memo, err := m.state.peek(key); len(memo) == 0 {
		return 0, err != nil
	}
	for n, q := uint64(0), &m.header.memos; n < min(idleExpiry+MaxRequests, q.next-q.first); n++ {
		item, err := m.state.peek(kindQueue.numbered(q.first + n))
		if err != nil {
			return 0, true
		}
		r := wire.NewReader(item)
		if made = Time(r.Uint()); by.Sub(made+m.header.leapt) <= m.memoLife() {
			break
		}
		if r.Hash() == key {
			return made, true
		}
	}
	return 0, false
}

// HasHadMemos reports whether the shard has ever kept one.
func (m *Machine) HasHadMemos() bool { return m.header.memos.next != 0 }
