package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/backup"
	"quayside.example/ledgerwatch/internal/frame"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// W3470. The credit that had overtaken a shortfall is lost to a restore, and no read at a revision is answered.
func TestNoShortfallIsConfirmedByAHistoryThatARestoreHasCut(t *testing.T) {
	t.Parallel()
	u := labtest.InProcess(t, 4, 4, 1, 1, func(d *charter.Draft) { d.Rules = charter.FourthRules - 1 })
	c, ctx, account := u.Client("c1"), labtest.Context(t), []byte("payer")
	must := func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	must(c.Put(ctx, account, []byte("0")))
	servers, kept, copied := []string{"s1", "s2", "s3", "s4"}, u.Charter.Called(u.Charter.Home(0)[0]), filepath.Join(t.TempDir(), "copy")
	must(backup.Take(ctx, u.DataDir(kept), copied, 1<<30))
	credit, err := c.Put(ctx, account, []byte("5"))
	must(credit, err)

	u.Stop(servers...)
	for _, name := range servers {
		must(nil, os.RemoveAll(u.DataDir(name)))
	}
	must(nil, os.Rename(copied, u.DataDir(kept)))
	u.Start(servers...)
	restore := charter.Change{Kind: charter.Recover}
	u.Await(func(status client.Status) error {
		advice := strings.Split(status.NeededAmendment(u.Charter), "/")
		if len(advice) != 4 {
			return errors.New("no restore is advised")
		}
		restore.Epoch, restore.Seats, restore.Base = status.Shards[0].Epoch, strings.Split(advice[2], ","), advice[3]
		return nil
	})
	restore.Term = time.Now().UTC().Format(time.RFC3339)
	u.Amend(restore)
	u.AwaitHome()

	u.Lose(func(_ string, f frame.Frame) bool {
		_, isAsk := f.(*frame.ClaimsAsk)
		return isAsk
	})
	if amount, err := client.AmountBefore(u.Client("c1"), ctx, account, credit.Index+1, true); !errors.Is(err, client.ErrNotKept) {
		t.Errorf("the account had 5, and is said to have had %q (%v)", amount, err)
	}
}
