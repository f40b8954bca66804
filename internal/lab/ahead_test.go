package lab_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/reference"
)

// One follower lacks the last entries, and their leader is absent. So it must take them from the other, though they are an hour ahead.
func TestLongAUnionThatIsAheadUpgradesWithoutItsLeader(t *testing.T) {
	labtest.Long(t)
	programs, dir := t.TempDir(), labtest.Dir(t)
	check := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	check(lab.BuildCommit(t.Context(), "63a61d31", "./cmd/...", programs))
	ctx := labtest.Context(t)
	old, err := lab.UpReleased(ctx, programs, dir, strings.Fields("--firms 4 --servers 4 --shards 1 --procs 2 --rogues s1,s2,s3,s4")...)
	check(err)
	defer old.Stop()
	put := func(g lab.Gateway, key string) (revision uint64, err error) {
		said, err := old.Expect(ctx, 0, filepath.Join(programs, "ledgerwatch"), "put", key, "EUR 100", "--gateway", g.HTTP)
		if err == nil {
			_, err = fmt.Sscanf(said, "written at revision %d", &revision)
		}
		return revision, err
	}
	for _, s := range old.Manifest.Servers {
		check(old.Fault(ctx, "clock", s.Name, "--ahead", "1h"))
	}
	var answered uint64
	for answered < uint64(reference.TimeOf(time.Now().Add(time.Hour/2))) {
		check(lab.Sleep(ctx, 100*time.Millisecond))
		answered, _ = put(old.Manifest.Gateways[0], "trade") // it may fail amid the leap
	}

	home := old.Charter.Home(0)
	leader := old.Charter.Member(home[0])
	check(old.Fault(ctx, "pause", old.Charter.Called(home[2])))
	briefly, cancel := context.WithTimeout(ctx, 100*time.Millisecond)
	defer cancel()
	if _, err := old.Manifest.Gateways[0].Call(briefly, http.MethodPut, "/v1/kv/in-doubt", nil); err == nil {
		t.Fatal("a put is answered without the paused follower")
	}
	check(old.Kill())

	u := labtest.Up(t, lab.Config{Dir: dir, Terms: lab.Terms{Rules: charter.FifthRules}, Absent: []string{old.Charter.FirmName(leader.Firm)}})
	g := u.Manifest().Gateways[0]
	if value, err := g.Call(ctx, http.MethodGet, "/v1/kv/trade", nil); err != nil || string(value) != "EUR 100" {
		t.Errorf("the old record is %q, %v", value, err)
	}
	if revision, err := put(g, "later"); err != nil || revision <= answered {
		t.Errorf("after revision %d a put gives %d, %v", answered, revision, err)
	}
}
