// Ledgerwatch-verify gives the verdict on an evidence file. It reads the files
// that it is given and nothing else, and links no network or storage code.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/pasted"
	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/replica"
)

const usage = `Usage: ledgerwatch-verify --charter FILE [--json] EVIDENCE [ANSWER]
       ledgerwatch-verify --charter FILE [--json] [--value FILE] HISTORY [PAGE...]
       ledgerwatch-verify --charter FILE [--json] [--key KEY [--value FILE]] EXPORT...
       ledgerwatch-verify --version

Says who did what, from the union's charter and the evidence alone. EVIDENCE is
a proof, a challenge, an admission of loss or a receipt; it may be in base64,
alone or within a header, JSON or a letter. ANSWER answers a challenge.

HISTORY is a record's history, and each PAGE goes further back than the file
before it. With --value, it also says which versions had that file's bytes.

Each EXPORT continues the one before it. With --key, it also lists that key's versions.

Exit status:
  0  guilt is proven, and the server is named
  1  the evidence is invalid
  2  no verdict: wrong usage, an unreadable file, a bad charter, or unknown rules
  3  the evidence is genuine, but proves no guilt

With --json, "kind" is "receipt" only if two firms have signed. One firm's word is a "signed reply".
`

// Scripts take 0 for a conviction, so nothing else may exit with it: not even --help or --version.
const (
	exitGuilty = iota
	exitInvalid
	exitNoVerdict
	exitGenuine
)

// A report is the verdict, in the form that --json prints.
type report struct {
	Verdict string             `json:"verdict"` // guilty, genuine, open, cleared, invalid or none
	Kind    string             `json:"kind,omitempty"`
	Server  string             `json:"server,omitempty"`
	Firm    string             `json:"firm,omitempty"`
	Guilt   *guilty            `json:"guilt,omitempty"`
	History *evidence.Timeline `json:"history,omitempty"`
	Exports []*export.Report   `json:"exports,omitempty"`
	Holding []uint64           `json:"value_revisions,omitzero"` // with --value
	Text    string             `json:"text"`
	Exit    int                `json:"exit"`
}

type guilty struct {
	Shard    charter.Shard `json:"shard"`
	Position uint64        `json:"position"`
	After    string        `json:"after,omitempty"`
	Signed   string        `json:"signed"`
	Required string        `json:"required"`
}

func main() { os.Exit(run(os.Args[1:], os.Stdout, os.Stderr)) }

func run(args []string, stdout, stderr io.Writer) int {
	flags := flag.NewFlagSet("ledgerwatch-verify", flag.ContinueOnError)
	flags.SetOutput(stderr)
	flags.Usage = func() { fmt.Fprint(stderr, usage) }
	charterPath := nonEmpty(flags, "charter")
	valuePath := nonEmpty(flags, "value")
	key := nonEmpty(flags, "key")
	// JSON can be parsed. Off by default, as people read the verdicts. Give it in scripts. Nothing was measured, and it has no journal
	// entry.
	asJSON := flags.Bool("json", false, "")
	version := flags.Bool("version", false, "")
	var paths []string
	for { // package flag stops at the first file, but flags may follow it
		if flags.Parse(args) != nil {
			return exitNoVerdict
		}
		if flags.NArg() == 0 {
			break
		}
		paths, args = append(paths, flags.Arg(0)), flags.Args()[1:]
	}
	if *version {
		fmt.Fprintln(stdout, "ledgerwatch-verify", program.This())
		return exitNoVerdict
	}
	if tooMany := len(paths) > 2 && !mayBeHistory(paths[0]) && !begins(paths[0], export.Title); *charterPath == "" || len(paths) < 1 || tooMany {
		flags.Usage()
		return exitNoVerdict
	}

	r := verify(*charterPath, paths, *key)
	if *valuePath != "" && r.Exit != exitInvalid && r.Exit != exitNoVerdict {
		r = findValue(r, *valuePath)
	}
	switch {
	case *asJSON:
		line, _ := json.Marshal(r) // a report holds only strings, numbers and times that JSON can spell
		fmt.Fprintf(stdout, "%s\n", line)
	case r.Exit == exitNoVerdict:
		fmt.Fprintln(stderr, r.Text)
	default:
		fmt.Fprintln(stdout, r.Text)
	}
	return r.Exit
}

// mayBeHistory leaves a pipe unread.
func mayBeHistory(path string) bool {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return true
	}
	file, _ := read(path, pasted.Growth*evidence.MaxFile)
	file, _ = pasted.Evidence(file, func([]byte) error { return nil }) // only its beginning matters here
	return evidence.KindOf(file) == evidence.KindHistory
}

func verify(charterPath string, paths []string, key string) report {
	text, err := read(charterPath, charter.MaxFile)
	if err != nil {
		return noVerdict(err)
	}
	c, err := charter.Parse(text)
	if err != nil {
		return noVerdict(fmt.Errorf("%s: %w", charterPath, err))
	}
	switch isExport := begins(paths[0], export.Title); {
	case isExport && key != "":
		return verifyExports(c, paths, []byte(key))
	case isExport:
		return verifyExports(c, paths, nil)
	case key != "":
		return noVerdict(errors.New("--key goes with an export, and this is none"))
	}
	files := make([][]byte, max(2, len(paths)))
	for i, path := range paths {
		if files[i], err = readEvidence(c, path); err != nil {
			return noVerdict(err)
		}
	}
	switch {
	case bytes.HasPrefix(files[0], []byte(export.Title)):
		return noVerdict(errors.New("an export cannot come by a pipe: save it, and give the file"))
	case len(paths) > 2 && evidence.KindOf(files[0]) != evidence.KindHistory:
		return noVerdict(errors.New("only a history or an export takes more than two files"))
	case bytes.HasPrefix(files[0], []byte(export.ImportedTitle)) && len(paths) == 1:
		return verifyImported(c, files[0])
	}
	v, err := evidence.Judge(c, files[0], files[1], files[2:]...)
	if errors.Is(err, replica.ErrUnknownRules) || errors.Is(err, replica.ErrUnknownCharter) {
		return noVerdict(err)
	} else if err != nil {
		return notValid(err)
	}

	server := c.Member(v.Server)
	r := report{Verdict: "genuine", Exit: exitGenuine, Kind: v.Kind.String(), Server: server.Name, Firm: c.FirmName(server.Firm), History: v.Timeline, Text: v.Text}
	switch g := v.Guilt; {
	case g != nil:
		r.Verdict, r.Exit = "guilty", exitGuilty
		r.Guilt = &guilty{Shard: g.Stream.Shard, Position: g.Position, After: g.After, Signed: g.Signed, Required: g.Required}
	case v.Alone:
		r.Kind = "signed reply" // one firm can make that up, so a script must not take it for a receipt
	case v.Open:
		r.Verdict = "open"
	case v.Kind == evidence.KindChallenge:
		r.Verdict = "cleared"
	}
	return r
}

// findValue adds to the report on a history which of its versions had the value in a file.
func findValue(r report, path string) report {
	if r.History == nil {
		return noVerdict(errors.New("--value goes with a history, and this is none"))
	}
	value, err := read(path, replica.MaxValue)
	if err != nil {
		return noVerdict(err)
	}
	r.Holding = append([]uint64{}, r.History.Holding(value)...)
	for _, revision := range r.Holding {
		r.Text += fmt.Sprintf("\nThe value in %s is the one that was put at revision %d.", path, revision)
	}
	if len(r.Holding) == 0 {
		r.Text += fmt.Sprintf("\nThe value in %s is that of NONE of these versions. Every byte counts, a final newline too.", path)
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

// read returns at most one byte more than limit, which is enough for the parser
// to refuse a larger file. Even an empty file is not nil.
func read(path string, limit int64) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("%w; check the path", err)
	}
	defer f.Close()
	return io.ReadAll(io.LimitReader(f, limit+1))
}

// readEvidence reads evidence of c's union, however it was saved or pasted.
func readEvidence(c *charter.Charter, path string) ([]byte, error) {
	file, err := read(path, pasted.Growth*evidence.MaxFile)
	if err != nil {
		return nil, err
	}
	file, err = pasted.Evidence(file, func(b []byte) error {
		_, err := evidence.Decode(c.Union(), b)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// nonEmpty adds a string flag that refuses what an unset variable gives, since a check would then be left out.
func nonEmpty(flags *flag.FlagSet, name string) *string {
	value := new(string)
	flags.Func(name, "", func(text string) error {
		if *value = text; text == "" {
			return errors.New("it is empty, as when a variable is unset")
		}
		return nil
	})
	return value
}
