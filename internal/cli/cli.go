// Package cli is what the commands share that knows nothing of the store:
// flags, settings, files, reports and logs.
//
// It holds every command to one rule: nothing is empty by accident. An unset variable in a script
// or template gives an empty flag, argument, setting or variable, or makes a flag swallow the next.
// Each of those is refused, and never taken as a wish for the default.
package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"
)

// A UsageError is a mistake in the command line or the settings.
type UsageError string

func (e UsageError) Error() string { return string(e) }

// A Finding ends a command that has already reported it, with that exit status.
type Finding int

func (f Finding) Error() string { return fmt.Sprint("exit status ", int(f)) }

// Execute runs the command that args choose, and returns it. Whatever fails before that begins is a [UsageError].
func Execute(ctx context.Context, root *cobra.Command, args []string) (*cobra.Command, error) {
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetArgs(args)
	guardFlags(root, args)
	began := false
	root.PersistentPreRunE = func(cmd *cobra.Command, arguments []string) error {
		if err := errors.Join(checkArguments(cmd, arguments), applyVariables(cmd), applySettings(cmd)); err != nil {
			return err
		}
		err := errors.Join(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		began = err == nil
		if cmd.Annotations[readsInput] == "" {
			catchInterrupts(cmd)
		}
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err != nil && !began {
		err = UsageError(err.Error())
	}
	return cmd, err
}

// AddGroup adds commands that the help lists under a title.
func AddGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

func annotate(cmd *cobra.Command, name, value string) {
	if cmd.Annotations == nil {
		cmd.Annotations = map[string]string{}
	}
	cmd.Annotations[name] = value
}
