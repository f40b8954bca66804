package session

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/reference"
	"quayside.example/ledgerwatch/wire"
)

// A Consent lends one client's rights to a transaction that another sends. It travels between firms as text.
type Consent struct{ body reference.Consent }

// MarshalText implements [encoding.TextMarshaler].
func (c Consent) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// String returns the consent's text, which has only letters, digits, - and _.
func (c Consent) String() string { return base64.RawURLEncoding.EncodeToString(c.body.Append(nil)) }

// UnmarshalText implements [encoding.TextUnmarshaler]. It checks no signature.
func (c *Consent) UnmarshalText(text []byte) error {
	b, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(string(text)))
	r := wire.NewReader(b)
	if c.body.Read(r); err != nil || r.Done() != nil {
		return fmt.Errorf("%.40q is not a consent: give the whole text that the consenting firm got", text)
	}
	return nil
}

// Expires returns the union's time after which the consent is of no use.
func (c Consent) Expires() time.Time { return c.body.Expires.Wall() }

// DefaultConsentLife is how long a consent holds, unless its terms say otherwise.
const DefaultConsentLife = time.Hour

// ConsentTerms limit a consent.
type ConsentTerms struct {
	For  string        // the only firm that may send the transaction; if it is empty, any that has the consent may
	Life time.Duration // up to [reference.LongestConsent]; 0 means [DefaultConsentLife]
}

// checkConsents returns why a transaction cannot have so many consents, or nil.
func (t *Txn) checkConsents(count int) error {
	switch {
	case count > reference.MaxConsents:
		return fmt.Errorf("%w: it may have %d consents", ErrTooLarge, reference.MaxConsents)
	case count > 0 && slices.ContainsFunc(t.If, func(c Compare) bool { return c.Target == FieldValue }):
		return fmt.Errorf("%w: a transaction with consents cannot compare a value, as no shard could check that: compare the key's revision", ErrInvalid)
	}
	return nil
}

// agreedSalt returns the salt of an action's value in a transaction with consents. All signers must name the same digests, so it depends only on the transaction.
func agreedSalt(terms wire.Hash, action int) [reference.SaltSize]byte {
	sum := wire.Sum(wire.AppendCount(append([]byte("salt"), terms[:]...), action))
	return [reference.SaltSize]byte(sum[:])
}

// Consent signs a consent to a transaction that has passed its Check. It needs the union's time, and the deciding shard's era.
func (s *Session) Consent(txn Txn, terms ConsentTerms, timeout time.Duration, done func(Consent, error)) {
	c := s.charter()
	txn.Consents = nil
	txn.findIssues(c, func(*charter.Book) bool { return true }) // an issuer may yet consent too
	if err := checkConsentTerms(c, &txn, terms); err != nil {
		done(Consent{}, err)
		return
	}
	body, _ := s.draftTxn(&txn, true)
	body.Birth = 1 // so that it has a decider
	if err := body.Close(); err != nil {
		done(Consent{}, fmt.Errorf("%w: %w", ErrTooLarge, err))
		return
	}
	s.whenEraAndTimeAreKnown(body.Decider(c), s.host.Now()+min(timeout, MaxTimeout), func(err error) {
		now, isKnown := s.latest()
		if err == nil && !isKnown {
			err = ErrNoTime
		}
		if err != nil {
			done(Consent{}, err)
			return
		}
		if terms.Life == 0 {
			terms.Life = DefaultConsentLife
		}
		given := reference.Consent{For: terms.For, Terms: body.Terms(), Era: s.eraOfDecider(&body), Expires: now + reference.Time(terms.Life)}
		s.host.Random(given.Nonce[:])
		given.Sign(s.signer)
		done(Consent{given}, nil)
	})
}

func checkConsentTerms(c *charter.Charter, txn *Txn, terms ConsentTerms) error {
	switch {
	case terms.Life < 0 || terms.Life > reference.LongestConsent:
		return fmt.Errorf("%w: a consent can hold for up to %v", ErrInvalid, reference.LongestConsent)
	case terms.For != "" && !c.HasFirm(terms.For):
		return fmt.Errorf("%w: the union has no firm %.70q", ErrInvalid, terms.For)
	case !txn.Writes():
		return fmt.Errorf("%w: the transaction writes nothing, and no consent lends the right to get a key", ErrInvalid)
	}
	return txn.checkConsents(1)
}

// whenEraAndTimeAreKnown asks the shard itself. The charter cannot tell, as a `recover` may be signed and never take effect.
func (s *Session) whenEraAndTimeAreKnown(shard charter.Shard, deadline time.Duration, then func(error)) {
	s.readClock(shard, deadline-s.host.Now(), func(_ *Result, err error) {
		if err != nil {
			then(err)
		} else {
			s.whenTimeIsKnown(deadline, then)
		}
	})
}

// eraOfDecider returns the era in which a closed transaction's deciding shard was last heard.
func (s *Session) eraOfDecider(t *reference.Txn) int {
	if e := s.shards[t.Decider(s.charter())].epoch(); e != nil {
		return e.Era
	}
	return 0
}
