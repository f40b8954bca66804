// Package referencetest makes signed requests and ledgers for tests, under a charter of package chartertest.
package referencetest

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Call is a request, and the value that goes beside it.
type Call struct {
	reference.Request
	Beside reference.Value
}

// A Client makes the calls of one session to one shard. Its nonces and salts are the same in every run.
type Client struct {
	Signer  charter.Signer
	Session uint64
	Era     int

	seq, drawn uint64
}

// NewClient returns a session of the client with that name.
func NewClient(c *charter.Charter, name string, session uint64) *Client {
	id := c.Named(name).ID
	return &Client{Signer: charter.Signer{Member: id, Key: chartertest.KeyOf(c, id), Union: c.Union()}, Session: session}
}

func (c *Client) draw() [16]byte {
	c.drawn++
	sum := wire.Sum(fmt.Append(nil, c.Signer.Member, c.Session, c.drawn))
	return [16]byte(sum[:])
}

func (c *Client) call(op reference.Op, key string) Call {
	return Call{Request: reference.Request{Op: op, Client: c.Signer.Member, Era: c.Era, Nonce: c.draw(), Key: []byte(key)}}
}

// Get returns a read of a key's record.
func (c *Client) Get(key string) Call { return c.call(reference.Get, key) }

// Heads returns a read of a key's heads.
func (c *Client) Heads(key string) Call { return c.call(reference.GetHeads, key) }

// An Edit changes a write before it is signed.
type Edit func(*Call)

// If makes a write conditional.
func If(expect uint64) Edit { return func(w *Call) { w.If, w.Expect = true, expect } }

// Idempotent gives a write an idempotency key. It must follow If.
func Idempotent(key string) Edit { return func(w *Call) { w.SetIdempotency(key, w.Beside.Data()) } }

// Alone says that the session is done with all earlier writes. Without it, it is done with as few as it can be.
func Alone(w *Call) { w.Done = w.Seq }

// Put returns the session's next write, which stores data.
func (c *Client) Put(key, data string, edits ...Edit) Call {
	w := c.call(reference.Put, key)
	w.Beside = reference.NewValue(c.draw(), []byte(data))
	w.SetValue(w.Beside)
	return c.sign(w, edits)
}

// Delete returns the session's next write, which deletes a key.
func (c *Client) Delete(key string, edits ...Edit) Call {
	return c.sign(c.call(reference.Delete, key), edits)
}

func (c *Client) sign(w Call, edits []Edit) Call {
	w.Time, w.Session, w.Seq, w.Done = 1, c.Session, c.seq, c.seq-min(c.seq, reference.Window-1)
	c.seq++
	for _, edit := range edits {
		edit(&w)
	}
	reference.SignWrites(c.Signer, []*reference.Request{&w.Request})
	return w
}

// A Ledger is a line of entries. A copy can go another way.
type Ledger struct {
	Charter *charter.Charter // the version that the next entry names
	Shard   charter.Shard
	Era     int
	Head    reference.Point
}

// Append returns the next entry. With a time of 0 it names no charter and no era.
func (l *Ledger) Append(at reference.Time, calls ...Call) *reference.Entry {
	e := &reference.Entry{Shard: l.Shard, Index: l.Head.Index + 1, Prev: l.Head.Hash, Time: at}
	if at != 0 {
		e.Charter, e.CharterHash, e.Era = l.Charter.Version(), l.Charter.Hash(), l.Era
	}
	for i := range calls {
		e.Requests, e.Values = append(e.Requests, calls[i].Request), append(e.Values, calls[i].Beside)
	}
	l.Head = e.Point()
	return e
}

// Key returns a key of a shard that begins with name.
func Key(c *charter.Charter, shard charter.Shard, name string) string {
	for tag := 0; ; tag++ {
		if key := fmt.Sprintf("%s{%d}", name, tag); c.ShardOf([]byte(key)) == shard {
			return key
		}
	}
}
