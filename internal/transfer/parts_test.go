package transfer_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/transfer"
)

func TestAnExportIsSharedAmongMachines(t *testing.T) {
	t.Parallel()
	const shards, parts = 5, 3
	u, want := start(t, shards), records{}
	for i := range 100 {
		want[fmt.Sprint("k", i)] = "v"
	}
	u.write(u.c1, want)
	revision := must(u.c1.Snapshot(u.Context()))
	u.write(u.c1, records{"k1": "later", "new": "later"})
	path := filepath.Join(t.TempDir(), "export")
	for _, bad := range []transfer.ExportOptions{{Part: 1, Parts: parts}, {Revision: revision, Parts: parts}, {Revision: revision, Part: parts + 1, Parts: parts}} {
		bad.Path = path
		if _, err := u.gateway().Export(u.Context(), bad); err == nil {
			t.Errorf("%+v is taken", bad)
		}
	}
	must(u.gateway().Export(u.Context(), transfer.ExportOptions{Path: path, Revision: revision, Part: 1, Parts: parts}))
	for part := 2; part <= parts; part++ {
		for _, file := range must(filepath.Glob(u.export(transfer.ExportOptions{Revision: revision, Part: part, Parts: parts}) + ".partial/[0-9]*")) {
			to := filepath.Join(path+".partial", filepath.Base(file))
			if _, err := os.Stat(to); err == nil {
				t.Errorf("two parts have shard %s", filepath.Base(file))
			}
			must(0, os.Rename(file, to))
		}
	}
	u.before = func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/page") {
			t.Errorf("no part had %s", r.URL.Path)
		}
	}
	must(u.gateway().Export(u.Context(), transfer.ExportOptions{Path: path, Resume: true}))
	u.holds(path, want)
}
