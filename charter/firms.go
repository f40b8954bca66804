package charter

import (
	"errors"
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/keys"
)

// A firm keeps its number and its name for ever. One that has left signs no more amendments, and counts towards no quorum.
type firm struct {
	name string
	key  *keys.Public
	left bool
}

// Firms returns the number of firms that have ever joined.
func (c *Charter) Firms() int { return len(c.firms) }

// FirmName returns a firm's name, or "" if there is no such firm.
func (c *Charter) FirmName(f Firm) string {
	if uint64(f) >= uint64(len(c.firms)) {
		return ""
	}
	return c.firms[f].name
}

// FirmKey returns the key with which a firm signs the next amendment, or nil if it has left.
func (c *Charter) FirmKey(f Firm) *keys.Public {
	if uint64(f) >= uint64(len(c.firms)) || c.firms[f].left {
		return nil
	}
	return c.firms[f].key
}

// Quorum returns how many firms must sign the next amendment, and how many councillors a certificate: over two thirds.
func (c *Charter) Quorum() int { return quorum(len(c.councillors)) }

// signers returns the firms that have not left.
func (t *terms) signers() []firm {
	return slices.DeleteFunc(slices.Clone(t.firms), func(f firm) bool { return f.left })
}

// presentFirm returns the firm of that name, if it has not left.
func (r *amending) presentFirm(name string) (Firm, error) {
	f, ok := r.firmNamed(name)
	switch {
	case !ok:
		return f, fmt.Errorf("there is no firm %q: name one of the union's", name)
	case r.firms[f].left:
		return f, fmt.Errorf("firm %s has left the union: it can join again only under a new name, by add-firm", name)
	}
	return f, nil
}

func (r *amending) addFirm(ch Change) error {
	if len(r.firms) == MaxFirms {
		return fmt.Errorf("a union can have %d firms in its life: found another", MaxFirms)
	}
	key, err := r.taken.identity(ch.Name, ch.Key)
	if err == nil {
		r.firms = append(r.firms, firm{name: ch.Name, key: key})
	}
	return err
}

// removeFirm drains a firm's servers, so that its seats move with its help, and revokes its clients and its councillor.
func (r *amending) removeFirm(ch Change) error {
	f, err := r.presentFirm(ch.Name)
	if err != nil {
		return err
	}
	r.firms[f].left = true
	for i := range r.members {
		switch m := &r.members[i]; {
		case m.Firm != f || m.Standing != Active:
		case m.Role == Server:
			m.Standing = Draining
		default:
			m.Standing = Revoked
		}
	}
	return nil
}

func (r *amending) rotateFirmKey(ch Change) error {
	f, err := r.presentFirm(ch.Name)
	if err != nil {
		return err
	}
	delete(r.taken, [2]string{"name", ch.Name})
	r.firms[f].key, err = r.taken.identity(ch.Name, ch.Key)
	return err
}

// checkConsent checks that each firm has signed an amendment that gives a key to it or to one of its members.
// Otherwise a quorum could enrol a server in an honest firm's name, and have that firm proven guilty.
func (c *Charter) checkConsent(a *Amendment, next *Charter) error {
	for _, m := range next.members[len(c.members):] {
		switch name := next.FirmName(m.Firm); {
		case c.isPremature(m):
			return errNewFirm
		case int(m.Firm) >= len(c.firms):
		case a.Signatures[name] == "":
			return fmt.Errorf("it gives %s a key, so firm %s must sign it too", m.Name, name)
		}
	}
	for i, f := range c.firms {
		if next.firms[i].key != f.key && a.Signatures[f.name] == "" {
			return fmt.Errorf("it gives firm %s a new key, so that firm must sign it with the old one; if that is lost, remove the firm and add it under a new name", f.name)
		}
	}
	return nil
}

// isPremature reports whether a member would be enrolled for a firm that cannot yet sign for it.
// A councillor joins with its firm. That frames nobody, since its votes are never evidence.
func (c *Charter) isPremature(m Member) bool {
	return int(m.Firm) >= len(c.firms) && m.Role != Councillor
}

// checkCouncil checks that each firm that has not left has one councillor in force.
func (t *terms) checkCouncil() error {
	seats := make([]int, len(t.firms))
	for _, m := range t.members {
		seats[m.Firm] += count(m.Role == Councillor && m.Standing == Active)
	}
	for i, f := range t.firms {
		if !f.left && seats[i] != 1 {
			return fmt.Errorf("firm %q has %d councillors: give it exactly one, with the key that `ledgerwatch council init` prints", f.name, seats[i])
		}
	}
	return nil
}

var errNewFirm = errors.New("a firm signs for its own members, and can do so only once it has joined: add them by the next amendment")
