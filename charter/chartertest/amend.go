package chartertest

import (
	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
)

// KeyOf returns the key of a member that this package enrolled.
func KeyOf(c *charter.Charter, id charter.ID) *keys.Private {
	m := c.Member(id)
	for name, tries := m.Name, 0; tries < int(id); name, tries = name+"'", tries+1 {
		if Key(name).Public().Bytes() == m.Key.Bytes() {
			return Key(name)
		}
	}
	panic("the key of " + m.Name + " is not one of chartertest's")
}

// AddServer returns the change that adds a server with the key of its name.
func AddServer(name, firm string) charter.Change {
	return charter.Change{Kind: charter.AddServer, Name: name, Firm: firm, Key: Key(name).Public().String(), Address: name + ".test:7000"}
}

// AddClient returns the change that adds a client with the key of its name.
func AddClient(name, firm string) charter.Change {
	return charter.Change{Kind: charter.AddClient, Name: name, Firm: firm, Key: Key(name).Public().String()}
}

// RotateKey returns the change that gives a member its next key.
func RotateKey(c *charter.Charter, name string) charter.Change {
	next := name + "'"
	for c.WithKey(Key(next).Public().Bytes()) != nil {
		next += "'"
	}
	return charter.Change{Kind: charter.RotateKey, Name: name, Key: Key(next).Public().String()}
}

// Amend returns c's next amendment, valid or not, signed by every firm.
func Amend(c *charter.Charter, changes ...charter.Change) []byte {
	a := &charter.Amendment{Number: c.Version() + 1, Changes: changes}
	for f := range c.Firms() {
		if err := c.Sign(a, Key(c.FirmName(charter.Firm(f)))); err != nil {
			panic(err)
		}
	}
	return a.Encode()
}

// Amended returns c with the amendment of [Amend]. It panics if that is invalid.
func Amended(c *charter.Charter, changes ...charter.Change) *charter.Charter {
	next, err := c.Amend(Amend(c, changes...))
	if err != nil {
		panic(err)
	}
	return next
}

// Move returns the approved move of a seat from a shard's newest roster.
func Move(c *charter.Charter, s charter.Shard, seat int, to charter.ID) charter.Move {
	m := charter.Move{Shard: s, From: c.Roster(s), Seat: seat, To: to}
	return Approved(c, m)
}

// Approved returns a move as signed by both stayers and by its leaver.
func Approved(c *charter.Charter, m charter.Move) charter.Move {
	sign := func(id charter.ID) keys.Signature { return KeyOf(c, id).Sign(keys.ForMoved, c.Union(), m.Digest()) }
	for i, id := range m.Stayers() {
		m.Signatures[i] = sign(id)
	}
	m.Approver, m.Approval = m.Leaver(), sign(m.Leaver())
	return m
}

// Moved returns c with the move of [Move]. It panics if that is invalid.
func Moved(c *charter.Charter, s charter.Shard, seat int, to charter.ID) *charter.Charter {
	next, err := c.Moved(Move(c, s, seat, to))
	if err != nil {
		panic(err)
	}
	return next
}
