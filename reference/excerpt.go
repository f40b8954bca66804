package reference

import (
	"errors"
	"slices"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
)

// An Excerpt is some actions of a signed transaction. Each has a nonce of its own, so its path lets nobody test a guess at the others.
//
//	excerpt = client time signature, list of (nonce[16] action path)
type Excerpt struct {
	Client    charter.ID
	Time      Time
	Signature []byte
	Actions   []ShownAction
}

// A ShownAction is an action with its path to the transaction's id.
type ShownAction struct {
	Action
	nonce [16]byte
	path  merkle.Path
}

// Excerpt returns the actions with some numbers, of a transaction that is signed.
func (t *Txn) Excerpt(actions ...int) Excerpt {
	e := Excerpt{Client: t.Client, Time: t.Time, Signature: t.Signature}
	for _, i := range actions {
		e.Actions = append(e.Actions, ShownAction{t.Actions[i], t.nonceOf(i), t.tree.Path(1 + i)})
	}
	return e
}

// Open returns the id of the transaction, if its client has signed one that has all the actions.
//
// Attack: the holder lists one credit ten times, which takes no key. Defence: no two actions may have one nonce.
func (e *Excerpt) Open(c *charter.Checker) (id wire.Hash, err error) {
	for i := range e.Actions {
		a := &e.Actions[i]
		if slices.ContainsFunc(e.Actions[:i], func(b ShownAction) bool { return b.nonce == a.nonce }) {
			return id, errors.New("an action is repeated")
		}
		root := a.path.Root(a.leaf(e.Client, e.Time, a.nonce))
		if i > 0 && root != id {
			return id, errors.New("the actions are of different transactions")
		}
		id = root
	}
	switch {
	case c.Charter().Member(e.Client) == nil:
		return id, charter.ErrEarly
	case len(e.Actions) == 0 || !hasEverSigned(c, e.Client, id, e.Signature):
		return id, errors.New("the actions are not signed by their client")
	}
	return id, nil
}

// Append appends the excerpt's encoding.
func (e *Excerpt) Append(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendUint(wire.AppendUint(b, e.Client), e.Time), e.Signature)
	return wire.AppendList(b, e.Actions, func(a *ShownAction, b []byte) []byte { return a.path.Append(a.append(append(b, a.nonce[:]...))) })
}

// Read decodes the excerpt.
func (e *Excerpt) Read(r *wire.Reader) {
	*e = Excerpt{Client: charter.ID(r.Uint32()), Time: Time(r.UintBelow(EndOfTime)), Signature: r.Bytes(maxSignature)}
	e.Actions = wire.ReadList(r, MaxTxnKeys, func(a *ShownAction, r *wire.Reader) {
		r.Fill(a.nonce[:])
		a.read(r)
		a.path.Read(r)
	})
}
