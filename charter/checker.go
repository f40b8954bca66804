package charter

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A Checker's memory of good signatures grows with use, between these numbers of pairs.
const minRemembered, maxRemembered = 1 << 9, 1 << 16

// A Checker verifies members' signatures under the newest charter that its owner
// knows. One signature covers many entries, so it remembers recent good ones; that
// never changes an answer, as a member has one key for ever. It is safe for
// concurrent use.
type Checker struct {
	charter atomic.Pointer[Charter]
	*memory
	batch *Batch // nil but in [Batch.Checker]
}

type memory struct {
	mu    sync.Mutex
	good  [][2]wire.Hash
	added int
	// Nearly every signature that comes again does so within a batch or two. These are found with no hashing, in memory that the processor has at hand.
	recent [64]signed
	// Aside is for a program that remembers more of what it has checked. Nothing that an auditor runs reads it.
	Aside atomic.Value
}

// signed is all that a signature's being good depends on.
type signed struct {
	founded int // a union shares the memory with its predecessors
	member  ID
	purpose keys.Purpose
	digest  wire.Hash
	sig     keys.Signature
}

func (s *signed) name() wire.Hash {
	var buf [128]byte
	b := wire.AppendUint(wire.AppendCount(buf[:0], s.founded), s.member)
	return wire.Sum(append(append(append(b, s.digest[:]...), s.sig[:]...), s.purpose...))
}

// places returns where a name may be, the newer of the two first.
func (m *memory) places(name wire.Hash) *[2]wire.Hash {
	return &m.good[binary.LittleEndian.Uint32(name[:])&uint32(len(m.good)-1)]
}

// knows reports whether a signature is remembered as good. If not, it returns the name by which to remember it.
func (m *memory) knows(s *signed) (name wire.Hash, isKnown bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	recent := &m.recent[int(s.sig[0])%len(m.recent)]
	if *recent == *s {
		return name, true
	}
	name = s.name()
	if isKnown = slices.Contains(m.places(name)[:], name); isKnown {
		*recent = *s
	}
	return name, isKnown
}

func (m *memory) remember(names ...wire.Hash) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.added += len(names); m.added > len(m.good)/2 && len(m.good) < maxRemembered {
		m.good = append(m.good, m.good...) // a name's places stay, or move up by half
	}
	for _, name := range names {
		pair := m.places(name)
		pair[0], pair[1] = name, pair[0]
	}
}

// NewChecker returns a Checker for the charter's members.
func NewChecker(c *Charter) *Checker {
	return (&Checker{memory: &memory{good: make([][2]wire.Hash, minRemembered)}}).Beside(c)
}

// Beside returns a Checker that shares c's memory, and goes by an older or a newer
// copy of the same charter.
func (c *Checker) Beside(other *Charter) *Checker {
	checker := &Checker{memory: c.memory}
	checker.Learn(other)
	return checker
}

// At returns the Checker for what was signed under a version of the charter. That is c, unless the version is of a
// union that this one succeeds: a ledger's entries from then hold signatures that name the predecessor.
func (c *Checker) At(version int) *Checker {
	if charter := c.Charter(); 0 <= version && version < charter.founded {
		return c.Beside(charter.At(version))
	}
	return c
}

// Charter returns the newest charter.
func (c *Checker) Charter() *Charter { return c.charter.Load() }

// Learn replaces the charter by one that holds all that it did, and more.
func (c *Checker) Learn(newer *Charter) { c.charter.Store(newer) }

// Signed reports whether member signed digest for that purpose.
func (c *Checker) Signed(member ID, purpose keys.Purpose, digest wire.Hash, sig keys.Signature) bool {
	charter := c.Charter()
	m := charter.Member(member)
	if m == nil {
		return false
	}
	switch name, isKnown := c.knows(&signed{charter.founded, member, purpose, digest, sig}); {
	case isKnown:
	case c.batch != nil:
		c.batch.add(name, keys.Claim{Key: m.Key, Purpose: purpose, Digest: digest, Signature: sig})
	case m.Key.Verify(purpose, charter.union, digest, sig):
		c.remember(name)
	default:
		return false
	}
	return true
}

// HasJustSeen reports whether a signature has just been found good, for anything. That shows only that [Checker.Signed] is likely to be quick.
func (c *Checker) HasJustSeen(sig keys.Signature) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recent[int(sig[0])%len(c.recent)].sig == sig
}

// A Signer signs as one member of one union.
type Signer struct {
	Member ID
	Key    *keys.Private
	Union  wire.Hash
}

// NewSigner returns the signer of the member whose key that is. Its Member is 0 if there is none.
func NewSigner(c *Charter, key *keys.Private) Signer {
	return Signer{Member: c.withKey[key.Public().Bytes()], Key: key, Union: c.union}
}

// Sign signs digest for a purpose.
func (s Signer) Sign(purpose keys.Purpose, digest wire.Hash) keys.Signature {
	return s.Key.Sign(purpose, s.Union, digest)
}
