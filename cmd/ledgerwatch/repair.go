package main

import (
	"cmp"
	"fmt"
	"strings"

	"quayside.example/ledgerwatch/client"
)

// describeDiscards lists the writes that replicas have given up.
func describeDiscards(d *client.Discards) string {
	text := "No write has been discarded so far"
	if len(d.Writes) > 0 {
		text = "These writes were DISCARDED"
	}
	text += fmt.Sprintf(" in the shards that it has held, by the word of %s.\n", cmp.Or(strings.Join(d.Asked, ", "), "nobody"))
	for _, w := range d.Writes {
		text += fmt.Sprintf("  key %q: %s\n", w.Key, w.Write)
		switch {
		case !w.Checked:
			text += "    Its history could not be searched from here, so the write may have survived.\n"
		case w.Revision == 0:
			text += "    The key is now absent. To write it again: --if-absent\n"
		default:
			text += fmt.Sprintf("    To write it again: --if-revision %d\n", w.Revision)
		}
		for _, since := range w.Since {
			text += fmt.Sprintf("    MAY BE WRONG, as it was decided without that: revision %d: %s\n", since.Revision, since)
		}
	}
	if d.Cut {
		text += "A branch was so long that its oldest writes may be missing here.\n"
	}
	if len(d.Silent) > 0 {
		text += fmt.Sprintf("There was no answer from %s, which may know of more.\n", strings.Join(d.Silent, ", "))
	}
	return text
}

// describeSteps numbers the steps that follow a proof.
func describeSteps(steps []string) string {
	text := "To put this right:\n"
	for i, step := range steps {
		text += fmt.Sprintf("  %d. %s\n", i+1, step)
	}
	return text
}
