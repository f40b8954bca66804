package bench

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
)

// keptKeys is all that a [Load] knows of its keys. With it, a later run checks its answers against every earlier write.
type keptKeys struct {
	Salt      uint64
	ValueSize int
	Shifting  bool
	Newest    []uint64    // by key
	Writes    [][3]uint64 // the fields of each write
}

// restoreKeys takes on the keys in [Config.KeysFile], and reports whether there is such a file.
func (l *Load) restoreKeys() (bool, error) {
	file, err := os.ReadFile(l.KeysFile)
	if errors.Is(err, os.ErrNotExist) {
		return false, nil
	}
	var k keptKeys
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(file)).Decode(&k)
	}
	if err != nil {
		return false, fmt.Errorf("cannot read the keys in %s: %w", l.KeysFile, err)
	}
	if k.ValueSize != l.ValueSize || k.Shifting != l.Shifting || len(k.Newest) <= l.Keys {
		return false, fmt.Errorf("%s is of another load: give --value-size %d, --shifting=%v and fewer than %d keys", l.KeysFile, k.ValueSize, k.Shifting, len(k.Newest))
	}
	c := l.checker
	c.salt = k.Salt
	l.keys.Store(uint64(len(k.Newest)))
	for key, revision := range k.Newest {
		c.raise(uint64(key), revision)
	}
	for _, fields := range k.Writes {
		w := c.writes.at(c.issued.Add(1) - 1)
		w.key, w.found = fields[0], fields[2]
		w.revision.Store(fields[1])
	}
	return true, nil
}

// keepKeys writes [Config.KeysFile], if one is named. Nothing may be in flight.
func (l *Load) keepKeys() error {
	if l.KeysFile == "" {
		return nil
	}
	c := l.checker
	k := keptKeys{c.salt, l.ValueSize, l.Shifting, make([]uint64, l.keys.Load()), make([][3]uint64, c.issued.Load())}
	for key := range k.Newest {
		k.Newest[key] = c.newest.at(uint64(key)).Load()
	}
	for i := range k.Writes {
		w := c.writes.at(uint64(i))
		k.Writes[i] = [3]uint64{w.key, w.revision.Load(), w.found}
	}
	var file bytes.Buffer
	if err := gob.NewEncoder(&file).Encode(k); err != nil {
		return err
	}
	return os.WriteFile(l.KeysFile, file.Bytes(), 0o600)
}
