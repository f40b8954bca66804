package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/lab/demo"
)

func demoCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a lie be refused and its teller proven guilty, and an honest server be suspected and cleared",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if dir == "" {
				if dir, err = os.MkdirTemp("", "ledgerwatch-demo-"); err != nil {
					return err
				}
			} else if entries, _ := os.ReadDir(dir); len(entries) > 0 {
				return fmt.Errorf("%s is not empty: choose a new directory, or leave out --dir", dir)
			}
			return demo.Run(cmd.Context(), dir, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "where to leave the files (default a new temporary directory)")
	return cmd
}
