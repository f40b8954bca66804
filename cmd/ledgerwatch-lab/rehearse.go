package main

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/lab/rehearse"
)

var procedures = map[string]func(context.Context, rehearse.Options) error{
	"upgrade": rehearse.Upgrade,
	"rolling": rehearse.Rolling,
	"restore": rehearse.Restore,
	"recover": rehearse.Recover,
	"migrate": rehearse.Migrate,
	"firms":   rehearse.Firms,
}

func rehearseCommand() *cobra.Command {
	var o rehearse.Options
	names := slices.Sorted(maps.Keys(procedures))
	cmd := &cobra.Command{
		Use:       "rehearse " + strings.Join(names, "|"),
		Short:     "Play a documented procedure on a local union under load, and exit 0 only if it goes as documented",
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		ValidArgs: names,
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if o.Dir, err = emptyDir(o.Dir, "rehearsal"); err != nil {
				return err
			}
			o.Out = cmd.OutOrStdout()
			return procedures[args[0]](cmd.Context(), o)
		},
	}
	cmd.Flags().StringVar(&o.Dir, "dir", "", "where to leave the files (default a new temporary directory)")
	cmd.Flags().StringVar(&o.Previous, "previous", "", "a directory with the programs to upgrade from: ead48d02 for rolling, 63a61d31 for upgrade (default: build them from the source's history)")
	return cmd
}
