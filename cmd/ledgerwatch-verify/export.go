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

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/export"
	"quayside.example/ledgerwatch/reference"
)

// isExport leaves a pipe unread.
func isExport(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	head, _ := read(path, int64(len(export.Magic))) // whoever reads it next reports a failure
	return bytes.HasPrefix(head, []byte(export.Title)) && !evidence.IsSecondDesign(head)
}

// A keySearch gathers one key's versions from exports.
type keySearch struct {
	evidence.Timeline
	values  []evidence.StoredValue
	missing map[uint64]bool // the revisions that a version names, and whether they are in no export
	outside string          // the scope of an export that is not of the key
	first   *export.Header  // that of the first export whose part has the key's shard
}

func (s *keySearch) add(c *charter.Charter, v *reference.Version, salt evidence.Salt) {
	s.Writes, s.missing[v.Revision] = append(s.Writes, evidence.Show(c, v)), false
	if _, isKnown := s.missing[v.OfKey.Revision]; !isKnown {
		s.missing[v.OfKey.Revision] = true
	}
	if v.Write.Op == reference.Put {
		s.values = append(s.values, evidence.StoredValue{Revision: v.Revision, Digest: v.Write.Value, Salt: salt})
	}
}

// verifyExports checks exports that each continue the one before of the same part. If a key is given, it lists that key's versions in them.
func verifyExports(charterPath string, paths []string, key, valuePath string) report {
	c, err := readCharter(charterPath)
	if err != nil {
		return noVerdict(err)
	}
	r := report{Verdict: "genuine", Exit: exitGenuine, Kind: "export"}
	search := &keySearch{Timeline: evidence.Timeline{Key: []byte(key), Shard: c.ShardOf([]byte(key))}, missing: map[uint64]bool{}}
	for _, path := range paths {
		found, err := readExport(c, path, 1, search.visitor)
		if err == nil {
			r.parts, err = r.parts.with(path, found)
		}
		if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable || errors.Is(err, export.ErrOtherFormat) || evidence.IsUndecided(err) {
			return noVerdict(fmt.Errorf("%s: %w", path, err))
		} else if err != nil {
			return notValid(fmt.Errorf("%s: %w", path, err))
		}
		r.Exports = append(r.Exports, found)
		r.Text = strings.TrimSpace(fmt.Sprintf("%s\n\n%s is a genuine export, which proves no server guilty.\n%s", r.Text, path, found))
	}
	if !r.parts[0].part().IsWhole() {
		r.Text += "\n\n" + r.parts.describe()
		r.Whole = new(r.parts.lack() == nil)
	}
	switch {
	case key == "" && valuePath != "":
		return noVerdict(errors.New("with exports, --value needs --key"))
	case key == "" && r.Whole != nil && !*r.Whole:
		return r.incomplete()
	case key == "":
		return r
	case search.first == nil:
		return noVerdict(fmt.Errorf("key %q is in shard %d, which none of these parts has", key, search.Shard))
	case search.outside != "":
		return noVerdict(fmt.Errorf("the export is of %s, and so not of key %q", search.outside, key))
	}
	search.describe(&r)
	return r.withValue(search.values, valuePath)
}

// readExport reads one of so many exports that share the processors.
func readExport(c *charter.Charter, path string, among int, visitor func(*export.Reader) export.Visitor) (*export.Report, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r, err := export.Open(bufio.NewReader(f), c)
	if err != nil {
		return nil, err
	}
	r.Spread(runtime.GOMAXPROCS(0)/among, func(task func()) { go task() })
	return r.ReadAll(visitor(r))
}

func (s *keySearch) visitor(r *export.Reader) export.Visitor {
	if !r.Part.Has(s.Shard) {
		return nil
	}
	if s.first == nil {
		s.first = new(r.Header)
	}
	if !r.Has(r.Union(), s.Key) {
		s.outside = r.Describe(r.Union())
	}
	return func(key []byte, row *export.Row, earlier *evidence.History) error {
		if !bytes.Equal(key, s.Key) {
			return nil
		}
		if row != nil {
			s.add(r.Union(), row.Version, row.Value.Salt())
		}
		for _, v := range earlier.Versions {
			s.add(r.Union(), v, earlier.Salts[v.Revision])
		}
		return nil
	}
}

func (s *keySearch) describe(r *report) {
	r.History = &s.Timeline
	switch {
	case len(s.Writes) > 0:
		r.Text += fmt.Sprintf("\n\nThe versions of key %q:", s.Key)
	case s.first.Since != 0:
		r.Text += fmt.Sprintf("\n\nKey %q had not changed since the earlier export.", s.Key)
	default:
		r.Text += fmt.Sprintf("\n\nKey %q had never been written.", s.Key)
	}
	slices.SortFunc(s.Writes, func(a, b evidence.SignedWrite) int { return cmp.Compare(a.Revision, b.Revision) })
	var list strings.Builder
	for _, w := range s.Writes {
		fmt.Fprintf(&list, "\n  revision %d: %s", w.Revision, w)
	}
	for revision, isMissing := range s.missing {
		if isMissing {
			s.Earlier = max(s.Earlier, revision)
		}
	}
	if r.Text += list.String(); s.Earlier != 0 {
		r.Text += fmt.Sprintf("\nINCOMPLETE: it had other versions, the last at revision %d.", s.Earlier)
	}
}
