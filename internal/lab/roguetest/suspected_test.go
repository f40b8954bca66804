package roguetest

import (
	"errors"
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
	tr.By(struck.Add(provenWithin), "everyone to suspect the rogue", tr.villainIs("suspected"))
	t.Logf("figures: %s: suspected everywhere after %.1f s", behaviour, time.Since(struck).Seconds())
	tr.carryOn()
	tr.Throughout(2*tr.Charter.Limits().Patience, tr.villainIs("suspected"))

	g := tr.gateways()[0]
	file, id, err := tr.fetch(g, "challenge")
	tr.Must(err)
	challenge := tr.save(file)
	if v := tr.verify(challenge); v.Verdict != "open" || v.exit != 3 || v.Server != villain {
		t.Fatalf("the verifier does not find the challenge open, and exits with %d: %s", v.exit, v.Text)
	}

	tr.Must(tr.Rogue(villain, rogue.Honest))
	tr.By(time.Now().Add(trustedWithin), "the rogue to clear itself", tr.villainIs("trusted"))
	answer, err := g.EvidenceFile(labtest.Context(t), id+"/answer")
	tr.Must(err)
	if v := tr.verify(challenge, tr.save(answer)); v.Verdict != "cleared" || v.exit != 3 {
		t.Fatalf("the answer does not clear the challenge offline: %s", v.Text)
	}
	tr.unharmed()
}

func TestLongUnprovenLiesEndInAnAdmission(t *testing.T) { each(t, rogue.Admitted, admitted) }

func admitted(t *testing.T, behaviour string) {
	tr := begin(t, lab.Terms{})
	struck := tr.strike(behaviour)
	onRecord := func() error {
		for _, g := range tr.gateways() {
			if _, _, err := tr.fetch(g, "loss"); err != nil {
				return err
			}
		}
		return tr.probe.countLoss(tr.honest(), tr.Charter.Named(villain).ID)
	}
	tr.By(struck.Add(provenWithin), "everyone to hold an admission of loss", onRecord)
	t.Logf("figures: %s: an admission of loss everywhere after %.1f s", behaviour, time.Since(struck).Seconds())
	loss, _, err := tr.fetch(tr.gateways()[0], "loss")
	tr.Must(err)
	if v := tr.verify(tr.save(loss)); v.Kind != "loss" || v.Verdict != "genuine" || v.exit != 3 || v.Server != villain {
		t.Fatalf("the verifier does not find the admission genuine, and exits with %d: %s", v.exit, v.Text)
	}
	tr.awaitService()
	tr.Throughout(tr.Charter.Limits().Patience+time.Second, tr.honestTrusted)

	tr.Must(tr.Rogue(villain, rogue.Honest)) // good conduct does not take it off the record
	tr.Throughout(2*tr.Charter.Limits().Patience, func() error { return errors.Join(onRecord(), tr.honestTrusted()) })
	tr.awaitService()
	tr.unharmed()
}
