package session

import (
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
)

// GetAtPresent returns a get whose result's Index is a fresh revision, at which its caller may go on to read other keys.
// The key must not change until it is done.
func GetAtPresent(key []byte) Op { return Op{Kind: reference.Get, Key: key, isAtPresent: true} }

// getAtPresent has the key's shard reach a fresh revision, and then reads the key.
func (s *Session) getAtPresent(shard charter.Shard, key []byte, timeout time.Duration, done func(*Result, error)) {
	readUnbounded(s, timeout, done, func(r *reading, end func(*Result)) error {
		get := func(uint64) {
			s.start(Op{Kind: reference.Get, Key: key, Ordered: true}, r.deadline-s.host.Now(), func(result *Result, err error) {
				r.resume(err, func() { end(result) })
			})
		}
		r.fresh(func(revision uint64) {
			r.settle([]charter.Shard{shard}, reference.Spans{reference.Only(key)}, revision, get)
		})
		return nil
	})
}
