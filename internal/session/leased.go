package session

import (
	"bytes"
	"encoding/binary"

	"quayside.example/ledgerwatch/reference"
)

// A value that is put with one of etcd's leases names the lease in its salt: a mark, the lease's ID, and three random bytes.
// So every read learns of the lease at no cost, and any later write parts the key from it. No shard looks at this.

var leaseMark = [5]byte{0xe7, 0x1e, 0xa5, 0xed, 0x01}

// Leased returns a put whose value names a lease. It belongs under Then, in a transaction with no consents and no idempotency key.
func Leased(put Action, lease int64) Action {
	put.lease = lease
	return put
}

// LeaseIn returns the lease that a value's salt names, or 0.
func LeaseIn(salt [reference.SaltSize]byte) int64 {
	if [len(leaseMark)]byte(salt[:]) != leaseMark {
		return 0
	}
	return int64(binary.BigEndian.Uint64(salt[len(leaseMark):]))
}

// Holds reports whether a get has found a value as a plain put would leave it. With a lease it would not last, so that is not the same.
func (r *Result) Holds(value []byte) bool { return bytes.Equal(r.Value, value) && LeaseIn(r.Salt) == 0 }

// clearLease keeps a random salt from naming a lease by chance.
func clearLease(value reference.Value) {
	if value[0] == leaseMark[0] && LeaseIn(value.Salt()) != 0 {
		value[0]++
	}
}

// nameLeases has the values of a draft's leased puts name their leases.
func (t *Txn) nameLeases(body *reference.Txn, values []reference.Value) {
	for i := range t.Then {
		put := &t.Then[i]
		for j := 0; put.lease != 0 && j < len(body.Actions); j++ {
			if a := &body.Actions[j]; a.Op == reference.Put && !a.Else && bytes.Equal(a.Key, put.Key) {
				copy(values[j], leaseMark[:])
				binary.BigEndian.PutUint64(values[j][len(leaseMark):], uint64(put.lease))
				a.SetValue(values[j])
			}
		}
	}
}
