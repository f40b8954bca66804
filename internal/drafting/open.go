package drafting

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/charter"
)

// OpenKeys says in sentences, for those who are to sign some rules, which keys those leave open to every client.
func OpenKeys(rules []charter.Rule) []string {
	everyone := map[string][]string{}
	for _, r := range rules {
		everyone[r.Prefix] = nil
		for right, names := range r.Holders() {
			if slices.Contains(*names, charter.Everyone) {
				everyone[r.Prefix] = append(everyone[r.Prefix], charter.Right(right).String())
			}
		}
	}
	return Open(everyone)
}

// Open says in sentences which keys are open to every client. It is given, for each rule's prefix, the
// verbs for what that rule lets everyone do. It also names each rule that [Prefix] would have refused.
func Open(everyone map[string][]string) []string {
	verbs := map[string][]string{"": {"read", "write"}} // unless a rule has that prefix
	maps.Copy(verbs, everyone)
	prefixes := slices.Sorted(maps.Keys(verbs))
	var sentences []string
	for i, prefix := range prefixes {
		if len(verbs[prefix]) == 0 {
			continue
		}
		sentence := "Every client of every firm may " + join(verbs[prefix], "and") + " every key"
		if prefix != "" {
			sentence += fmt.Sprintf(" that starts with %+q", prefix)
		}
		if longer := nextLonger(prefix, prefixes[i+1:]); len(longer) > 0 {
			sentence += ", unless the rule for " + join(longer, "or") + " applies"
		}
		sentences = append(sentences, sentence+".")
	}
	if len(sentences) == 0 {
		sentences = append(sentences, "No key is open to every client.")
	}
	for _, prefix := range prefixes {
		if err := Prefix(prefix); err != nil {
			sentences = append(sentences, fmt.Sprintf("Warning: %v.", err))
		}
	}
	return sentences
}

// nextLonger quotes the prefixes that extend one, with no other between. It is given all that sort after that one.
func nextLonger(prefix string, after []string) (quoted []string) {
	var last string
	for _, longer := range after {
		if !strings.HasPrefix(longer, prefix) {
			break
		}
		if last == "" || !strings.HasPrefix(longer, last) {
			quoted, last = append(quoted, fmt.Sprintf("%+q", longer)), longer
		}
	}
	return quoted
}

func join(words []string, conjunction string) string {
	last := len(words) - 1
	if last == 0 {
		return words[0]
	}
	return strings.Join(words[:last], ", ") + " " + conjunction + " " + words[last]
}
