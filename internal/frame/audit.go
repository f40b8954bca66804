package frame

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/wire"
)

// Evidence carries an evidence file. Once decoded, a fork convicts, and a challenge or a loss is
// genuine. A deviation is only within the bounds, since to replay it here would hold up its connection.
// An answer can only be checked by whoever holds its challenge.
type Evidence struct {
	Item  evidence.Item
	Guilt *evidence.Guilt // set by decoding, for a fork
}

func (*Evidence) kind() kind { return kindEvidence }

func (f *Evidence) append(b []byte, c *coder) []byte {
	return append(b, evidence.Encode(c.checker.Charter().Union(), f.Item)...)
}

func (f *Evidence) read(r *wire.Reader, c *coder) {
	file := r.Fixed(len(r.Rest()))
	must(r, func() (err error) {
		if f.Item, err = evidence.Decode(c.checker.Charter().Union(), file); err != nil {
			return err
		}
		switch item := f.Item.(type) {
		case *evidence.Fork:
			f.Guilt, err = item.Convict(c.checker)
		case *evidence.Challenge:
			if from := c.checker.Charter().Member(c.from); item.Audit != nil && from != nil && from.Standing == charter.Revoked {
				return errors.New("a revoked client may not audit")
			}
			err = item.Check(c.checker)
		case *evidence.Loss:
			err = item.Check(c.checker)
		}
		return err
	})
}

// A Summary lists the servers against which the sender holds evidence. It is
// never believed: the receiver asks for what it lacks, and checks that.
type Summary struct {
	Servers []Standing // as sent: see Known
	Charter uint64     // the digest of the amendments and moves that the sender knows
}

// A Standing is what a Summary or a Want says about one server.
type Standing struct {
	Server             charter.ID
	Exposed, Suspected bool
	Losses             uint32
}

func (*Summary) kind() kind { return kindSummary }

func (f *Summary) append(b []byte, _ *coder) []byte {
	return wire.AppendList(wire.AppendUint(b, f.Charter), f.Servers, func(standing *Standing, b []byte) []byte {
		return wire.AppendUint(wire.AppendBool(wire.AppendBool(wire.AppendUint(b, standing.Server), standing.Exposed), standing.Suspected), standing.Losses)
	})
}

func (f *Summary) read(r *wire.Reader, c *coder) {
	var last charter.ID
	f.Charter = r.Uint()
	f.Servers = wire.ReadList(r, charter.MaxServers, func(standing *Standing, r *wire.Reader) {
		*standing = Standing{Server: charter.ID(r.Uint32()), Exposed: r.Bool(), Suspected: r.Bool(), Losses: r.Uint32()}
		if m := c.checker.Charter().Member(standing.Server); standing.Server <= last || m != nil && !m.Server {
			r.Fail("a client, or servers out of order")
		}
		last = standing.Server
	})
}

// Known returns the lines about servers that a charter has. The sender may know of
// more, which the receiver learns of by the digest.
func (f *Summary) Known(c *charter.Charter) []Standing {
	return slices.DeleteFunc(slices.Clone(f.Servers), func(standing Standing) bool {
		m := c.Member(standing.Server)
		return m == nil || !m.Server
	})
}

// A Want asks for the evidence behind some lines of a Summary.
type Want struct{ Summary }

func (*Want) kind() kind { return kindWant }

// A Tip passes on an authenticator. Once decoded it is genuine.
type Tip struct {
	Why           Why
	Authenticator chain.Authenticator
}

// Why says what a tip's receiver is asked to do.
type Why byte

// The reasons for a tip.
const (
	ToCompare Why = iota // to a resident witness; also the answer to a HeadAsk
	ToSpot               // from a resident or a client to an outside witness: check this segment
	ToRelease            // from the stream's server: its release is overdue
)

func (*Tip) kind() kind { return kindTip }

func (f *Tip) append(b []byte, _ *coder) []byte {
	return f.Authenticator.Append(append(b, byte(f.Why)))
}

func (f *Tip) read(r *wire.Reader, c *coder) {
	f.Why = Why(r.UintBelow(uint64(ToRelease) + 1))
	f.Authenticator.Read(r)
	must(r, func() error { return f.Authenticator.Check(c.checker) })
}

// A HeadAsk asks a server, or one of its witnesses, for its latest authenticator
// on a shard, with which an audit can begin.
type HeadAsk struct {
	Server charter.ID
	Shard  charter.Shard
}

func (*HeadAsk) kind() kind { return kindHeadAsk }

func (f *HeadAsk) append(b []byte, _ *coder) []byte {
	return wire.AppendUint(wire.AppendUint(b, f.Server), f.Shard)
}

func (f *HeadAsk) read(r *wire.Reader, c *coder) {
	f.Server, f.Shard = readServer(r, c), readShard(r, c)
}

// size counts the parts of an item that can be large.
func (f *Evidence) size() int {
	switch item := f.Item.(type) {
	case *evidence.Segment:
		return segmentSize(item)
	case *evidence.Fork:
		return (len(item.A.Digests) + len(item.B.Digests)) * len(wire.Hash{})
	case *evidence.Answer:
		if item.Segment != nil {
			return segmentSize(item.Segment)
		}
	case *evidence.Challenge:
		if item.Send != nil {
			return len(item.Send.Entry) + stringsSize(item.Send.Values)
		}
	}
	return 0
}

func stringsSize(list [][]byte) (n int) {
	for _, b := range list {
		n += 3 + len(b)
	}
	return n
}
