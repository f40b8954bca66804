package main

import (
	"fmt"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// Scripts take 0 for a conviction, so nothing else may exit with it: not even --help or --version.
const (
	exitGuilty = iota
	exitInvalid
	exitNoVerdict
	exitGenuine
)

// A report is the verdict, in the form that --json prints.
type report struct {
	Verdict string             `json:"verdict"` // guilty, genuine, open, cleared, unbalanced, incomplete, invalid or none
	Kind    string             `json:"kind,omitempty"`
	Server  string             `json:"server,omitempty"`
	Firm    string             `json:"firm,omitempty"`
	Guilt   *guilty            `json:"guilt,omitempty"`
	History *evidence.Timeline `json:"history,omitempty"`
	Exports []*export.Report   `json:"exports,omitempty"`
	// Whole says whether exports of parts have all shards in full, as of one revision.
	Whole    *bool    `json:"whole,omitempty"`
	parts    parts    // the exports
	Holding  []string `json:"value_revisions,omitzero"`     // with --value
	Untested []string `json:"untested_revisions,omitempty"` // with --value: those that come with no salt
	Unproven []string `json:"unproven_revisions,omitempty"` // with --value: those that only a receipt from before rules 4 names
	Text     string   `json:"text"`
	Exit     int      `json:"exit"`
}

type guilty struct {
	Shard    charter.Shard `json:"shard"`
	Position uint64        `json:"position"`
	Where    string        `json:"where"`
	After    string        `json:"after,omitempty"`
	Signed   string        `json:"signed"`
	Required string        `json:"required"`
}

func genuine(c *charter.Charter, v *evidence.Verdict) report {
	server := c.Member(v.Server)
	r := report{Verdict: "genuine", Exit: exitGenuine, Kind: v.Kind.String(), Server: server.Name, Firm: c.FirmName(server.Firm), History: v.Timeline, Text: v.Text}
	switch g := v.Guilt; {
	case g != nil:
		r.Verdict, r.Exit = "guilty", exitGuilty
		r.Guilt = &guilty{Shard: g.Shard, Position: g.Position, Where: g.Where, After: g.After, Signed: g.Signed, Required: g.Required}
	case v.Open:
		r.Verdict = "open"
	case v.Kind == evidence.KindChallenge:
		r.Verdict = "cleared"
	}
	return r
}

func notValid(err error) report {
	return report{Verdict: "invalid", Exit: exitInvalid, Text: fmt.Sprintf(
		"INVALID: %v.\nThis shows nothing about any server. Check the charter, or get the file again from its source.", err)}
}

func noVerdict(err error) report {
	return report{Verdict: "none", Exit: exitNoVerdict, Text: "NO VERDICT: " + err.Error()}
}

// incomplete takes the status of a success from a report on genuine files that leave out a part of what was asked about.
func (r report) incomplete() report {
	r.Verdict, r.Exit = "incomplete", exitNoVerdict
	return r
}

// withValue adds which of the stored values had the data of a file, if one is given.
func (r report) withValue(values []evidence.StoredValue, path string) report {
	if path == "" {
		return r
	}
	data, err := read(path, reference.MaxValue)
	if err != nil {
		return noVerdict(err)
	}
	r.Holding = []string{}
	for _, v := range values {
		switch {
		case v.Matches(data) && v.IsUnproven:
			r.Unproven = append(r.Unproven, fmt.Sprint(v.Revision))
			r.Text += fmt.Sprintf("\nThe value in %s is the one in the request. To prove that it was put, give --value with the key's history.", path)
		case v.Matches(data):
			r.Holding = append(r.Holding, fmt.Sprint(v.Revision))
			r.Text += fmt.Sprintf("\nThe value in %s is the one that was put at revision %d.", path, v.Revision)
		case v.Salt == evidence.Salt{}:
			r.Untested = append(r.Untested, fmt.Sprint(v.Revision))
		}
	}
	if len(r.Untested) > 0 {
		r.Text += fmt.Sprintf("\nOf the %d values here, %d come with no salt, and could NOT BE COMPARED with %s. A write's own receipt has its salt.", len(values), len(r.Untested), path)
	} else if len(r.Holding)+len(r.Unproven) == 0 {
		r.Text += fmt.Sprintf("\nThe value in %s matches NONE that is shown here, by the salts that the file gives. Every byte counts, a final newline too.", path)
	}
	return r
}
