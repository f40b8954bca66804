package storage

import (
	"os"
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/replica"
)

// The third design puts this file in each of its data folders.
func TestFolderOfTheThirdDesignIsRefused(t *testing.T) {
	dir := t.TempDir()
	orPanic(os.WriteFile(filepath.Join(dir, "rules-0"), nil, 0o600))
	wantError(t, "its label", CheckRulesLabel(dir), replica.ErrUnknownRules)
}
