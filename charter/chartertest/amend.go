package chartertest

import (
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/merkle"
	"quayside.example/ledgerwatch/wire"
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

// AddCouncillor returns the change that gives a new firm its councillor. It must follow [AddFirm] in the same amendment.
func AddCouncillor(firm string) charter.Change {
	ch := AddServer("council-"+firm, firm)
	ch.Kind = charter.AddCouncillor
	return ch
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

// Amend returns c's next amendment, valid or not, signed by every firm and certified.
func Amend(c *charter.Charter, changes ...charter.Change) []byte {
	a := signed(c, changes, nil)
	return charter.Certify(a.Encode(), Decide(c, uint64(a.Number), c.Leaf(a))[0])
}

// Propose returns c's next amendment, valid or not, signed by every firm but not certified.
func Propose(c *charter.Charter, changes ...charter.Change) []byte {
	return signed(c, changes, nil).Encode()
}

// Succession returns what [charter.Charter.Succeed] takes: an amendment, signed by every firm, that replaces every councillor.
func Succession(c *charter.Charter, at time.Time, bases []string, origins ...string) *charter.Amendment {
	var changes []charter.Change
	for _, id := range c.Councillors() {
		changes = append(changes, RotateKey(c, c.Member(id).Name))
	}
	return SuccessionWith(c, changes, at, bases, origins...)
}

// SuccessionWith is [Succession] with changes that are given.
func SuccessionWith(c *charter.Charter, changes []charter.Change, at time.Time, bases []string, origins ...string) *charter.Amendment {
	return signed(c, changes, &charter.Succession{Predecessor: c.Union().String(), Time: at.Format(time.RFC3339), Bases: bases, Origins: origins})
}

func signed(c *charter.Charter, changes []charter.Change, s *charter.Succession) *charter.Amendment {
	a := &charter.Amendment{Number: c.Version() + 1, Changes: changes, Succession: s}
	for f := range charter.Firm(c.Firms()) {
		if c.FirmKey(f) == nil {
			continue
		}
		if err := drafting.SignAmendment(c, a, keyAmong(c.FirmName(f), c.FirmKey(f))); err != nil {
			panic(err)
		}
	}
	return a
}

// Amended returns c with the amendment of [Amend]. It panics if that is invalid.
func Amended(c *charter.Charter, changes ...charter.Change) *charter.Charter {
	next, err := c.Amend(Amend(c, changes...))
	if err != nil {
		panic(err)
	}
	return next
}

// Decide returns a decision for each of one or more leaves, in a block that a bare quorum of c's councillors has certified.
func Decide(c *charter.Charter, height uint64, leaves ...wire.Hash) []charter.Decision {
	tree := merkle.NewTree(leaves)
	cert := &charter.Certificate{Version: c.Version(), Height: height, Root: tree.Root()}
	for _, id := range c.Councillors()[:c.Quorum()] {
		cert.Signatures = append(cert.Signatures, charter.Endorsement{Councillor: id, Signature: KeyOf(c, id).Sign(keys.ForDecisions, c.Union(), cert.Digest())})
	}
	decisions := make([]charter.Decision, len(leaves))
	for i := range decisions {
		decisions[i] = charter.Decision{Certificate: cert, Path: tree.Path(i)}
	}
	return decisions
}
