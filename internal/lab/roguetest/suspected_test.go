package roguetest

import (
	"net/http"
	"testing"
	"time"

	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
)

func TestLongEvadersStaySuspected(t *testing.T) { each(t, rogue.Suspected, suspected) }

func suspected(t *testing.T, behaviour string) {
	tr := begin(t, lab.Terms{})
	struck := tr.strike(behaviour)
	// Only a lie can be proven. A server that merely evades must never be.
	states := []string{"suspected"}
	if behaviour == "lie-then-wipe" {
		states = append(states, "exposed")
	}
	tr.by(struck.Add(provenWithin), "everyone to suspect the rogue", tr.villainIs(states...))
	t.Logf("figures: %s: suspected everywhere after %.1f s", behaviour, time.Since(struck).Seconds())
	tr.carryOn()
	tr.throughout(2*tr.Charter.Limits().Patience, tr.villainIs(states...))

	g := tr.gateways()[0]
	if proof, _, err := tr.fetch(g, "fork", "deviation"); err == nil {
		t.Log(tr.convict(proof).Text)
		return
	}
	file, path, err := tr.fetch(g, "challenge")
	tr.must(err)
	challenge := tr.save(file)
	if v := tr.verify(challenge); v.Verdict != "open" || v.exit != 3 || v.Server != villain {
		t.Fatalf("the verifier does not find the challenge open, and exits with %d: %s", v.exit, v.Text)
	}

	tr.must(tr.Rogue(villain, rogue.Honest))
	if behaviour == "lie-then-wipe" { // good conduct does not make up for the lie
		tr.throughout(2*tr.Charter.Limits().Patience, tr.villainIs(states...))
		return
	}
	tr.by(time.Now().Add(trustedWithin), "the rogue to clear itself", tr.villainIs("trusted"))
	answer, err := g.Call(labtest.Context(t), http.MethodGet, path+"/answer", nil)
	tr.must(err)
	if v := tr.verify(challenge, tr.save(answer)); v.Verdict != "cleared" || v.exit != 3 {
		t.Fatalf("the answer does not clear the challenge offline: %s", v.Text)
	}
	tr.linearizable()
}

// linearizable ends the load and checks it, where no lie was told.
func (tr *trial) linearizable() {
	tr.Helper()
	tr.must(tr.load.Stop().Check(tr.Path, labtest.Patience))
}
