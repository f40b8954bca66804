package main

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/server"
)

func roguesCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "rogues",
		Short: "List the ways in which a rogue server can misbehave, and how each must end",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if asJSON {
				var list []map[string]string
				for _, b := range behaviours {
					list = append(list, map[string]string{"name": b.Name, "ends": b.Ends, "summary": b.Summary})
				}
				return json.NewEncoder(cmd.OutOrStdout()).Encode(list)
			}
			table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, b := range behaviours {
				fmt.Fprintf(table, "%s\t%s\t%s\n", b.Name, b.Ends, b.Summary)
			}
			return table.Flush()
		},
	}
	// JSON can be parsed. Off by default, as people read the list. Give it in scripts. Nothing was measured, and it has no journal entry.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func checkBehaviour(name string) error {
	if name != rogue.Honest && name != rogue.Collude && !slices.ContainsFunc(behaviours, func(b rogue.Behaviour) bool { return b.Name == name }) {
		return fmt.Errorf("there is no behaviour %q: see `ledgerwatch-lab rogues`", name)
	}
	return nil
}

// serveRogueCommand is what the lab runs in place of `ledgerwatch serve`.
func serveRogueCommand() *cobra.Command {
	cfg := server.Config{Logger: logger()}
	var charterFile, keyFile, orders string
	cmd := &cobra.Command{
		Use:    lab.RogueCommand,
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			file, err := os.ReadFile(charterFile)
			if err != nil {
				return err
			}
			if cfg.Charter, err = charter.Parse(file); err != nil {
				return err
			}
			if cfg.Key, err = keyfile.Read(keyFile); err != nil {
				return err
			}
			return rogue.Run(cmd.Context(), cfg, orders)
		},
	}
	for name, value := range map[string]*string{"charter": &charterFile, "key": &keyFile, "data": &cfg.Dir, "listen": &cfg.Listen, "routes": &cfg.Routes} {
		cmd.Flags().StringVar(value, name, "", "as for ledgerwatch serve")
	}
	cmd.Flags().StringVar(&orders, "orders", "", "the file that names a behaviour")
	return cmd
}

var behaviours = slices.Concat(rogue.Behaviours(), rogue.LiesToReaders(), rogue.LiesToPayers())
