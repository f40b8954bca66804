package cli

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// The annotations that this file puts on flags and commands.
const (
	mayBeEmpty   = "may be empty"
	fromVariable = "from variable"
)

// Required adds a string flag that must be given.
func Required(cmd *cobra.Command, value *string, name, usage string) {
	cmd.Flags().StringVar(value, name, "", usage+" (required)")
	_ = cmd.MarkFlagRequired(name) // fails only if there is no such flag
}

// WithVariable adds a string flag for which the environment can stand in: LEDGERWATCH_TLS_CA for --tls-ca.
func WithVariable(cmd *cobra.Command, value *string, name, otherwise, usage string) {
	variable := "LEDGERWATCH_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
	cmd.Flags().StringVar(value, name, otherwise, usage+", or $"+variable)
	_ = cmd.Flags().SetAnnotation(name, fromVariable, []string{variable}) // fails only if there is no such flag
}

// checkArguments refuses an empty argument, unless it is a [Value], which judges itself.
func checkArguments(cmd *cobra.Command, args []string) error {
	if cmd.Name() == cobra.ShellCompRequestCmd { // a shell asks how to complete an empty word
		return nil
	}
	for i, arg := range args {
		if arg == "" && cmd.Annotations[mayBeEmpty] != strconv.Itoa(i) {
			return fmt.Errorf("argument %d is empty, as when a variable is unset", i+1)
		}
	}
	return nil
}

// applyVariables sets the flags that the command line left out from the environment.
func applyVariables(cmd *cobra.Command) (failed error) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		for _, variable := range f.Annotations[fromVariable] {
			value, set := os.LookupEnv(variable)
			if !set || f.Changed {
				continue
			}
			if err := cmd.Flags().Set(f.Name, value); err != nil {
				failed = fmt.Errorf("$%s: %w", variable, err)
			}
		}
	})
	return failed
}

// guardFlags guards each flag that takes a value, in a command and all below it.
func guardFlags(cmd *cobra.Command, args []string) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.NoOptDefVal == "" {
			f.Value = &guarded{f.Value, args}
		}
		if f.DefValue == "0s" || f.DefValue == "[]" { // pflag leaves these out of the help only for its own types
			f.DefValue = ""
		}
	})
	for _, below := range cmd.Commands() {
		guardFlags(below, args)
	}
}

// guarded is a flag's value that refuses slips, wherever its text comes from.
type guarded struct {
	pflag.Value
	args []string // the whole command line
}

var (
	likeAFlag    = regexp.MustCompile(`^--?[a-z]`)
	integerType  = regexp.MustCompile(`^u?int\d*$`)
	leadingZeros = regexp.MustCompile(`^0+(\d)`)
)

func (g *guarded) Set(text string) error {
	switch {
	case text == "":
		return errors.New("it is empty, as when a variable is unset: give a value, or leave it out altogether")
	case likeAFlag.MatchString(text) && slices.Contains(g.args, text):
		return errors.New("that is another flag, so this one's value is missing; if it is the value, join the two with =")
	case integerType.MatchString(g.Type()):
		text = leadingZeros.ReplaceAllString(text, "$1") // pflag would read 010 as eight
	}
	return g.Value.Set(text)
}
