package chain

import (
	"sync"
	"sync/atomic"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// remembered is the size of each of a Checker's two generations.
const remembered = 1 << 15

// A Checker verifies members' signatures under the newest charter that its owner
// knows. One signature covers many entries, so it remembers recent good ones; that
// never changes an answer, as a member has one key for ever. It is safe for
// concurrent use.
type Checker struct {
	charter atomic.Pointer[charter.Charter]
	*memory
}

type memory struct {
	mu           sync.Mutex
	young, older map[wire.Hash]struct{}
}

// NewChecker returns a Checker for the charter's members.
func NewChecker(c *charter.Charter) *Checker {
	return (&Checker{memory: &memory{young: map[wire.Hash]struct{}{}}}).Beside(c)
}

// Beside returns a Checker that shares c's memory, and goes by an older or a newer
// copy of the same charter.
func (c *Checker) Beside(other *charter.Charter) *Checker {
	checker := &Checker{memory: c.memory}
	checker.Learn(other)
	return checker
}

// Charter returns the newest charter.
func (c *Checker) Charter() *charter.Charter { return c.charter.Load() }

// Learn replaces the charter by one that holds all that it did, and more.
func (c *Checker) Learn(newer *charter.Charter) { c.charter.Store(newer) }

// Signed reports whether member signed digest for that purpose.
func (c *Checker) Signed(member charter.ID, purpose keys.Purpose, digest wire.Hash, sig keys.Signature) bool {
	m := c.Charter().Member(member)
	if m == nil {
		return false
	}
	var buf [128]byte
	b := wire.AppendUint(buf[:0], member)
	b = append(append(b, digest[:]...), sig[:]...)
	id := wire.Sum(append(b, purpose...))

	c.mu.Lock()
	_, known := c.young[id]
	if !known {
		_, known = c.older[id]
	}
	c.mu.Unlock()
	if known {
		return true
	}
	if !m.Key.Verify(purpose, c.Charter().Union(), digest, sig) {
		return false
	}
	c.mu.Lock()
	if len(c.young) >= remembered {
		c.older, c.young = c.young, map[wire.Hash]struct{}{}
	}
	c.young[id] = struct{}{}
	c.mu.Unlock()
	return true
}
