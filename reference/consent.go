package reference

import (
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// Limits on consents.
const (
	MaxConsents    = 32             // in one transaction
	LongestConsent = 24 * time.Hour // that a client gives
)

// A Consent lends its client's rights to one transaction that another client sends. It applies once, under whichever attempt:
// the deciding shard spends it when it commits a branch that writes, and aborts any other attempt that would write.
//
// Attack: a rogue has it spent again at another shard. Defence: the terms name the deciding key.
// Attack: it is used again after a recovery has lost the record that it was spent. Defence: it holds in only one era of that shard.
type Consent struct {
	Client charter.ID
	// For is the name of the only firm that may send the transaction, or empty if any may.
	For     string
	Terms   wire.Hash // see [Txn.Terms]
	Era     int       // the deciding shard's
	Expires Time      // the highest revision that the transaction may get
	Nonce   [16]byte

	Signature keys.Signature
}

const consentTag, maxFirmName = 'C', 63

func (c *Consent) appendSigned(b []byte) []byte {
	b = wire.AppendBytes(wire.AppendUint(append(b, consentTag), c.Client), []byte(c.For))
	b = wire.AppendUint(wire.AppendCount(append(b, c.Terms[:]...), c.Era), c.Expires)
	return append(b, c.Nonce[:]...)
}

// Append appends the consent's encoding.
func (c *Consent) Append(b []byte) []byte { return append(c.appendSigned(b), c.Signature[:]...) }

// Read decodes the consent.
func (c *Consent) Read(r *wire.Reader) {
	if r.Byte() != consentTag {
		r.Fail("not a consent")
	}
	*c = Consent{Client: charter.ID(r.Uint32()), For: string(r.Bytes(maxFirmName)), Terms: r.Hash(), Era: int(r.UintBelow(maxCharter)), Expires: Time(r.UintBelow(EndOfTime))}
	r.Fill(c.Nonce[:])
	r.Fill(c.Signature[:])
}

func (c *Consent) digest() wire.Hash { return wire.Sum(c.appendSigned(nil)) }

// Sign makes it the signer's.
func (c *Consent) Sign(s charter.Signer) {
	c.Client = s.Member
	c.Signature = s.Sign(keys.ForConsent, c.digest())
}

// Terms returns the hash of what all attempts at a closed transaction share, whoever sends them: its deciding key, comparisons and actions.
func (t *Txn) Terms() wire.Hash { return t.termsWith(t.If) }

func (t *Txn) termsWith(comparisons []Comparison) wire.Hash {
	return wire.Sum(t.appendTerms(wire.AppendBytes([]byte{'M'}, t.DecidingKey), comparisons))
}

// CheckConsents returns why one of the transaction's consents is not a genuine one for it and its sender, or nil.
func (t *Txn) CheckConsents(c *charter.Checker) error {
	if len(t.Consents) == 0 {
		return nil
	}
	terms, union := t.Terms(), c.Charter()
	unwaived := terms // the sender adds waivers, after the others have signed
	if waivers := t.waivers(); len(waivers) > 0 && union.Rules() >= charter.SixthRules {
		unwaived = t.termsWith(t.If[len(waivers):])
	}
	for i := range t.Consents {
		switch given := &t.Consents[i]; {
		case !union.Is(given.Client, charter.Client) || !c.Signed(given.Client, keys.ForConsent, given.digest(), given.Signature):
			return fmt.Errorf("consent %d is not signed by a client of this union", i+1)
		case given.Terms != terms && given.Terms != unwaived:
			return fmt.Errorf("consent %d, by %s, is for another transaction: send the same comparisons and actions, in the same order", i+1, union.Called(given.Client))
		case given.For != "" && given.For != union.FirmName(union.Member(t.Client).Firm):
			return fmt.Errorf("consent %d, by %s, lets only the firm %q send the transaction", i+1, union.Called(given.Client), given.For)
		}
	}
	return nil
}

// ErrConsentLapsed says that a consent is of no use any more.
var ErrConsentLapsed = errors.New("a consent has expired, or is from before a recovery of the deciding shard: ask for a new one, unless an earlier copy of the transaction has happened")

// CheckConsenters returns an error if a client that has consented is no longer active. Shards heed that from the sixth rules on.
func (t *Txn) CheckConsenters(c *charter.Charter) error {
	for i := range t.Consents {
		if client := t.Consents[i].Client; c.Is(client, charter.Client) && !c.IsActiveClient(client) {
			return fmt.Errorf("consent %d has lapsed, as %s has been revoked", i+1, c.Called(client))
		}
	}
	return nil
}

// HasLapsedConsent reports whether some consent does not hold at a revision in an era of the deciding shard.
func (t *Txn) HasLapsedConsent(at Time, era int) bool {
	return slices.ContainsFunc(t.Consents, func(c Consent) bool { return c.Expires < at || c.Era != era })
}

// signers yields the sender, and then each client that has consented.
func (t *Txn) signers(sender charter.ID) iter.Seq[charter.ID] {
	return func(yield func(charter.ID) bool) {
		if !yield(sender) {
			return
		}
		for i := range t.Consents {
			if !yield(t.Consents[i].Client) {
				return
			}
		}
	}
}

// may reports whether the sender, or a client that has consented, has a right to a key. Only the issuers write a sum of issues.
func (t *Txn) may(terms *charter.Charter, sender charter.ID, right charter.Right, key []byte) bool {
	book := terms.BookIssuedAt(key)
	for signer := range t.signers(sender) {
		has := terms.May(signer, right, key)
		if book != nil && right != charter.Read {
			has = terms.MayIssue(signer, book)
		}
		if has {
			return terms.IsActiveClient(sender)
		}
	}
	return false
}

// hasBadConsent reports whether a shard is to vote against a transaction for its consents. They are kept until they expire, so none may reach far ahead.
func (m *Machine) hasBadConsent(t *Txn) bool {
	isUntimely := func(c Consent) bool {
		return c.Expires < m.header.clock || c.Expires.Sub(m.header.clock) > LongestConsent+time.Minute
	}
	isRevoked := m.terms.Rules() >= charter.SixthRules && t.CheckConsenters(m.terms) != nil
	return isRevoked || slices.ContainsFunc(t.Consents, isUntimely) || t.CheckConsents(m.underTerms) != nil
}

// noFirm is a number that no firm has.
const noFirm = math.MaxInt32

// spentKey begins with noFirm, so no idempotency key can name the same memo.
func (c *Consent) spentKey() wire.Hash {
	return kindMemo.mark(wire.Sum(c.appendSigned(wire.AppendCount(nil, noFirm))))
}

// spendsConsents reports whether a commit with the turn's verdict uses up consents. One that changes nothing, as for want of funds, leaves them good.
func (t *turn) spendsConsents() bool {
	committed := t.Verdict
	committed.State = Committed
	return len(t.Txn.Consents) > 0 && slices.ContainsFunc(t.Txn.Actions, func(a Action) bool { return a.Op != Get && committed.Takes(&a) })
}

// lacksConsent reports whether the decider must abort what it would commit at a revision.
// From the sixth rules on, that goes for a branch that is short too: with a consent that is spent, "short" would deny that it has been paid.
func (m *Machine) lacksConsent(t *turn, revision uint64) bool {
	isSpent := func(c Consent) bool { return m.hasMemo(c.spentKey()) }
	wouldWrite := t.spendsConsents() || len(t.Txn.Consents) > 0 && t.Refusal().Fault != NoFault && m.terms.Rules() >= charter.SixthRules
	return wouldWrite && (t.Txn.HasLapsedConsent(Time(revision), m.header.era) || slices.ContainsFunc(t.Txn.Consents, isSpent))
}

// spendConsents leaves a memo of each. It is dated by the expiry, so it is forgotten only once the clock, which never falls, has passed that.
func (m *Machine) spendConsents(t *turn) {
	if !t.spendsConsents() || !m.decides(t.Txn) {
		return
	}
	for i := range t.Txn.Consents {
		c := &t.Txn.Consents[i]
		m.state.set(c.spentKey(), []byte{consentTag})
		m.queueMemoAt(c.spentKey(), max(c.Expires, m.memoClock()))
	}
}
