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

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/replica"
)

// A data directory that was written under other rules is sound, and must be left as it is
// for a program that knows them. Opening a Disk already rewrites some files. So the directory
// is labelled by an empty file, such as "rules-2", that is looked for first.
const rulesLabel = "rules-"

func otherRules(cause error) error {
	return fmt.Errorf("the data directory was written under other rules; keep it, and run a program of the matching rules version, which `ledgerwatch version` prints: %w", cause)
}

// CheckRulesLabel returns an error that wraps [replica.ErrUnknownRules] if dir is labelled
// with another rules version. It writes nothing. Call it before [OpenDisk].
func CheckRulesLabel(dir string) error {
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("cannot read the data directory: %w", err)
	}
	for _, file := range files {
		suffix, isLabel := strings.CutPrefix(file.Name(), rulesLabel)
		if version, err := strconv.Atoi(suffix); isLabel && err == nil && version != replica.Rules {
			return otherRules(fmt.Errorf("%w %d: this program knows version %d", replica.ErrUnknownRules, version, replica.Rules))
		}
	}
	return nil
}

// WriteRulesLabel labels dir with this program's rules version, once [CheckRules] has passed.
func WriteRulesLabel(dir string) error {
	if err := os.WriteFile(filepath.Join(dir, rulesLabel+strconv.Itoa(replica.Rules)), nil, 0o600); err != nil {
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
