package frame

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
	"quayside.example/ledgerwatch/wire"
)

// MaxVersions bounds the versions that one ask follows a chain for.
const MaxVersions = 1024

// A VersionsAsk asks a replica for versions from a link back along a chain, down to just above a
// revision. Any member may ask, as any may audit the log that they come from.
type VersionsAsk struct {
	ID    uint64 // the asker's name for it
	Shard charter.Shard
	From  replica.Link
	Along replica.Along
	Above uint64
	Limit uint64
	// Replaced also asks for the versions above that revision which those have replaced.
	Replaced bool
	// OwnBranch leaves out the versions that are kept from a log which was given up, as that may be a fork's lost branch.
	OwnBranch bool
	// OrEarlier asks a server that lacks From to begin with the next stretch of the shard's chain that it has.
	OrEarlier bool
}

func (*VersionsAsk) kind() kind { return kindVersionsAsk }

func (f *VersionsAsk) append(b []byte, _ *coder) []byte {
	b = append(f.From.Append(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard)), byte(f.Along))
	b = wire.AppendUint(wire.AppendUint(b, f.Above), f.Limit)
	return wire.AppendBool(wire.AppendBool(wire.AppendBool(b, f.Replaced), f.OwnBranch), f.OrEarlier)
}

func (f *VersionsAsk) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard = r.Uint(), readShard(r, c)
	f.From.Read(r)
	f.Along = replica.Along(r.UintBelow(uint64(replica.AlongShard) + 1))
	f.Above, f.Limit, f.Replaced, f.OwnBranch, f.OrEarlier = r.Uint(), r.UintBelow(MaxVersions+1), r.Bool(), r.Bool(), r.Bool()
}

// A DiscardedAsk asks a replica for the writes that it has given up after a fork: the next
// MaxVersions of them, after skipping so many of the newest.
type DiscardedAsk struct {
	ID    uint64
	Shard charter.Shard
	Skip  uint32
}

func (*DiscardedAsk) kind() kind { return kindDiscardedAsk }

func (f *DiscardedAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard), f.Skip)
}

func (f *DiscardedAsk) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard, f.Skip = r.Uint(), readShard(r, c), r.Uint32()
}

// Versions answers either ask. It is unsigned and need not be true: a version is believed only by
// its hash, and a discarded write only as far as its client has signed it.
type Versions struct {
	ID       uint64
	Shard    charter.Shard
	Versions [][]byte
	ByHash   map[wire.Hash][]byte // set by decoding
}

func (*Versions) kind() kind { return kindVersions }

func (f *Versions) size() (n int) {
	for _, v := range f.Versions {
		n += 2 + len(v)
	}
	return n
}

func (f *Versions) append(b []byte, _ *coder) []byte {
	return wire.AppendStrings(wire.AppendUint(wire.AppendUint(b, f.ID), f.Shard), f.Versions)
}

func (f *Versions) read(r *wire.Reader, c *coder) {
	f.ID, f.Shard, f.Versions = r.Uint(), readShard(r, c), r.Strings(2*MaxVersions, replica.MaxVersion)
	f.ByHash = ByHash(f.Versions)
}

// ByHash indexes encoded versions by their hashes.
func ByHash(versions [][]byte) map[wire.Hash][]byte {
	byHash := make(map[wire.Hash][]byte, len(versions))
	for _, v := range versions {
		byHash[wire.Sum(v)] = v
	}
	return byHash
}

// Follow returns up to limit of the versions, from a link back along a chain and above a revision,
// and the link that follows them.
func (f *Versions) Follow(from replica.Link, along replica.Along, above uint64, limit int) (list []*replica.Version, next replica.Link) {
	for len(list) < limit && from.Revision > above {
		v, err := replica.ParseVersion(f.ByHash[from.Hash])
		if err != nil || v.Revision != from.Revision {
			break
		}
		list, from = append(list, v), v.Before(along)
	}
	return list, from
}
