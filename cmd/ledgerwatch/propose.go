package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/keyfile"
)

// A signatory is the flags with which a command may sign as a firm.
type signatory struct{ keyPath, insteadOf string }

func signatoryFlags(cmd *cobra.Command) *signatory {
	firm := new(signatory)
	cmd.Flags().StringVar(&firm.keyPath, "firm-key", "", "sign with the firm's private key in this `FILE`; leave it out to use \"charter sign\" on another machine")
	insteadOfFlag(cmd, &firm.insteadOf)
	return firm
}

func proposeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "propose FILE --key FILE [--firm-key FILE]", Short: "Put the pending amendment to the other firms, through the council",
		Long: `Leave the pending amendment with the councillors, signed by the firm of the client whose key is given.
The other firms find it with "charter proposals". If it now has all the signatures that it needs, publish it.
It is safe to run this again.`,
	}
	firm := signatoryFlags(cmd)
	passOverFlag(cmd)
	return visiting(cmd, func(v *visit, ctx context.Context) error { return v.propose(ctx, firm) })
}

func approveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "approve FILE --amendment HASH --key FILE [--firm-key FILE]", Short: "Sign another firm's proposal",
		Long: `Make a proposal that "charter proposals" has shown the pending amendment of FILE, and then do as
"charter propose" does. Without --firm-key it is only saved, for "charter sign" and then "charter propose".`,
	}
	var hash string
	cli.Required(cmd, &hash, "amendment", "the `HASH` of the proposal that you have read")
	firm := signatoryFlags(cmd)
	passOverFlag(cmd)
	return visiting(cmd, func(v *visit, ctx context.Context) error {
		list, err := v.proposals(ctx)
		if err != nil {
			return err
		}
		c := v.client.Charter()
		if c.Hash().String() == hash {
			return cli.Report(cmd, readinessOf(c.Draft()), "That amendment is in force already.\n")
		}
		i := slices.IndexFunc(list, func(p proposal) bool { return p.Hash == hash })
		if i < 0 {
			return errors.New("no proposal has that hash: see `ledgerwatch charter proposals`")
		}
		if own := withPending(c, v.draft.Pending).Pending; own != nil && c.Leaf(own) != c.Leaf(list[i].Amendment) {
			return fmt.Errorf("another amendment is pending in the file: drop it with `ledgerwatch charter amend %s withdraw`", v.path)
		}
		if v.draft = withPending(c, list[i].Amendment); firm.keyPath != "" {
			return v.propose(ctx, firm)
		}
		if err := v.checkBeforeSigning(ctx, list[i].next); err != nil {
			return err
		}
		return save(cmd, v.path, v.draft, "")
	})
}

// checkBeforeSigning makes the checks of `publish` against harm. Those alone would come too late: anyone can publish what the firms have signed.
// But for a `recover`, a switch of the rules may be signed before the servers are ready for it.
func (v *visit) checkBeforeSigning(ctx context.Context, next *charter.Charter) error {
	switch {
	case next.Recovers():
		return checkReady(ctx, v.cmd, v.client, next)
	case len(next.Evicts()) > 0 || next.ChangesCouncil():
		return checkHarmless(ctx, v.cmd, v.client, next)
	}
	return nil
}

const handedIn = "Your signature is handed in to the council. Other firms can add theirs with `ledgerwatch charter approve`.\n"

func (v *visit) propose(ctx context.Context, firm *signatory) error {
	s, a := readinessOf(v.draft), v.draft.Pending
	switch {
	case a == nil || a.Succession != nil:
		return errors.New("no amendment is pending that the council could take: draft one with `ledgerwatch charter amend`")
	case s.proposed == nil:
		return errors.New(s.Pending.Problem)
	}
	if v.client.CatchUp(ctx); v.client.Charter().Version() >= a.Number {
		if err := errors.Join(checkReady(ctx, v.cmd, v.client, s.proposed), v.save()); err != nil {
			return err
		}
		v.draft.Pending = nil
		return v.publish(ctx)
	}
	if err := v.checkBeforeSigning(ctx, s.proposed); err != nil {
		return err
	}
	if firm.keyPath != "" {
		if err := signPending(s, a, firm.keyPath, firm.insteadOf); err != nil {
			return err
		}
	}
	if firm := s.now.FirmName(v.firm); a.Signatures[firm] == "" {
		return fmt.Errorf("this client's firm %s has not signed the amendment: give --firm-key, or use `ledgerwatch charter sign`", firm)
	}
	list, failed := v.client.Propose(ctx, a.Encode())
	for _, other := range list {
		if s.now.Leaf(other) == s.now.Leaf(a) {
			a.Signatures = together(a.Signatures, other.Signatures)
		}
	}
	if err := errors.Join(failed, cli.WriteFile(v.path, v.draft.Encode())); err != nil {
		return err
	}
	if s = readinessOf(v.draft); !s.Pending.Approved {
		return cli.Report(v.cmd, s, s.describeOpenKeys()+s.String()+handedIn)
	}
	return v.publish(ctx)
}

// signPending signs a valid amendment as the firm whose key is in a file, and records that.
func signPending(s readiness, a *charter.Amendment, keyPath, insteadOf string) error {
	key, err := keyfile.Read(keyPath)
	if err != nil {
		return err
	}
	if err := s.now.CheckRoom(a); err != nil {
		return err
	}
	if err := drafting.SignAmendment(s.now, a, key); err != nil {
		return err
	}
	return recordSigning(keyPath, s.proposed, insteadOf)
}

// A proposal is a valid amendment that some firm has signed.
type proposal struct {
	*pending
	Amendment *charter.Amendment `json:"amendment"`
	next      *charter.Charter
	text      string
}

func (v *visit) proposals(ctx context.Context) ([]proposal, error) {
	amendments, err := v.client.Proposals(ctx)
	list := []proposal{}
	for _, a := range amendments {
		if s := readinessOf(withPending(v.client.Charter(), a)); s.proposed != nil {
			text := fmt.Sprintf("%sHash: %s\nSigned by: %s\n\n", describePending(s, a), s.Pending.Hash, strings.Join(s.Pending.Signed, ", "))
			list = append(list, proposal{s.Pending, a, s.proposed, text})
		}
	}
	return list, errors.Join(err, v.save())
}

func proposalsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "proposals FILE --key FILE", Short: "Show the amendments that firms have proposed"}
	return visiting(cmd, func(v *visit, ctx context.Context) error {
		list, err := v.proposals(ctx)
		if err != nil {
			return err
		}
		var text strings.Builder
		for _, p := range list {
			text.WriteString(p.text)
		}
		return cli.Report(cmd, list, cmp.Or(text.String(), "Nothing is proposed.\n"))
	})
}
