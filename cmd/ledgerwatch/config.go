package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
)

const maxConfig = 1 << 20

// configurable gives a command the --config flag that [configure] obeys.
func configurable(cmd *cobra.Command) {
	cmd.Flags().String("config", "", "a `FILE` with a line like \"data = /var/lib/ledgerwatch\" for each flag that is not given here")
}

// configure sets the flags that the command line left out from the configuration
// file, if there is one.
func configure(cmd *cobra.Command) error {
	flags := cmd.Flags()
	if !flags.Changed("config") {
		return nil
	}
	path, _ := flags.GetString("config")
	file, err := readFile("the configuration", path, maxConfig)
	if err != nil {
		return err
	}
	seen := map[string]bool{"config": true}
	for i, line := range strings.Split(string(file), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		name, value, ok := strings.Cut(line, "=")
		name = strings.TrimSpace(name)
		if !ok || flags.Lookup(name) == nil || seen[name] {
			return fmt.Errorf("%s, line %d: write NAME = VALUE, once for each of the flags of `%s`", path, i+1, cmd.CommandPath())
		}
		if seen[name] = true; flags.Changed(name) {
			continue
		}
		if err := flags.Set(name, strings.TrimSpace(value)); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
	}
	return nil
}
