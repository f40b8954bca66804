package main

import (
	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/council"
)

func councilCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "council --charter FILE --data DIR", Short: "Run a firm's councillor", Args: cobra.NoArgs,
		Long: `Run the councillor whose key is in DIR, until interrupted. Each firm runs one, best on a
machine of its own. The council orders amendments, and changes of a shard's members. Calls
do not pass through it, but no server is replaced unless over two thirds of it are up.

Never back up, copy or roll back DIR: a councillor on an old disk counts as faulty.
If DIR is lost, run "council init" again, and have the firms sign "rotate-key".`,
	}
	var cfg council.Config
	var charterPath string
	d := cli.DaemonFlags(cmd)
	charterFlag(cmd, &charterPath)
	routesFlag(cmd, &cfg.Routes)
	listenFlag(cmd, &cfg.Listen)
	cli.Required(cmd, &cfg.Dir, "data", "the `DIR` that \"council init\" made")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if cfg.Charter, err = readCharter(charterPath); err != nil {
			return err
		}
		cfg.Logger = d.Logger()
		return d.Run(cli.StopPatience, func() error { return council.Run(cmd.Context(), cfg) })
	}
	cmd.AddCommand(councilInitCommand())
	return cmd
}

func councilInitCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "init --data DIR", Short: "Make a councillor's data directory and key, and print its public key", Args: cobra.NoArgs,
		Long: `Make a councillor's key in DIR, which must be new or empty, and print the public key for
the charter. If DIR is a councillor's already, this only prints that one's key.`,
	})
	var dir string
	cli.ConfigurableAs(cmd, "council")
	cli.Required(cmd, &dir, "data", "the `DIR` for the councillor's key and log")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		public, err := council.Init(dir)
		if err != nil {
			return err
		}
		return cli.Report(cmd, map[string]string{"data": dir, "public_key": public.String()}, public.String()+"\n")
	}
	return cmd
}
