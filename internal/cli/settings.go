package cli

import (
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"gopkg.in/ini.v1"

	"quayside.example/ledgerwatch/internal/textfile"
)

const maxSettings = 1 << 20

// settingsOf is the annotation that names the command whose settings another reads.
const settingsOf = "settings of"

// Configurable gives a command the flag --config, for a file of settings.
func Configurable(cmd *cobra.Command) {
	cmd.Flags().String("config", "", "a `FILE` with a line like \"data = /var/lib/ledgerwatch\" for each flag that is not given here")
}

// ConfigurableAs is [Configurable] with another command's file. Lines that are for that one alone are skipped.
func ConfigurableAs(cmd *cobra.Command, other string) {
	cmd.Flags().String("config", "", "the `FILE` of settings that "+other+" takes, for each flag that is not given here")
	annotate(cmd, settingsOf, other)
}

var lineEnd = regexp.MustCompile(`\r\n?|\n`)

// applySettings sets the flags that the command line left out from the file of settings, if there is one.
func applySettings(cmd *cobra.Command) error {
	flags := cmd.Flags()
	if !flags.Changed("config") {
		return nil
	}
	path, _ := flags.GetString("config")
	file, err := ReadFile("the configuration", path, maxSettings)
	if err != nil {
		return err
	}
	owner := cmd
	if other := cmd.Annotations[settingsOf]; other != "" {
		if owner, _, err = cmd.Root().Find([]string{other}); err != nil {
			return err
		}
	}
	lineOf := map[string]int{}
	for i, line := range lineEnd.Split(string(textfile.Decode(file)), -1) {
		name, value, err := parseSetting(line)
		switch {
		case err != nil:
		case name == "":
			continue
		case name == "config" || name == "help" || owner.Flags().Lookup(name) == nil:
			err = fmt.Errorf("there is no setting %+.40q: the names are those of the flags of `%s`, without the leading dashes", name, owner.CommandPath())
		case lineOf[name] != 0:
			err = fmt.Errorf("%s is set on line %d too: keep one of them", name, lineOf[name])
		case flags.Lookup(name) != nil && !flags.Changed(name):
			err = flags.Set(name, value)
		}
		if err != nil {
			return fmt.Errorf("%s, line %d: %w", path, i+1, err)
		}
		lineOf[name] = i + 1
	}
	return nil
}

// syntax keeps # and ; within a value, and a backslash at its end, since paths have those.
var syntax = ini.LoadOptions{KeyValueDelimiters: "=", SpaceBeforeInlineComment: true, IgnoreContinuation: true}

// slips are values that are almost surely not meant as they stand. As a path, each would name a new, empty folder.
var slips = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{regexp.MustCompile(`^["'\p{Pi}\p{Pf}]|["'\p{Pi}\p{Pf}]$`), "has a stray quote: use a pair of plain ones, or none"},
	{regexp.MustCompile(`^~|\$[{(\pL_]|\{\{|%\w+%`), "has a variable or a ~, and nothing is expanded here: write it out"},
	{regexp.MustCompile(`[\pC\x{FFFD}]`), "has a character that is invisible, or is not in UTF-8: type it again, and save the file as UTF-8"},
}

// parseSetting reads one line. The name is empty for a blank line or a comment.
// The library is given a line at a time, because it does not say where a mistake is.
func parseSetting(line string) (name, value string, err error) {
	// It also sees a comment only after a space.
	file, err := ini.LoadSources(syntax, []byte(strings.NewReplacer("\t", " ", "\u00a0", " ").Replace(line)))
	if err != nil {
		return "", "", fmt.Errorf("write NAME = VALUE, and not %+.40q", line)
	}
	if len(file.Sections()) > 1 {
		return "", "", errors.New("there are no sections: give each server or gateway a file of its own")
	}
	keys := file.Section("").Keys()
	if len(keys) == 0 {
		return "", "", nil
	}
	name, value = keys[0].Name(), keys[0].Value()
	if strings.HasPrefix(value, "#") || strings.HasPrefix(value, ";") { // a comment where the value should be
		value = ""
	}
	for _, slip := range slips {
		if slip.pattern.MatchString(value) {
			return "", "", fmt.Errorf("the value %+.200q %s", value, slip.cause)
		}
	}
	return name, value, nil
}
