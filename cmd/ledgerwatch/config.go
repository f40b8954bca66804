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

// settingsOf is the annotation that names the command whose configuration file another reads.
const settingsOf = "settings of"

// configurableAs is [configurable] with another command's file. Lines that are for that one alone are skipped.
func configurableAs(cmd *cobra.Command, other string) {
	cmd.Flags().String("config", "", "the `FILE` of settings that "+other+" takes, for each flag that is not given here")
	cmd.Annotations = map[string]string{settingsOf: other}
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
	owner := cmd
	if other := cmd.Annotations[settingsOf]; other != "" {
		if owner, _, err = cmd.Root().Find([]string{other}); err != nil {
			return err
		}
	}
	seen := map[string]bool{"config": true}
	for i, line := range strings.Split(string(file), "\n") {
		if line = strings.TrimSpace(line); line == "" || line[0] == '#' {
			continue
		}
		name, value, ok := strings.Cut(line, "=")
		name = strings.TrimSpace(name)
		if !ok || owner.Flags().Lookup(name) == nil || seen[name] {
			return fmt.Errorf("%s, line %d: write NAME = VALUE, once for each of the flags of `%s`", path, i+1, owner.CommandPath())
		}
		if seen[name] = true; flags.Changed(name) || flags.Lookup(name) == nil {
			continue
		}
		if err := flags.Set(name, strings.TrimSpace(value)); err != nil {
			return fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
	}
	return nil
}
