package council

import (
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/council/councillor"
	"quayside.example/ledgerwatch/internal/durable"
	"quayside.example/ledgerwatch/internal/storage/disk"
	"quayside.example/ledgerwatch/keys"
	"quayside.example/ledgerwatch/wire"
)

// The firms may abandon a successor union after some councillors have started in it, and found a rival with the same keys.
// A councillor keeps its votes in each such union in a folder of their own. So it erases none, and votes twice in neither,
// whichever charter it is given. Once it has certified an epoch in one, it runs in no other.

// rivalsFolder has a folder for each union but the first, which is in the data folder itself.
const rivalsFolder = "rivals"

// rivalRow, with a union's hash, says that its folder has been made. The value is the hash too.
const rivalRow = 'R'

// chooseFolder returns the folder that has the councillor's votes in a union, given the table of its data folder.
func chooseFolder(dir string, first disk.Disk, key *keys.Private, c *charter.Charter, logger *slog.Logger) (string, error) {
	union := c.Union()
	firstUnion, hasServed, err := councillor.Served(first)
	if err != nil || firstUnion == (wire.Hash{}) || !foundsWith(c, key) {
		return dir, err // the node refuses a table that is of another union
	}
	hasServedRival, isMade := hasServed && firstUnion != union, false
	err = disk.Each(first, rivalRow, func(_, value []byte) (err error) {
		if rival := wire.NewReader(value).Hash(); rival == union {
			isMade = true
		} else if !hasServedRival {
			hasServedRival, err = hasServedIn(rivalFolder(dir, rival), logger)
		}
		return err
	})
	switch {
	case err != nil:
		return "", err
	case hasServedRival:
		return "", errors.New("this councillor has certified epochs in another union: check that its data folder and the charter belong together")
	case firstUnion == union:
		return dir, nil
	case isMade:
		return rivalFolder(dir, union), nil
	}
	logger.Warn("this councillor has started in another successor union before, which it takes to be abandoned", "abandoned", firstUnion, "union", union)
	if err := errors.Join(durable.MkdirAll(rivalFolder(dir, union), 0o700), makeTable(rivalFolder(dir, union), key)); err != nil {
		return "", fmt.Errorf("cannot make a folder for the new union: %w", err)
	}
	first.Set(append([]byte{rivalRow}, union[:]...), union[:])
	return rivalFolder(dir, union), disk.CommitAndSync(first)
}

// foundsWith reports whether a union is a successor whose founding enrols a key.
func foundsWith(c *charter.Charter, key *keys.Private) bool {
	public := key.Public().Bytes()
	return c.Predecessor() != nil && c.Predecessor().WithKey(public) == nil && c.Founding().WithKey(public) != nil
}

func rivalFolder(dir string, union wire.Hash) string {
	return filepath.Join(dir, rivalsFolder, union.String())
}

func hasServedIn(dir string, logger *slog.Logger) (bool, error) {
	table, err := openTable(dir, logger)
	if err != nil {
		return false, err
	}
	_, hasServed, err := councillor.Served(table)
	return hasServed, errors.Join(err, table.Close())
}
