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

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/internal/program"
)

const usage = `Usage: ledgerwatch-verify --charter FILE [--json] EVIDENCE [ANSWER]
       ledgerwatch-verify --charter FILE [--json] [--value FILE] RECEIPT
       ledgerwatch-verify --charter FILE [--json] [--value FILE] HISTORY [PAGE...]
       ledgerwatch-verify --charter FILE [--json] [--records | --sum] [--key KEY [--value FILE]] EXPORT...
       ledgerwatch-verify --charter FILE [--json] --books EXPORT...
       ledgerwatch-verify --version

Says who did what, from the union's charter and the evidence alone. EVIDENCE is
a proof, a challenge or an admission of loss. ANSWER answers a challenge. Any
of these files may be in base64, alone or within a header, JSON or a letter.

HISTORY is a record's history, and each PAGE goes further back than the file
before it. With --value, it also says which versions had that file's bytes.

Each EXPORT continues the one before it. Of exports in parts, each continues the
one before of its part, and the verdict says whether together they are whole.
--key lists one key's versions in them.
--records prints each record that existed at the last one's revision, as a line of
JSON, if all are genuine. --sum prints only the exact sum of their values, which
must all be whole numbers. With either, the verdict goes to standard error.

--books takes full exports of one revision. It checks that each balanced prefix
holds its opening total plus its issues, and exits with 1 if one does not.

Exit status:
  0  guilt is proven, and the server is named
  1  the evidence is invalid
  2  no verdict: wrong usage, an unreadable file, a bad or outdated charter,
     unknown rules, a file that another release checks, parts that are not
     whole, or a sum or a book for which the exports lack keys
  3  the evidence is genuine, but proves no guilt
`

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
	// These give an auditor the records, or their total. Off by default, as they read each export twice. Give one to check the books.
	// Nothing was measured (journal/exact-text-and-sums.md).
	records := flags.Bool("records", false, "")
	sum := flags.Bool("sum", false, "")
	books := flags.Bool("books", false, "")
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
	if *charterPath == "" || len(paths) == 0 || *records && *sum || *books && (*records || *sum || *key+*valuePath != "") {
		flags.Usage()
		return exitNoVerdict
	}

	var r report
	if *books {
		r = verifyBooks(*charterPath, paths)
	} else {
		r = verify(*charterPath, paths, *key, *valuePath)
	}
	if *records || *sum {
		if r.Exit == exitGenuine || r.Exit == exitGuilty {
			if err := showRecords(*charterPath, r.parts, *sum, stdout); err != nil {
				r = noVerdict(err)
			}
		}
		stdout = stderr
	}
	switch {
	case *asJSON:
		line, _ := json.Marshal(r) // a report holds only strings, numbers and times that JSON can spell
		fmt.Fprintf(stdout, "%s\n", line)
	case r.Verdict == "none":
		fmt.Fprintln(stderr, r.Text)
	default:
		fmt.Fprintln(stdout, r.Text)
	}
	return r.Exit
}

func showRecords(charterPath string, of parts, onlySum bool, to io.Writer) error {
	c, err := readCharter(charterPath)
	switch {
	case err != nil:
		return err
	case onlySum:
		return of.printSum(c, to)
	}
	return of.printRecords(c, to)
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

func verify(charterPath string, paths []string, key, valuePath string) report {
	if isExport(paths[0]) {
		return verifyExports(charterPath, paths, key, valuePath)
	}
	c, files, err := readAll(charterPath, paths)
	if err != nil {
		return noVerdict(err)
	}
	if key != "" || bytes.HasPrefix(files[0], []byte(export.Title)) {
		return noVerdict(errors.New("--key goes only with exports, and an export must be a plain file"))
	}
	v, err := evidence.Judge(c, files[0], files[1:]...)
	switch {
	case evidence.IsUndecided(err):
		return noVerdict(err)
	case err != nil:
		return notValid(err)
	case valuePath == "":
		return genuine(c, v)
	case v.Kind != evidence.KindReceipt && v.Kind != evidence.KindHistory:
		return noVerdict(errors.New("--value goes with a receipt or a history, and this is neither"))
	case v.Repeat:
		return noVerdict(errors.New("the receipt is genuine, but is that of a repeat, which proves no value: give --value with the key's history, or with the receipt of a get"))
	}
	return genuine(c, v).withValue(v.Values, valuePath)
}
