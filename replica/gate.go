package replica

import (
	"errors"
	"fmt"

	"quayside.example/ledgerwatch/chain"
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Gate decides whether an input may be logged in one server's stream for one
// shard (R7). It looks at no replica state, so the server, a challenger and the
// verifier always agree. It goes by one version of the charter, and what it admits
// under one it admits under all later ones. Decoding is its first half: what it is
// given has come through this package's parsers.
type Gate struct {
	Checker *chain.Checker
	Shard   charter.Shard
	Server  charter.ID

	terms *charter.Charter
}

// NewGate returns the gate of a server's streams for a shard, under the newest charter.
func NewGate(c *chain.Checker, shard charter.Shard, server charter.ID) (Gate, error) {
	terms := c.Charter()
	if _, ok := terms.Held(shard, server); !ok {
		return Gate{}, fmt.Errorf("member %d does not hold shard %d, and is not known to have held it", server, shard)
	}
	return Gate{Checker: c, Shard: shard, Server: server, terms: terms}, nil
}

// Admit decodes and checks an input's entry. The signature of a message's sender
// is kept beside the entry and not in it; [Gate.Sender] checks that.
func (g Gate) Admit(entry []byte) (*Input, error) {
	in, err := ParseInput(entry)
	if err != nil {
		return nil, err
	}
	return in, g.Input(in)
}

// Input checks a decoded input.
func (g Gate) Input(in *Input) error {
	switch in.Kind {
	case KindRequests:
		if len(in.Requests) == 0 {
			return errors.New("an input holds no request")
		}
		return g.requests(in.Requests)
	case KindReceive:
		if from := g.terms.Member(in.From); from == nil || !from.Server || in.From == g.Server || in.Seat == in.Message.Seat {
			return errors.New("a message is not from another server in another seat")
		}
		if in.Stream.Number == 0 {
			return errors.New("a message is from no stream")
		}
		for _, o := range in.Message.orders() {
			if err := g.order(o); err != nil {
				return err
			}
		}
		return g.requests(in.Message.AppendWrites(make([]Request, 0, 4)))
	case KindMove:
		return g.order(order{move: in.Move})
	}
	return nil
}

func (g Gate) order(o order) error {
	switch {
	case o.version > uint64(g.terms.Version()):
		return fmt.Errorf("amendment %d is not known here", o.version)
	case o.move == nil:
		return nil
	case o.move.Shard != g.Shard:
		return errors.New("a move is of another shard")
	}
	return g.terms.CheckProposed(o.move, keys.ForConsent)
}

func (g Gate) requests(requests []Request) error {
	size := 0
	for i := range requests {
		if err := g.Request(&requests[i]); err != nil {
			return err
		}
		size += int(requests[i].Size)
	}
	if size > MaxValues {
		return errors.New("an input's values are too large together")
	}
	return nil
}

// Request checks a decoded request.
func (g Gate) Request(q *Request) error {
	c := g.terms
	client := c.Member(q.Client)
	if client == nil || client.Server {
		return fmt.Errorf("a request for key %q names no client of the union", q.Key)
	}
	if c.ShardOf(wire.Sum(q.Key)) != g.Shard {
		return fmt.Errorf("key %q belongs to another shard", q.Key)
	}
	if q.Op == Get || !chain.Accountable {
		return nil
	}
	if !q.Signed(g.Checker) {
		return fmt.Errorf("a write to key %q is not signed by its client %s", q.Key, client.Name)
	}
	return nil
}

// Sender returns the authenticator that a receive entry claims, given the path
// and signature kept beside it, and checks its signature. Whether the sender
// holds the seat is for the reference to say, by the roster that its stream names.
func (g Gate) Sender(in *Input, path chain.Path, signature keys.Signature) (chain.Authenticator, error) {
	a := chain.Authenticator{
		Stream:   chain.StreamOf(in.From, g.Shard, in.Stream),
		Position: in.Position, Prev: in.Prev, Digest: wire.Sum(in.Message.Append(nil)),
		Path: path, Signature: signature,
	}
	return a, a.CheckSignature(g.Checker)
}
