package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
)

func salvageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "salvage", Short: "Read, repeat and sign off the writes that a recovery has given up", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	cmd.AddCommand(salvageShowCommand(), salvageApplyCommand(), salvageSignOffCommand())
	return cmd
}

// A salvagedWrite is a line of `salvage show` or `salvage apply`.
type salvagedWrite struct {
	Verdict     salvage.Verdict `json:"verdict,omitempty"`
	Entry       uint64          `json:"entry"`
	Op          string          `json:"op"`
	Key         []byte          `json:"key"`
	Value       []byte          `json:"value,omitempty"`
	By          int64           `json:"by,omitempty"`
	Writer      string          `json:"writer"`
	Transaction string          `json:"transaction,omitempty"`
	Confirmed   bool            `json:"confirmed"`
	// Applied says that a record shows the write. A transaction's other writes may be of the branch that it did not take, or it may have been refused.
	Applied bool `json:"applied"`
}

func describeLost(c *charter.Charter, o salvage.Outcome) salvagedWrite {
	q := &o.Request
	w := salvagedWrite{o.Verdict, o.Index, q.Op.String(), q.Key, o.Value, o.By, c.Called(q.Client), "", o.IsConfirmed, o.Version != nil}
	if o.IsInTxn() {
		w.Transaction = o.Txn.String()
	}
	return w
}

func listSalvaged(writes []salvagedWrite) string {
	var b strings.Builder
	for _, w := range writes {
		if w.Verdict != "" {
			fmt.Fprintf(&b, "%-12s", w.Verdict)
		}
		fmt.Fprintf(&b, "entry %d: %s %q", w.Entry, w.Op, w.Key)
		if w.By != 0 {
			fmt.Fprintf(&b, " %+d", w.By)
		}
		if len(w.Value) > 0 {
			fmt.Fprintf(&b, " = %.40q (%d bytes)", w.Value, len(w.Value))
		}
		fmt.Fprintf(&b, " by %s", w.Writer)
		if w.Transaction != "" {
			fmt.Fprintf(&b, ", in transaction %.16s", w.Transaction)
		}
		if w.Transaction != "" && !w.Applied {
			b.WriteString(", which MAY NOT HAVE APPLIED it")
		}
		if !w.Confirmed {
			b.WriteString(", unconfirmed")
		}
		b.WriteString("\n")
	}
	return b.String()
}

func readSalvage(c *charter.Charter, path string) (*salvage.File, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s: %w", path, salvage.ErrNotSalvage)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	f, err := salvage.Read(charter.NewChecker(c), content)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func describeUnnamed(count int) string {
	if count == 0 {
		return ""
	}
	return fmt.Sprintf("Of %d more records the server had only hashes.\n", count)
}

func salvageShowCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "show --charter FILE SALVAGE_FILE", Short: "Check a salvage file, and list its writes", Args: cobra.ExactArgs(1),
		Long: `A write is unconfirmed if the file has no receipt for it. It may still have been acknowledged.
The list includes requests whose conditions failed, and both branches of each transaction, even of one that was refused.
With --json it has whole keys and values, in base64.`,
	})
	var charterPath string
	charterFlag(cmd, &charterPath)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := readCharter(charterPath)
		if err != nil {
			return err
		}
		f, err := readSalvage(c, args[0])
		if err != nil {
			return err
		}
		r := struct {
			Server  string          `json:"server"`
			Shard   charter.Shard   `json:"shard"`
			Kept    uint64          `json:"after_entry"`
			Unnamed int             `json:"unnamed"`
			Writes  []salvagedWrite `json:"writes"`
		}{c.Called(f.Server), f.Shard, f.Kept, len(f.Unnamed), []salvagedWrite{}}
		for _, w := range f.Writes {
			r.Writes = append(r.Writes, describeLost(c, salvage.Outcome{Lost: w}))
		}
		text := fmt.Sprintf("%s held %d writes to shard %d after entry %d.\n", r.Server, len(r.Writes), r.Shard, r.Kept)
		return cli.Report(cmd, r, text+listSalvaged(r.Writes)+describeUnnamed(r.Unnamed))
	}
	return cmd
}

func salvageApplyCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "apply --charter FILE --key FILE SALVAGE_FILE...", Short: "Repeat the lost puts and deletes whose keys are unchanged since", Args: cobra.MinimumNArgs(1),
		Long: `Give all of a shard's files together, from every firm, so that each key gets its last write.
The client must be able to read and write the keys, and becomes their writer. It is safe to run this again.

  repeated     the key's last lost put or delete, confirmed or not, is done again
  served       the key has that value, or a later one that was kept
  no effect    the key's requests had changed nothing
  lease        it is a lease's own record, and a lost lease stays ended

The others need a person, and make the exit status 1:

  conflict     the key has changed since the base, a client may have deleted it, or another file has later writes of it
  add          an add was lost
  transaction  a part of one was lost; "torn" shows what other shards have kept
  doubtful     the server had not run the request, which may have been a retry, or refused by its condition, a quota or the access rules;
               or its shard was recovered under rules 5, which keep no trace of a delete or revert that writes nothing: see --none-deleted
  denied       its writer, or this client, may not write the key; for an import's bookmark, run that import again`,
	})
	m := memberFlags(cmd, charter.Client)
	// This repeats inserts after a recovery under rules 5, as earlier releases did. It is off by default, as it can undo a delete.
	// Give it once the firms know that there was none. There is no gain to measure (journal/what-salvage-may-repeat.md).
	isUndeleted := cmd.Flags().Bool("none-deleted", false, "repeat writes after a recovery under rules 5: you know that no client has deleted or reverted their keys since")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		c, cl, err := m.openAuditor(cmd)
		if err != nil {
			return err
		}
		defer cl.Close()
		r := struct {
			Keys    []salvagedWrite `json:"keys"`
			Open    int             `json:"need_a_person"`
			Unnamed int             `json:"unnamed"`
		}{Keys: []salvagedWrite{}}
		files := make([]*salvage.File, len(paths))
		for i, path := range paths {
			if files[i], err = readSalvage(c, path); err != nil {
				return err
			}
			files[i].IsUndeleted = *isUndeleted
			r.Unnamed += len(files[i].Unnamed)
		}
		outcomes, err := salvage.Apply(c, files, func(op client.Op) (*client.Result, error) { return cl.Do(cmd.Context(), op) })
		if err != nil {
			return fmt.Errorf("stopped after %d keys, and is safe to run again: %w", len(outcomes), err)
		}
		for _, o := range outcomes {
			if r.Keys = append(r.Keys, describeLost(c, o)); o.Verdict.NeedsPerson() {
				r.Open++
			}
		}
		text := listSalvaged(r.Keys) + fmt.Sprintf("Of %d keys, %d need a person.\n", len(r.Keys), r.Open) + describeUnnamed(r.Unnamed)
		if err := cli.Report(cmd, r, text); err != nil || r.Open == 0 {
			return err
		}
		return cli.Finding(exitError)
	}
	return cmd
}

func salvageSignOffCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "sign-off DATA/salvage/FILE...", Short: "Tell a server that its firm has dealt with salvage files", Args: cobra.MinimumNArgs(1),
		Long: "Run this on the server's machine, as its user. It may be serving. Each file is renamed, not deleted.",
	})
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		var r struct {
			Files []string `json:"signed_off"`
		}
		for _, path := range paths {
			renamed, err := salvage.SignOff(path)
			if err != nil {
				return err
			}
			r.Files = append(r.Files, renamed)
		}
		return cli.Report(cmd, r, "Signed off, and kept as:\n  "+strings.Join(r.Files, "\n  ")+"\n")
	}
	return cmd
}
