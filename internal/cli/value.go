package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/spf13/cobra"
)

// A Value is what a command is to write to a record: one of its arguments, or else its standard input.
type Value struct {
	cmd          *cobra.Command
	input        func(io.Reader) io.Reader
	index, limit int
	allowEmpty   bool
}

// ValueFlags makes a command's argument at an index a value, and gives the command the flag --allow-empty.
// Standard input may have up to limit bytes.
func ValueFlags(cmd *cobra.Command, index, limit int) *Value {
	v := &Value{cmd: cmd, input: Input(cmd), index: index, limit: limit}
	// This stores a record that has no content. Off by default, as an unset variable would then erase a value. Give it for a key that
	// is only a marker. There is no gain to measure (journal/bugs/bug-l210-empty-by-accident.md).
	cmd.Flags().BoolVar(&v.allowEmpty, "allow-empty", false, "write the value even if it is empty, or only the end of a line")
	annotate(cmd, mayBeEmpty, strconv.Itoa(index))
	return v
}

// Read returns the value.
func (v *Value) Read(args []string) (value []byte, err error) {
	if v.index < len(args) && args[v.index] == "-" {
		return nil, UsageError("a dash may mean standard input or itself, so nothing was written: leave it out to read standard input, which may hold a dash")
	} else if v.index < len(args) {
		catchInterrupts(v.cmd)
		value = []byte(args[v.index])
	} else if value, err = ReadAll("the value", v.input(v.cmd.InOrStdin()), v.limit); errors.Is(err, ErrTooLarge) {
		return nil, fmt.Errorf("%w (%d MiB), so split it over several keys; nothing was written", err, v.limit>>20)
	} else if err != nil {
		return nil, err
	}
	// echo adds the end of a line even to a variable that is unset.
	if slices.Contains([]string{"", "\n", "\r\n"}, string(value)) && !v.allowEmpty {
		return nil, UsageError("the value is empty, as when a variable is unset, so nothing was written: give --allow-empty if you mean that")
	}
	return value, nil
}
