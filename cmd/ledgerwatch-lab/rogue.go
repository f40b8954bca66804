package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/council"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/server"
	"quayside.example/ledgerwatch/keys"
)

func roguesCommand() *cobra.Command {
	var asJSON bool
	cmd := &cobra.Command{
		Use:   "rogues",
		Short: "List the ways in which a rogue server or gateway can misbehave, and how each must end",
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
	if name != rogue.Honest && !rogue.IsPlot(name) && !slices.ContainsFunc(behaviours, func(b rogue.Behaviour) bool { return b.Name == name }) {
		return fmt.Errorf("there is no behaviour %q: see `ledgerwatch-lab rogues`", name)
	}
	return nil
}

// serveRogueCommand is what the lab runs in place of `ledgerwatch serve`.
func serveRogueCommand() *cobra.Command {
	cfg := server.Config{Logger: logger()}
	flags := map[string]*string{"data": &cfg.Dir, "listen": &cfg.Listen, "routes": &cfg.Routes}
	return impostor(lab.RogueCommand, flags, func(ctx context.Context, c *charter.Charter, key *keys.Private, orders string) error {
		cfg.Charter, cfg.Key = c, key
		return rogue.Run(ctx, cfg, orders)
	})
}

// rogueGatewayCommand is what the lab runs in place of `ledgerwatch gateway`.
func rogueGatewayCommand() *cobra.Command {
	var cfg gateway.Config
	flags := map[string]*string{"data": &cfg.Dir, "etcd": &cfg.Etcd, "http": &cfg.HTTP, "routes": &cfg.Routes}
	return impostor(lab.RogueGatewayCommand, flags, func(ctx context.Context, c *charter.Charter, key *keys.Private, orders string) error {
		cfg.Charter, cfg.Key, cfg.Logger, cfg.Timeout = c, key, logger(), gateway.DefaultTimeout
		rogue.Corrupt(ctx, c, key, orders, cfg.Logger)
		g, err := gateway.Open(cfg)
		if err != nil {
			return err
		}
		return g.Run(ctx)
	})
}

// rogueCouncilCommand is what the lab runs in place of `ledgerwatch council`.
func rogueCouncilCommand() *cobra.Command {
	cfg := council.Config{Logger: logger()}
	var charterFile, orders string
	cmd := &cobra.Command{Use: lab.RogueCouncilCommand, Hidden: true, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		text, err := os.ReadFile(charterFile)
		if err != nil {
			return err
		}
		if cfg.Charter, err = charter.Parse(text); err != nil {
			return err
		}
		cfg.Wall = rogue.WallClock(cmd.Context(), orders, cfg.Logger)
		return council.Run(cmd.Context(), cfg)
	}}
	for name, value := range map[string]*string{"charter": &charterFile, "orders": &orders, "data": &cfg.Dir, "listen": &cfg.Listen, "routes": &cfg.Routes} {
		cmd.Flags().StringVar(value, name, "", "")
	}
	return cmd
}

// impostor returns a hidden command that takes a member's flags, some others, and --orders.
func impostor(use string, flags map[string]*string, run func(ctx context.Context, c *charter.Charter, key *keys.Private, orders string) error) *cobra.Command {
	var charterFile, keyFile, orders string
	cmd := &cobra.Command{Use: use, Hidden: true, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		cfg, err := client.ReadConfig(charterFile, keyFile)
		if err != nil {
			return err
		}
		return run(cmd.Context(), cfg.Charter, cfg.Key, orders)
	}}
	flags["charter"], flags["key"] = &charterFile, &keyFile
	for name, value := range flags {
		cmd.Flags().StringVar(value, name, "", "as for ledgerwatch")
	}
	cmd.Flags().StringVar(&orders, "orders", "", "the file that names a behaviour")
	return cmd
}

var behaviours = slices.Concat(rogue.Behaviours(), rogue.LiesToReaders(), rogue.LiesToPayers(), rogue.Ruses())
