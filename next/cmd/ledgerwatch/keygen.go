package main

import (
	"github.com/spf13/cobra"

	"quayside.example/ledgerwatch/internal/cli"
	"quayside.example/ledgerwatch/internal/keyfile"
	"quayside.example/ledgerwatch/keys"
)

func keygenCommand() *cobra.Command {
	cmd := cli.Reporting(&cobra.Command{
		Use: "keygen FILE", Short: "Make a private key, and print its public key", Args: cobra.ExactArgs(1),
		Long: `Make a private key in a new FILE, and print the public key for the charter.
Every firm, server and client needs its own. Make it on the machine that will use
it: whoever holds a server's key can sign a proof against that server.`,
	})
	// This recovers a public key that was not noted. Off by default, as the command is for making keys. Give it for a key that exists.
	// Nothing was measured, and it has no journal entry.
	show := cmd.Flags().Bool("show", false, "make nothing, and print the public key of the one in FILE")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		var key *keys.Private
		if *show {
			key, err = keyfile.Read(args[0])
		} else {
			key = keyfile.Generate()
			err = keyfile.Write(args[0], key)
		}
		if err != nil {
			return err
		}
		public := key.Public().String()
		return cli.Report(cmd, map[string]string{"file": args[0], "public_key": public}, public+"\n")
	}
	return cmd
}
