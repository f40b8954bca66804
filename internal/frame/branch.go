package frame

import (
	"quayside.example/ledgerwatch/epoch"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// A Branch is the end of the ledger that a leader had given one follower when their epoch ended, for the other to compare with its own.
// It is sent until it is [Judged]. Decoding checks that the vouch is genuine.
type Branch struct {
	Vouch epoch.SignedVouch
	Trail evidence.Trail // to that, from the follower's newest receipt
}

// ID names the branch in a [Judged].
func (f *Branch) ID() wire.Hash { return wire.Sum(f.Vouch.Append(nil)) }

func (*Branch) kind() kind  { return kindBranch }
func (f *Branch) size() int { return 512 + 32*len(f.Trail.Digests) }

func (f *Branch) append(b []byte, _ *coder) []byte {
	return wire.AppendHashes(f.Trail.From.Append(f.Vouch.Append(b)), f.Trail.Digests)
}

func (f *Branch) read(r *wire.Reader, c *coder) {
	f.Vouch.Read(r)
	f.Trail.From.Read(r)
	f.Trail.Digests = r.Hashes(epoch.Window)
	c.checkShard(r, f.Vouch.Shard)
	c.must(r, func() error { return f.Vouch.Check(c.checker) })
}
