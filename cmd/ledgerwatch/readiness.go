package main

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// A readiness says how far a charter is from being in force.
type readiness struct {
	Union   string             `json:"union,omitempty"` // once the terms are valid
	InForce bool               `json:"in_force"`
	Problem string             `json:"problem,omitempty"`
	Signed  []string           `json:"signed"` // the firms whose signatures are genuine
	Quorum  int                `json:"quorum"`
	Version int                `json:"version"`        // the number of amendments in force
	Hash    string             `json:"hash,omitempty"` // of that version
	Pending *pending           `json:"pending,omitempty"`
	Terms   *charter.Draft     `json:"terms,omitempty"`
	Sites   []charter.SiteLoss `json:"sites,omitempty"` // only from `charter show`

	now, proposed *charter.Charter // if in force; if the pending amendment is valid
}

// pending is the readiness of an amendment that is not yet in force.
type pending struct {
	Number int      `json:"number"`
	Hash   string   `json:"hash,omitempty"` // if it is valid
	Signed []string `json:"signed,omitempty"`
	// Approved says that the firms have agreed to it, and only the council's certificate is missing.
	Approved bool   `json:"approved"`
	Problem  string `json:"problem"`
}

func (s *readiness) consider(a *charter.Amendment) {
	var err error
	s.Pending = &pending{Number: a.Number, Problem: "it has all the signatures that it needs: put it in force with `ledgerwatch charter publish`"}
	if s.proposed, err = s.now.Preview(a); err == nil {
		s.Pending.Hash, s.Pending.Signed = s.proposed.Hash().String(), slices.Sorted(maps.Keys(a.Signatures))
		if a.Succession == nil {
			_, err = s.now.Approved(a.Encode())
		} else {
			s.Pending.Problem = "it has all the signatures that it needs: found the successor with `ledgerwatch charter found`"
			_, err = s.now.Succeed(a)
		}
	}
	s.Pending.Approved = err == nil
	if err != nil {
		s.Pending.Problem = strings.TrimPrefix(err.Error(), fmt.Sprintf("amendment %d: ", a.Number))
	}
}

// save writes a charter's file and reports its readiness, after a preface for people.
func save(cmd *cobra.Command, path string, d *charter.Draft, preface string) error {
	if err := cli.WriteFile(path, d.Encode()); err != nil {
		return err
	}
	s := readinessOf(d)
	return cli.Report(cmd, s, preface+s.String())
}

func readinessOf(d *charter.Draft) readiness {
	s := readiness{InForce: true, Signed: []string{}, Quorum: d.Quorum()}
	var err error
	if s.now, err = d.Charter(); err != nil {
		s.InForce, s.Problem = false, err.Error()
	} else if s.Version, s.Hash = s.now.Version(), s.now.Hash().String(); d.Pending != nil {
		s.consider(d.Pending)
	}
	if s.InForce {
		s.Quorum = s.now.Quorum()
	}
	union, err := d.Union()
	if err != nil {
		return s
	}
	s.Union = union.String()
	for _, f := range d.Firms {
		public, _ := hex.DecodeString(f.Key) // the terms are valid
		key, _ := keys.ParsePublic(public)
		sig, err := hex.DecodeString(d.Signatures[f.Name])
		if err == nil && len(sig) == len(keys.Signature{}) && key.Verify(keys.ForCharter, wire.Hash{}, union, keys.Signature(sig)) {
			s.Signed = append(s.Signed, f.Name)
		}
	}
	return s
}

func (s readiness) String() string {
	if s.Union == "" {
		return "Not ready to sign: " + s.Problem + ".\n"
	}
	text := fmt.Sprintf("Union %s\nSigned by: %s\n", s.Union, cmp.Or(strings.Join(s.Signed, ", "), "nobody"))
	if !s.InForce {
		return text + "Not in force: " + s.Problem + ".\n"
	}
	if s.Version == 0 {
		text += "In force.\n"
	} else {
		text += fmt.Sprintf("In force, up to amendment %d (%.16s).\n", s.Version, s.Hash)
	}
	switch p := s.Pending; {
	case p == nil:
		return text
	case p.Hash == "":
		return fmt.Sprintf("%s\nAmendment %d is not ready to sign: %s.\n", text, p.Number, p.Problem)
	default:
		return fmt.Sprintf("%s\nAmendment %d %s\nSigned by: %s\nPending: %s.\n", text, p.Number, p.Hash, cmp.Or(strings.Join(p.Signed, ", "), "nobody"), p.Problem)
	}
}

func checkCommand() *cobra.Command {
	return cli.Reporting(&cobra.Command{
		Use: "check FILE", Short: "Exit with 0 only if a charter is in force, and no amendment is pending", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args[0])
			if err != nil {
				return err
			}
			s := readinessOf(d)
			if err := cli.Report(cmd, s, s.String()); err != nil || s.InForce && s.Pending == nil {
				return err
			}
			return cli.Finding(exitError)
		},
	})
}
