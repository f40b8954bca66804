package formattest

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/recovery/salvage"
)

// The program that stored this union had no salvage. Its one shard was restored from a backup, and each key's value is its name.
// Two copies are frozen: a member's that has run the lost put of "run", and a stand-in's that has only the request for "unrun".
func TestCopiesThatAnEarlierReleaseHasFrozenAreSalvaged(t *testing.T) {
	u := unpack(t, "testdata/frozen/63a61d31.zip")
	c := u.start(nil)
	u.upgrade(c)
	var files []*salvage.File
	u.await(func(ctx context.Context) error {
		status := c.Poll(ctx)
		files = nil
		for _, s := range status.Servers {
			for _, name := range s.Salvaged {
				file := must(os.ReadFile(filepath.Join(u.diskOf(s.Name), salvage.FolderName, name)))
				files = append(files, must(salvage.Read(charter.NewChecker(c.Charter()), file)))
			}
		}
		if frozen := status.Shards[0].Frozen; frozen != nil || len(files) < 2 {
			return fmt.Errorf("the copies of %v are frozen, and there are %d files", frozen, len(files))
		}
		return lab.AtHome(status)
	})

	ctx := labtest.Context(t)
	for _, want := range []salvage.Verdict{salvage.Doubtful, salvage.Repeated} { // the rules of that restore kept no trace of deletes
		got := map[string]salvage.Verdict{}
		for _, o := range must(salvage.Apply(c.Charter(), files, func(op client.Op) (*client.Result, error) { return c.Do(ctx, op) })) {
			if o.Verdict != salvage.Served {
				got[string(o.Request.Key)] = o.Verdict
			}
		}
		if !maps.Equal(got, map[string]salvage.Verdict{"run": want, "unrun": want}) {
			t.Errorf("the verdicts are %v, and should be %v", got, want)
		}
		for _, f := range files {
			f.IsUndeleted = true
		}
	}
	for _, key := range []string{"kept", "run", "unrun", "since"} {
		if r := must(c.Get(ctx, []byte(key))); string(r.Value) != key {
			t.Errorf("%s reads as %+v", key, r)
		}
	}
}
