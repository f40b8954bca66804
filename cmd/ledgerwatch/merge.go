package main

import (
	"errors"
	"fmt"
	"maps"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
)

func mergeCommand() *cobra.Command {
	return cli.Reporting(&cobra.Command{
		Use: "merge FILE COPY...", Short: "Gather into FILE the signatures and amendments in copies of it", Args: cobra.MinimumNArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			d, err := readDraft(args[0])
			if err != nil {
				return err
			}
			for _, path := range args[1:] {
				other, err := readDraft(path)
				if err != nil {
					return err
				}
				if d, err = merged(d, other); err != nil {
					return fmt.Errorf("cannot merge %s into %s: %w", path, args[0], err)
				}
			}
			return save(cmd, args[0], d, "")
		},
	})
}

// merged returns d with all that another copy adds to it.
func merged(d, other *charter.Draft) (*charter.Draft, error) {
	union, err := d.Union()
	if err != nil {
		return nil, err
	}
	theirs := readinessOf(other)
	if theirs.Union != union.String() {
		return nil, errors.New("it has other terms: have that firm sign a fresh copy")
	}
	// A bad signature must not displace a good one.
	if amended := len(other.Amendments) > 0 || other.Pending != nil; len(theirs.Signed) != len(other.Signatures) || !theirs.InForce && amended {
		return nil, errors.New(theirs.Problem)
	}
	if d.Signatures = together(d.Signatures, other.Signatures); !theirs.InForce {
		return d, nil
	}
	c, err := d.Charter()
	if err == nil {
		c, err = learn(c, theirs.now)
	}
	if err != nil {
		return nil, err
	}

	if other.Pending == nil {
		return withPending(c, d.Pending), nil
	}
	if theirs.proposed == nil {
		return nil, errors.New(theirs.Pending.Problem)
	}
	if held := c.At(other.Pending.Number); held != nil {
		if held.Hash() != theirs.proposed.Hash() {
			return nil, fmt.Errorf("another amendment %d than its pending one is in force: propose that again on a fresh copy", other.Pending.Number)
		}
		return withPending(c, d.Pending), nil
	}
	if d = withPending(c, d.Pending); d.Pending != nil {
		if mine, err := c.Preview(d.Pending); err != nil || mine.Hash() != theirs.proposed.Hash() {
			return nil, errors.New("each has another amendment pending: agree on one, and withdraw the other with `ledgerwatch charter amend FILE withdraw`")
		}
		other.Pending.Signatures = together(d.Pending.Signatures, other.Pending.Signatures)
	}
	return withPending(c, other.Pending), nil
}

func together(a, b map[string]string) map[string]string {
	both := map[string]string{}
	maps.Copy(both, a)
	maps.Copy(both, b)
	return both
}

// learn returns c with the amendments of another copy.
func learn(c, other *charter.Charter) (_ *charter.Charter, err error) {
	for _, signed := range other.Amendments(0) {
		if c, err = c.Amend(signed); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// withPending returns the file of c with a pending amendment, unless that is nil or is in force by now.
func withPending(c *charter.Charter, a *charter.Amendment) *charter.Draft {
	d := c.Draft()
	if a == nil {
		return d
	}
	if same, _ := c.Adopt(a); same != c {
		d.Pending = a
	}
	return d
}
