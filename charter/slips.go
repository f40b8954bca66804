package charter

import (
	"fmt"
	"slices"

	"quayside.example/ledgerwatch/internal/slips"
)

// CheckSlips refuses rules and addresses that are almost surely not what was meant, such as the prefix "f1/*"
// or a server at 0.0.0.0. The draft need not be complete. A charter that firms have already signed is not judged so.
func (d *Draft) CheckSlips() error {
	firmOf := map[string]string{}
	for _, m := range d.Clients {
		firmOf[m.Name] = m.Firm
	}
	if err := (access{}).checkSlips(d.Access, firmOf); err != nil {
		return err
	}
	var listeners []slips.Listener
	for _, m := range slices.Concat(d.Servers, d.Councillors) {
		listeners = append(listeners, slips.Listener{Name: m.Name, Address: m.Address})
	}
	return slips.Addresses(listeners, nil)
}

// CheckSlips is [Draft.CheckSlips] for what the next amendment brings in.
func (c *Charter) CheckSlips(a *Amendment) error {
	var added, settled []slips.Listener
	firmOf := map[string]string{}
	for _, m := range c.members {
		firmOf[m.Name] = c.FirmName(m.Firm)
	}
	for _, ch := range a.Changes {
		if ch.Firm != "" {
			firmOf[ch.Name] = ch.Firm
		}
		if err := c.access.checkSlips(ch.Rules, firmOf); err != nil {
			return err
		}
		if ch.Address != "" {
			added = append(added, slips.Listener{Name: ch.Name, Address: ch.Address})
		}
	}
	for _, m := range c.members {
		if m.Address != "" && m.Standing == Active {
			settled = append(settled, slips.Listener{Name: m.Name, Address: m.Address})
		}
	}
	return slips.Addresses(added, settled)
}

// checkSlips judges the rules that are to replace these. A prefix that is in force
// may stay: keys may really start with it, and to drop its rule would open them.
func (a access) checkSlips(rules []Rule, firmOf map[string]string) error {
	for _, r := range rules {
		for _, name := range slices.Concat(r.Create, r.Credit) {
			if i := slices.IndexFunc(r.Write, func(writer string) bool { return writer == Everyone || writer == name || writer == firmOf[name] }); i >= 0 {
				return fmt.Errorf(`access rule %q: %q is to create or credit only, but can change and delete too, as "write" has %q: remove one of them`, r.Prefix, name, r.Write[i])
			}
		}
		if err := slips.Prefix(r.Prefix); err != nil && a.grants[r.Prefix] == nil {
			return err
		}
	}
	return nil
}

// OpenKeys says in sentences, for those who are to sign some rules, which keys those leave open to every client.
func OpenKeys(rules []Rule) []string {
	everyone := map[string][]string{}
	for _, r := range rules {
		everyone[r.Prefix] = nil
		for right, names := range r.holders() {
			if slices.Contains(*names, Everyone) {
				everyone[r.Prefix] = append(everyone[r.Prefix], Right(right).String())
			}
		}
	}
	return slips.Open(everyone)
}
