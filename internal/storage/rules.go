package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/disk"
	"quayside.example/ledgerwatch/replica"
)

// What is stored changes only with the rules, and only once the union has switched to them. Until then a server can
// go back to its earlier program. Rows of earlier rules stay readable, so moving a disk forwards is to label it.
//
// A data directory that was written under unknown rules is sound, and must be left as it is for a program that knows
// them. Opening a Disk already rewrites some files. So the label is an empty file, such as "rules-10", that is looked for first.
const rulesLabel = "rules-"

func otherRules(cause error) error {
	return fmt.Errorf("the data directory was written under other rules; keep it, and run a program of the matching rules version, which `ledgerwatch version` prints: %w", cause)
}

// CheckRulesLabel returns an error that wraps [replica.ErrUnknownRules] if dir is labelled
// with rules that this program lacks. It writes nothing. Call it before [OpenDisk].
func CheckRulesLabel(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read the data directory: %w", err)
	}
	for _, file := range files {
		suffix, isLabel := strings.CutPrefix(file.Name(), rulesLabel)
		if rules, err := strconv.Atoi(suffix); isLabel && err == nil && replica.Knows(rules) != nil {
			return otherRules(replica.Knows(rules))
		}
	}
	return nil
}

// WriteRulesLabel durably labels dir with a version of the rules, beside any earlier ones. Call it before
// anything is stored under them.
func WriteRulesLabel(dir string, rules int) error {
	err := os.WriteFile(filepath.Join(dir, rulesLabel+strconv.Itoa(rules)), nil, 0o600)
	if err == nil {
		err = disk.SyncDir(vfs.Default, dir)
	}
	if err != nil {
		return cannotWrite("the label of the rules version", err)
	}
	return nil
}

// CheckRules returns an error that wraps [replica.ErrUnknownRules] if the last segment of
// any shard's log names another rules version. It protects a directory that has no label.
func CheckRules(disk Reader) error {
	lastCheckpoint := map[charter.Shard]uint64{}
	var shards []charter.Shard
	prefix := []byte{rowCheckpoint}
	err := disk.Scan(prefix, []byte{rowCheckpoint + 1}, func(key, _ []byte) bool {
		shard := charter.Shard(binary.BigEndian.Uint32(key[len(prefix):]))
		if lastCheckpoint[shard] == 0 {
			shards = append(shards, shard)
		}
		lastCheckpoint[shard] = lastNumber(key)
		return true
	})
	if err != nil {
		return err
	}
	for _, shard := range shards {
		var unknown error
		position := lastCheckpoint[shard]
		if _, err := readEntries(disk, shard, position, position, func(entry, _ []byte) { unknown = replica.CheckRules(entry) }); err != nil {
			return fmt.Errorf("the log of shard %d: %w", shard, err)
		}
		if unknown != nil {
			return otherRules(unknown)
		}
	}
	return nil
}
