package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/drafting"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/textfile"
)

func signCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "sign FILE --key FILE", Short: "Sign a charter, or its pending amendment, as one firm", Args: cobra.ExactArgs(1),
		Long: `Sign the pending amendment if the charter has one, and otherwise its founding terms.

A signature cannot be taken back. If the firms sign two amendments under one number,
anyone who holds them can choose which comes into force. So each amendment that you sign
is recorded beside your key, in a file whose name ends in .signed. Keep the two together.

With --client-key the union is first asked whether it is ready, as "charter publish" will ask it.`,
	})
	var keyPath string
	cli.Required(cmd, &keyPath, "key", "the `FILE` with the firm's private key")
	union := cmd.Flags().String("union", "", "sign only if the founding terms have this `HASH`, as show printed it when you read them")
	amendment := cmd.Flags().String("amendment", "", "sign only the amendment that has this `HASH`")
	var insteadOf string
	insteadOfFlag(cmd, &insteadOf)
	asker := &member{role: charter.Client}
	// Asking the servers catches a number that is taken, or rules that a server lacks, before it is signed. Off by default, so that a firm's
	// key can sign offline. Give it whenever the servers can be reached. There is no gain to measure
	// (journal/superseded/checks-before-publishing.md).
	cmd.Flags().StringVar(&asker.key, "client-key", "", "sign only if the servers are ready for the amendment, and ask them with the client's key in this `FILE`")
	routesFlag(cmd, &asker.routesFile)
	passOverFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		d, err := readDraft(args[0])
		if err != nil {
			return err
		}
		key, err := keyfile.Read(keyPath)
		if err != nil {
			return err
		}
		s, expects := readinessOf(d), cmd.Flags().Changed
		switch {
		case expects("union") && s.Union != "" && s.Union != *union:
			return fmt.Errorf("these terms have the hash %s, not the one you gave: read them again before you sign", s.Union)
		case d.Pending == nil && (s.Version > 0 || expects("amendment")):
			return fmt.Errorf("no amendment is pending, and %d are in force: there is nothing to sign", s.Version)
		case d.Pending == nil:
			if err := drafting.CheckFoundingRules(d.Rules); err != nil {
				return err
			}
			if err := drafting.Sign(d, key); err != nil {
				return err
			}
			return save(cmd, args[0], d, describeOpenKeys("", d.Access)+"\n")
		case !s.InForce:
			return errors.New(s.Problem)
		case s.proposed == nil:
			return errors.New(s.Pending.Problem)
		// Whoever says that it has read the founding terms has not agreed to more.
		case (expects("amendment") || expects("union")) && s.Pending.Hash != *amendment:
			return fmt.Errorf("the pending amendment has the hash %s, which you did not give with --amendment: read it again before you sign", s.Pending.Hash)
		}
		if asker.key != "" {
			cl, err := asker.openClient(cmd, s.now)
			if err != nil {
				return err
			}
			defer cl.Close()
			if err := checkReady(cmd.Context(), cmd, cl, s.proposed); err != nil {
				return err
			}
		}
		if err := signPending(s, d.Pending, keyPath, insteadOf); err != nil {
			return err
		}
		return save(cmd, args[0], d, s.describeOpenKeys())
	}
	return cmd
}

func insteadOfFlag(cmd *cobra.Command, hash *string) {
	// This frees a number whose proposal was abandoned. Off by default, as either amendment may then come into force. Give it only if
	// the first can never be published. There is no gain to measure (journal/amendments.md).
	cmd.Flags().StringVar(hash, "instead-of", "", "sign although you have signed the amendment with this `HASH` under the same number")
}

// recordSigning durably notes that a firm signs the last amendment of next,
// unless its last under that number was another. Each line of the record is a
// union, a number and a hash.
func recordSigning(keyPath string, next *charter.Charter, insteadOf string) error {
	keyPath, err := filepath.EvalSymlinks(keyPath) // one key has one record, whatever it is called
	if err != nil {
		return err
	}
	turn := flock.New(keyPath, flock.SetFlag(os.O_RDONLY)) // the record is replaced, so it cannot bear the lock itself
	if err := turn.Lock(); err != nil {
		return fmt.Errorf("cannot lock the key, so another signing might pass unnoticed: %w", err)
	}
	defer turn.Close()
	path := keyPath + ".signed"
	record, err := os.ReadFile(path)
	if err != nil && !durable.IsAbsent(path) {
		return fmt.Errorf("cannot read the record of what you have signed: %w", err)
	}
	union, remedy := next.Union().String(), ""
	if next.Founding().Version() == next.Version() { // rival successions each have an identity of their own
		union = "after-" + next.Predecessor().Union().String()
		remedy = "if that one came into force in the old union, propose again from a charter that has it; "
	}
	slot, hash, earlier := fmt.Sprintf("%s %d ", union, next.Version()), next.Hash().String(), ""
	var kept []byte // in whole lines of UTF-8, however an editor has left the record
	for line := range strings.Lines(string(textfile.Decode(record))) {
		line = strings.TrimSpace(line)
		kept = fmt.Appendln(kept, line)
		if rest, ok := strings.CutPrefix(line, slot); ok {
			earlier = rest
		} else if rest, ok := strings.CutPrefix(line, strings.TrimPrefix(slot, "after-")); ok { // the succession would drop that amendment
			earlier = rest
		}
	}
	if earlier == hash {
		return nil
	}
	if earlier != "" && earlier != insteadOf {
		return fmt.Errorf("you have signed another amendment %d, says %s, and that signature cannot be taken back: %sif all firms agree that it will never be put in force, give --instead-of %s",
			next.Version(), path, remedy, earlier)
	}
	return cli.WriteFile(path, fmt.Appendf(kept, "%s%s\n", slot, hash))
}
