package rehearse_test

import (
	"context"
	"testing"

	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rehearse"
)

func play(t *testing.T, procedure func(context.Context, rehearse.Options) error) {
	labtest.Long(t)
	t.Parallel()
	if err := procedure(t.Context(), rehearse.Options{Dir: labtest.Dir(t), Out: t.Output()}); err != nil {
		t.Fatal(err)
	}
}

func TestLongUpgrade(t *testing.T) { play(t, rehearse.Upgrade) }
func TestLongRolling(t *testing.T) { play(t, rehearse.Rolling) }
func TestLongRestore(t *testing.T) { play(t, rehearse.Restore) }
func TestLongRecover(t *testing.T) { play(t, rehearse.Recover) }
func TestLongMigrate(t *testing.T) { play(t, rehearse.Migrate) }
func TestLongFirms(t *testing.T)   { play(t, rehearse.Firms) }
