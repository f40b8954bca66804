package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/reference"
)

// Format names the layout of a server's data: the rows in the package comment, and the server's own. Any change
// that an earlier program would misread needs a new number. The second design had no such name.
//
// It is kept in a row, which backups carry. It is also the name of an empty file in the data folder, because
// opening a disk already rewrites some files, and a folder of another format must be left as it is.
const Format = formatPrefix + "4"

// earlierFormat has no hints, and no annexes. A disk keeps to it, even a new one, for as long as the firms may go back to its programs.
const earlierFormat = formatPrefix + "3"

const (
	formatPrefix = "format-"
	// A folder also has an empty file named for the rules that its union has switched to, for the same reason.
	rulesPrefix = "rules-"
	// A server of the second design refuses a folder with this file, since there are no rules of that number.
	barToSecondDesign = rulesPrefix + "0"
)

var errSecondDesign = errors.New("it was written by a Ledgerwatch of the second design, which this program cannot read; " +
	"keep it, export the old union's records with the old program, start this server on an empty folder, and import them")

func otherFormat(format string) error {
	return fmt.Errorf("it has %s, and this program reads only %s and %s; keep it, and run the program that wrote it", format, earlierFormat, Format)
}

// ClaimFolder prepares a data folder for [disk.Open]. It makes and labels a new one. If the folder holds
// data of another format, it changes nothing, and the error says what to do.
func ClaimFolder(dir string) error {
	labelled, err := inspectFolder(dir)
	if err != nil {
		return fmt.Errorf("cannot use the data folder %s: %w", dir, err)
	}
	if labelled {
		return nil
	}
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return fmt.Errorf("cannot create the data folder: %w", err)
	}
	for _, name := range []string{barToSecondDesign, earlierFormat} {
		if err := durable.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			return disk.CannotWrite("the label of the data folder", err)
		}
	}
	return nil
}

// copyNote is in the label of a copy that no server has used, which is otherwise empty. A folder that has lost its label is refused,
// so no loss of files makes such a copy pass for a server's own disk.
const copyNote = "This is a backup, which its manifest must show to be whole.\n"

// LabelCopy says in a folder's label whether it is a copy that no server has used.
func LabelCopy(dir string, isUnused bool) error {
	var note []byte
	if isUnused {
		note = []byte(copyNote)
	}
	for _, name := range []string{earlierFormat, Format} {
		path := filepath.Join(dir, name)
		info, err := os.Stat(path)
		if err == nil && info.Size() != int64(len(note)) {
			err = durable.WriteFile(path, note, 0o600)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// IsLabelledCopy reports what [LabelCopy] has said.
func IsLabelledCopy(dir string) bool {
	return slices.ContainsFunc([]string{earlierFormat, Format}, func(name string) bool {
		info, err := os.Stat(filepath.Join(dir, name))
		return err == nil && info.Size() > 0
	})
}

// CheckLabel returns an error unless [ClaimFolder] has labelled a folder, in any format.
func CheckLabel(dir string) error {
	_, err := os.Stat(filepath.Join(dir, barToSecondDesign))
	return err
}

// LabelRules has [ClaimFolder] refuse the folder in any program that lacks some rules. From the fifth on, that is also any that lacks the [Format].
func LabelRules(dir string, rules int) error {
	if rules == charter.FirstRules {
		return nil
	}
	if err := label(dir, rulesPrefix+strconv.Itoa(rules)); err != nil || rules < charter.FifthRules {
		return err
	}
	if err := label(dir, Format); err != nil {
		return err
	}
	if err := os.Remove(filepath.Join(dir, earlierFormat)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func label(dir, name string) error {
	path := filepath.Join(dir, name)
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	return durable.WriteFile(path, nil, 0o600)
}

// Upgrade switches to the [Format], for good. Call it once the firms cannot go back to the programs of rules 4. Until then the store writes only rows
// that those can read, and so files a fetched version under its place alone. Rows of both formats can always be read, and renewals convert the tries.
func (s *Store) Upgrade() {
	if !s.hasEarlierFormat {
		return
	}
	s.hasEarlierFormat = false
	s.disk.Set([]byte{rowFormat}, []byte(Format))
	for _, c := range s.copies {
		if !c.stored.ref.IsEmpty() {
			c.setRenewal(&renewalPass{withRecords: true})
		}
	}
}

// CheckRules returns an error, for an operator, unless this program can serve a data folder under those rules.
func CheckRules(rules int) error {
	if err := reference.Knows(rules); err != nil {
		return fmt.Errorf("the data directory is sound, so keep it, but the union has switched its rules: %w", err)
	}
	return nil
}

func inspectFolder(dir string) (labelled bool, err error) {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	used, rules := false, charter.FirstRules
	for _, file := range files {
		switch name := file.Name(); {
		case name == Format || name == earlierFormat:
			labelled = true
		case strings.HasPrefix(name, formatPrefix):
			return false, otherFormat(name)
		case strings.HasPrefix(name, rulesPrefix):
			named, _ := strconv.Atoi(name[len(rulesPrefix):])
			rules = max(rules, named)
		case disk.IsDataFile(name):
			used = true
		}
	}
	if used && !labelled {
		return false, errSecondDesign
	}
	return labelled, CheckRules(rules)
}

// claimDisk is ClaimFolder for rows, which may have come from a backup.
func (s *Store) claimDisk() {
	key := []byte{rowFormat}
	switch format := s.get(key); {
	case format == nil:
		s.scan([]byte{'a'}, []byte{'z' + 1}, func(_, _ []byte) bool {
			s.fail(errSecondDesign)
			return false
		})
		if s.err == nil {
			s.disk.Set(key, []byte(earlierFormat))
		}
		s.hasEarlierFormat = true
	case string(format) == earlierFormat:
		s.hasEarlierFormat = true
	case !strings.HasPrefix(string(format), formatPrefix):
		s.fail(errSecondDesign)
	case string(format) != Format:
		s.fail(otherFormat(string(format)))
	}
}
