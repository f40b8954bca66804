package gateway

import (
	"bytes"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/session"
	"quayside.example/ledgerwatch/reference"
)

// contendedFor is how long after a key's last write a swap of it is expected to have rivals.
// An insert is not, since the key of a new record is nearly always absent.
const contendedFor = 2 * time.Second

// A swap is etcd's usual compare-and-swap: write a key if it has a revision, or else get it. As a transaction that costs each member
// several times what a write does. So it is sent as a write with a condition and, if that is likely to fail, a get just behind it.
//
// A write that conflicts has no effect. The swap then takes place at the get, if the comparison is false there too.
// In any other case it is carried out afresh, as a transaction.
type swap struct {
	write   client.Op
	decided func(succeeded bool, revision uint64, effect client.Effect)
	afresh  func()

	got     *client.Result // nil if the get has failed, or there is none
	awaited atomic.Int32   // of the conflict and the get
}

// asSwap returns the write of a transaction that is a swap. A receipt or an idempotency key would have to cover both branches.
func (r *rpc) asSwap(txn *client.Txn) (write client.Op, ok bool) {
	write, ok = asOneWrite(&client.Txn{If: txn.If, Then: txn.Then})
	getsItsKey := len(txn.Else) == 1 && txn.Else[0].Kind == client.Get && bytes.Equal(txn.Else[0].Key, write.Key)
	isPlain := !r.wantsReceipt && r.idempotencyKey == ""
	return write, ok && write.If && getsItsKey && isPlain && r.charter().May(r.self.ID, charter.Read, write.Key)
}

func (s *swap) start(r *rpc) {
	hasRivals := s.write.Expect != 0 && reference.TimeOf(time.Now()).Sub(reference.Time(s.write.Expect)) < contendedFor
	if s.awaited.Store(1); hasRivals {
		s.awaited.Store(2)
	}
	r.perform(s.write, func(wrote *client.Result) {
		if wrote.Conflict {
			s.arrive()
		} else {
			s.decided(true, wrote.Index, client.Effect{Found: wrote.Changed})
		}
	})
	if hasRivals {
		r.send(session.AtPresent(client.Op{Kind: client.Get, Key: s.write.Key, NoReceipt: true}), func(got *client.Result, _ *Problem) {
			s.got = got
			s.arrive()
		})
	}
}

// arrive notes that the write has conflicted, or that the get has ended.
func (s *swap) arrive() {
	if s.awaited.Add(-1) > 0 {
		return
	}
	if got := s.got; got != nil && got.Revision != s.write.Expect {
		s.decided(false, got.Index, effectOf(got))
	} else {
		s.afresh()
	}
}
