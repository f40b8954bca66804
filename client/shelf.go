package client

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"quayside.example/ledgerwatch/internal/session"
)

// shelf is the dir as a session.Shelf: a file for each bundle of receipts that wait for a witness which is away.
type shelf struct{ *dir }

const (
	shelfDir    = "waiting"
	labelFormat = "%d-%d-%d" // number, witness and receipts
	unfinished  = ".new"
)

func (d shelf) pathOf(label session.Label) string {
	return filepath.Join(d.path, shelfDir, fmt.Sprintf(labelFormat, label.Number, label.Witness, label.Receipts))
}

// labels lists the bundles of earlier runs, oldest first, and removes any that was never finished.
func (d shelf) labels() (labels []session.Label, err error) {
	entries, err := os.ReadDir(filepath.Join(d.path, shelfDir))
	for _, e := range entries {
		var label session.Label
		if filepath.Ext(e.Name()) == unfinished {
			err = errors.Join(err, os.Remove(filepath.Join(d.path, shelfDir, e.Name())))
		} else if _, bad := fmt.Sscanf(e.Name(), labelFormat, &label.Number, &label.Witness, &label.Receipts); bad == nil && label.Receipts > 0 {
			labels = append(labels, label)
		}
	}
	slices.SortFunc(labels, func(a, b session.Label) int { return cmp.Compare(a.Number, b.Number) })
	return labels, err
}

func (d shelf) Put(label session.Label, content []byte) error {
	path := d.pathOf(label)
	err := replaceFile(path, path+unfinished, content)
	if err != nil {
		_ = os.Remove(path + unfinished) // if it is there at all
	}
	return err
}

func (d shelf) Get(label session.Label) ([]byte, error) {
	content, err := os.ReadFile(d.pathOf(label))
	if errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

func (d shelf) Delete(label session.Label) {
	if err := os.Remove(d.pathOf(label)); !errors.Is(err, os.ErrNotExist) {
		d.check(err)
	}
}
