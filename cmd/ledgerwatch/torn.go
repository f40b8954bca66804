package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/reference"
)

type tornReport struct {
	After     uint64           `json:"after,string"`
	Through   uint64           `json:"through,string"`
	Checked   int              `json:"checked"`
	Torn      []tornTxn        `json:"torn"`
	Unchecked []uncheckedShard `json:"unchecked,omitempty"`
}

type uncheckedShard struct {
	Shard   charter.Shard `json:"shard"`
	Through uint64        `json:"through,string"`
}

type tornTxn struct {
	ID       string          `json:"id"`
	Revision uint64          `json:"revision,string"`
	Writer   string          `json:"writer"`
	Kept     []keptWrite     `json:"kept"`
	Lost     []charter.Shard `json:"lost_shards,omitempty"`
	Unsure   []charter.Shard `json:"unsure_shards,omitempty"`
}

type keptWrite struct {
	Op  string `json:"op"`
	Key []byte `json:"key_base64"`
	By  int64  `json:"by,string,omitempty"`
}

func tornCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "torn --charter FILE --key FILE", Short: "List the transactions of which a disaster has left only a part", Args: cobra.NoArgs,
		Long: `After a restore, or a "recover" that has lost writes, list each transaction that has its writes
on some shards and not on others. This reads the histories of all keys, and changes nothing.
It needs no gateway, but every shard must serve, and the client must be able to read every key.
The exit status is 1 if any transaction is torn, or may be.`,
	})
	m := memberFlags(cmd, charter.Client)
	since := cmd.Flags().Time("since", time.Time{}, []string{time.RFC3339}, "look only from this `TIME` on, like 2027-01-31T09:00:00Z (default: all history, since a torn transaction can be older than the backups)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		c, cl, err := m.openAuditor(cmd)
		if err != nil {
			return err
		}
		defer cl.Close()
		search, err := cl.Torn(cmd.Context(), uint64(reference.TimeOf(*since)))
		if err != nil {
			return err
		}
		r := tornReport{After: search.After, Through: search.Through, Checked: search.Checked, Torn: []tornTxn{}}
		for _, tear := range search.Tears {
			r.Torn = append(r.Torn, describeTear(c, tear))
		}
		for _, shard := range slices.Sorted(maps.Keys(search.Unchecked)) {
			r.Unchecked = append(r.Unchecked, uncheckedShard{shard, search.Unchecked[shard]})
		}
		if err := cli.Report(cmd, r, r.text()); err != nil || len(r.Torn) == 0 {
			return err
		}
		return cli.Finding(exitError)
	}
	return cmd
}

func describeTear(c *charter.Charter, tear client.Tear) tornTxn {
	first := tear.Kept[0]
	t := tornTxn{ID: first.Transaction().String(), Revision: tear.Revision, Lost: tear.Lost, Unsure: tear.Unsure}
	if writer := c.Member(first.Write.Client); writer != nil {
		t.Writer = writer.Name
	}
	for _, v := range tear.Kept {
		t.Kept = append(t.Kept, keptWrite{v.Part.Action.Op.String(), v.Write.Key, v.Part.Action.By})
	}
	return t
}

func (r *tornReport) text() string {
	var b strings.Builder
	when := func(revision uint64) string { return reference.Time(revision).Wall().Format(time.RFC3339) }
	torn := len(slices.DeleteFunc(slices.Clone(r.Torn), func(t tornTxn) bool { return len(t.Lost) == 0 }))
	fmt.Fprintf(&b, "Of %d transactions that wrote to several shards since %s, %d are torn.\n", r.Checked, when(r.After), torn)
	if unsure := len(r.Torn) - torn; unsure > 0 {
		fmt.Fprintf(&b, "Of %d others it cannot be told, since a delete that finds nothing leaves no version.\n", unsure)
	}
	for _, u := range r.Unchecked {
		fmt.Fprintf(&b, "Shard %d is checked only after %s: some earlier versions have expired, or were lost.\n", u.Shard, when(u.Through))
	}
	for _, t := range r.Torn {
		fmt.Fprintf(&b, "\nTransaction %s of %s, at revision %d (%s)\n", t.ID, t.Writer, t.Revision, when(t.Revision))
		for _, w := range t.Kept {
			if w.Op == client.Add.String() {
				fmt.Fprintf(&b, "  kept    add %d to %+q\n", w.By, w.Key)
			} else {
				fmt.Fprintf(&b, "  kept    %s %+q\n", w.Op, w.Key)
			}
		}
		for _, shard := range t.Lost {
			fmt.Fprintf(&b, "  lost    its writes on shard %d\n", shard)
		}
		for _, shard := range t.Unsure {
			fmt.Fprintf(&b, "  unsure  its deletes on shard %d are lost, unless they found nothing to delete\n", shard)
		}
	}
	return b.String()
}
