package main

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/replica"
)

// begins reports whether a file begins so. It leaves a pipe unread.
func begins(path, magic string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	head, _ := read(path, int64(len(magic)))
	return bytes.HasPrefix(head, []byte(magic))
}

// verifyExports checks exports that each continue the one before. If a key is given, it lists that key's versions in them.
func verifyExports(c *charter.Charter, paths []string, key []byte) report {
	r := report{Verdict: "genuine", Exit: exitGenuine, Kind: "export"}
	var texts []string
	var versions []*replica.Version
	var reader *export.Reader
	for i, path := range paths {
		var found *export.Report
		var err error
		if reader, found, err = verifyExport(c, path, key, &versions); err == nil && i > 0 && found.Since != r.Exports[i-1].ID {
			err = fmt.Errorf("it does not continue %s: give exports in the order in which they were taken, with none left out", paths[i-1])
		}
		if _, unreadable := errors.AsType[*fs.PathError](err); unreadable {
			return noVerdict(err)
		} else if errors.Is(err, export.ErrOtherFormat) {
			return noVerdict(fmt.Errorf("%s: %w", path, err))
		} else if err != nil {
			return notValid(fmt.Errorf("%s: %w", path, err))
		}
		r.Exports, texts = append(r.Exports, found), append(texts, path+" is a genuine export, which proves no server guilty.\n"+found.String())
	}
	if key != nil {
		slices.SortFunc(versions, func(a, b *replica.Version) int { return cmp.Compare(b.Revision, a.Revision) })
		past := export.PastOf(reader.Charter(), versions...)
		switch r.History = (&evidence.Timeline{Key: key, Writes: past.Writes()}); {
		case !reader.Header.Scope.Has(key):
			return noVerdict(fmt.Errorf("the export is of %s, and so not of key %q", reader.Header.Scope, key))
		case len(versions) > 0:
			r.History.Earlier = versions[len(versions)-1].OfKey.Revision
			texts = append(texts, fmt.Sprintf("The versions of key %q:\n%s", key, strings.TrimSuffix(past.String(), "\n")))
		case r.Exports[0].Since != "":
			texts = append(texts, fmt.Sprintf("Key %q had not changed since the earlier export.", key))
		default:
			texts = append(texts, fmt.Sprintf("Key %q had never been written.", key))
		}
	}
	r.Text = strings.Join(texts, "\n\n")
	return r
}

func verifyExport(c *charter.Charter, path string, key []byte, versions *[]*replica.Version) (*export.Reader, *export.Report, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer f.Close()
	r, err := export.Open(bufio.NewReader(f), c)
	if err != nil {
		return nil, nil, err
	}
	r.Visitor.Version = func(_ charter.Shard, e *export.Entry, _ bool) error {
		if !bytes.Equal(e.Write.Key, key) {
			return nil
		}
		v, err := replica.ParseVersion(bytes.Clone(e.Encoded))
		*versions = append(*versions, v)
		return err
	}
	var checkers sync.WaitGroup
	checks, failures := make(chan func() error), make([]error, runtime.GOMAXPROCS(0))
	for i := range failures {
		checkers.Go(func() {
			for check := range checks {
				failures[i] = cmp.Or(failures[i], check())
			}
		})
	}
	r.Defer = func(check func() error) { checks <- check }
	found, err := r.ReadAll()
	close(checks)
	checkers.Wait()
	return r, found, cmp.Or(append(failures, err)...)
}

// verifyImported checks the value in which an import has kept a key's versions, by the charter of the union that they are from.
func verifyImported(c *charter.Charter, file []byte) report {
	history, err := export.ParseImported(file)
	if errors.Is(err, export.ErrOtherFormat) {
		return noVerdict(err)
	} else if err != nil {
		return notValid(err)
	}
	past, err := history.Check(c)
	if err != nil {
		return notValid(err)
	}
	key := past.Versions[0].Write.Key
	return report{
		Verdict: "genuine", Exit: exitGenuine, Kind: "imported history",
		History: &evidence.Timeline{Key: key, Writes: past.Writes(), Earlier: past.Versions[len(past.Versions)-1].OfKey.Revision},
		Text: fmt.Sprintf("Genuine versions of key %q in union %q, each signed by its writer.\n%s"+
			"Two firms have signed that they took effect, at these revisions. The file does not show that there were no later ones. "+
			"The export that it came from does.", key, c.Name(), past),
	}
}
