package parity_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"quayside.example/ledgerwatch/internal/gateway/archive/parity"
)

func TestRepair(t *testing.T) {
	const size = 1<<20 + 100 // nine groups, and a short last block
	for name, c := range map[string]struct {
		spoil      func(content []byte) []byte
		isRepaired bool
	}{
		"nothing":           {func(b []byte) []byte { return b }, true},
		"the last bit":      {func(b []byte) []byte { b[size-1] ^= 1; return b }, true},
		"a stretch":         {func(b []byte) []byte { clear(b[5000:][:size/33]); return b }, true},
		"two of each group": {func(b []byte) []byte { clear(b[:18<<12]); return b }, false},
		"another size":      {func(b []byte) []byte { b[0] ^= 1; return append(b, 0) }, false},
	} {
		t.Run(name, func(t *testing.T) {
			path, sound := filepath.Join(t.TempDir(), "file"), make([]byte, size)
			_, _ = rand.NewChaCha8([32]byte{}).Read(sound) // which never fails
			check := func(err error) {
				if t.Helper(); err != nil {
					t.Fatal(err)
				}
			}
			check(os.WriteFile(path, sound, 0o600))
			check(parity.Write(vfs.Default, path))
			want := c.spoil(slices.Clone(sound))
			check(os.WriteFile(path, want, 0o600))
			_, err := parity.Repair(vfs.Default, path)
			check(err)
			if c.isRepaired {
				want = sound
			}
			got, err := os.ReadFile(path)
			if check(err); !bytes.Equal(got, want) {
				t.Errorf("the file should be repaired (%t), or else unchanged", c.isRepaired)
			}
		})
	}
}
