package chartertest

import (
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
)

// KeyOf returns the key of a member that this package enrolled.
func KeyOf(c *charter.Charter, id charter.ID) *keys.Private {
	return keyAmong(c.Member(id).Name, c.Member(id).Key)
}

// keyAmong finds a key among those of a name, which has an apostrophe added for each rotation.
func keyAmong(name string, public *keys.Public) *keys.Private {
	for rotations := range charter.MaxServers {
		if key := Key(name + strings.Repeat("'", rotations)); key.Public().Bytes() == public.Bytes() {
			return key
		}
	}
	panic("the key of " + name + " is not one of chartertest's")
}

// AddFirm returns the change that adds a firm with the key of its name.
func AddFirm(name string) charter.Change {
	return charter.Change{Kind: charter.AddFirm, Name: name, Key: Key(name).Public().String()}
}

// RotateFirmKey returns the change that gives a firm the key which it has after so many rotations.
func RotateFirmKey(name string, rotations int) charter.Change {
	return charter.Change{Kind: charter.RotateFirmKey, Name: name, Key: Key(name + strings.Repeat("'", rotations)).Public().String()}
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
	for f := range charter.Firm(c.Firms()) {
		if c.FirmKey(f) == nil {
			continue
		}
		if err := c.Sign(a, keyAmong(c.FirmName(f), c.FirmKey(f))); err != nil {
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
	sign := func(id charter.ID) keys.Signature { return KeyOf(c, id).Sign(keys.ForMoved, c.Union(), m.Signed()) }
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
