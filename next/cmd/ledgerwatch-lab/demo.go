package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/next/internal/lab/demo"
)

func demoCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a lie be refused and its teller proven guilty, and an honest server be suspected and cleared",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if dir, err = emptyDir(dir, "demo"); err != nil {
				return err
			}
			return demo.Run(cmd.Context(), dir, cmd.OutOrStdout())
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "where to leave the files (default a new temporary directory)")
	return cmd
}

// emptyDir checks that a directory has nothing in it, or makes a temporary one if none is named.
func emptyDir(dir, purpose string) (string, error) {
	if dir == "" {
		return os.MkdirTemp("", "ledgerwatch-"+purpose+"-")
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return "", fmt.Errorf("%s is not empty: choose a new directory, or leave out --dir", dir)
	}
	return dir, nil
}
