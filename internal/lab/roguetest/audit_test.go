package roguetest

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/rogue"
)

// audit runs `ledgerwatch audit`, as a member with no state.
func (tr *trial) audit(args ...string) verdict {
	tr.Helper()
	return tr.run("ledgerwatch", append([]string{"audit", "--json", "--charter", tr.CharterFile(), "--key", tr.KeyFile(bystander),
		"--routes", tr.RoutesFile(bystander), "--out", filepath.Join(tr.Path, "audit.evidence")}, args...)...)
}

func TestLongAuditGivesEachVerdict(t *testing.T) {
	long(t)
	tr := begin(t, lab.Terms{})
	key, shard := tr.villainsKey()
	whole := []string{"--server", villain, "--shard", fmt.Sprint(shard)}
	expect := func(v verdict, want string, exit int) verdict {
		t.Helper()
		if v.Verdict != want || v.exit != exit || v.Server != villain {
			t.Fatalf("the audit says %q of %s and exits with %d, not %q and %d: %s", v.Verdict, v.Server, v.exit, want, exit, v.Text)
		}
		return v
	}
	member := tr.Client(bystander)
	written, err := member.Put(tr.Context(), key, []byte("100"))
	tr.Must(err)
	for _, args := range [][]string{whole, {tr.save(written.Receipt())}} {
		if v := expect(tr.audit(args...), "clean", 0); v.Entries == 0 {
			t.Errorf("the audit of %v replayed nothing", args)
		}
	}

	tr.strike("silent")
	if v := tr.verify(expect(tr.audit(whole...), "open", 8).File); v.Verdict != "open" || v.exit != 3 || v.Server != villain {
		t.Fatalf("the verifier does not find the audit's challenge open: %s", v.Text)
	}
	tr.Must(tr.Rogue(villain, rogue.Honest))
	tr.By(time.Now().Add(trustedWithin), "the rogue to clear itself", tr.villainIs("trusted"))

	// With the load stopped, the one lie is told to a member that keeps its receipt
	// and never reports it.
	tr.load.Stop()
	tr.Eventually("the rogue to lead again", func() error {
		if read, err := member.Get(tr.Context(), key); err != nil {
			return err
		} else if v := tr.verify(tr.save(read.Receipt())); v.Server != villain {
			return fmt.Errorf("%s leads", v.Server)
		}
		return nil
	})
	tr.Must(tr.Rogue(villain, "fork-client"))
	var receipt []byte
	tr.Eventually("the strike", func() error {
		read, err := member.Get(tr.Context(), key)
		if err != nil {
			return err
		}
		if _, err := tr.struck("fork-client"); err != nil {
			return err
		}
		receipt = read.Receipt()
		return member.Close()
	})
	if v := tr.verify(expect(tr.audit(tr.save(receipt)), "proof", 7).File); v.exit != 0 || v.Server != villain {
		t.Fatalf("the verifier does not accept the audit's proof: %s", v.Text)
	}
}
