package accesslog_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway/accesslog"
)

func TestALineIsWholeInTheFileOnceItIsCommitted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	if err := os.WriteFile(path, []byte(`{"time":"cut short by a cra`), 0o600); err != nil {
		t.Fatal(err)
	}
	log, err := accesslog.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	stopped := make(chan error)
	go func() { stopped <- log.Run(t.Context()) }()
	t.Cleanup(func() { <-stopped })
	if err := log.Await(&accesslog.Line{Call: "put"}); err != nil {
		t.Fatal(err)
	}
	text, _ := os.ReadFile(path)
	var line accesslog.Line
	if _, second, _ := strings.Cut(string(text), "\n"); json.Unmarshal([]byte(second), &line) != nil || line.Call != "put" {
		t.Errorf("the file has %q", text)
	}
}
