package client_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/client"
)

func TestAClientDoesNotStartOverAFileThatItCannotRead(t *testing.T) {
	cfg := ownUnion(t).ClientConfig("c4")
	for _, name := range []string{"unjudged.evidence", "0123.evidence", "marks", "charter.json"} {
		cfg.Dir = t.TempDir()
		path := filepath.Join(cfg.Dir, name)
		expect(t, os.Symlink(path+"-unmounted", path), nil)
		c, err := client.Open(cfg)
		if err == nil {
			expect(t, c.Close(), nil)
		}
		if err == nil || !strings.Contains(err.Error(), path) {
			t.Errorf("%s cannot be read, and the error is %v", name, err)
		}
		if _, err := os.Readlink(path); err != nil {
			t.Errorf("%s has been replaced: %v", name, err)
		}
	}
}
