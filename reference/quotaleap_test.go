package reference_test

import (
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/reference/referencetest"
)

func TestAQuotaIsFreedWithItsValuesAndNotByALeap(t *testing.T) {
	b, large := newestBank(t), strings.Repeat("v", 600<<10)
	b.Amend(chartertest.Amended(b.Charter, quotaOfOneMiB))
	own, key := referencetest.NewClient(founded, "c1", 0), on(0, "large")
	for range 3 { // each round must free all that the one before has used
		b.expect(b.Step(own.Put(key, large)), "ok")
		b.expect(b.Step(own.Put(key, large)), "ok")
		b.expect(b.Step(own.Delete(key)), "ok")
		b.Now += 3 * hour
		b.Union.Run(0)
		b.live(30 * time.Minute)
		b.expect(b.Step(own.Put(key, "v")), "denied")
		b.live(50 * time.Minute)
	}
}

// A firm that replaces a quarter of its quota in each term never reaches it.
func TestSteadyReplacementsDoNotPileUpInAQuota(t *testing.T) {
	b, value := newestBank(t), strings.Repeat("v", 40<<10)
	b.Amend(chartertest.Amended(b.Charter, quotaOfOneMiB))
	own := referencetest.NewClient(founded, "c1", 0)
	for range 60 {
		b.expect(b.Step(own.Put(on(0, "report"), value)), "ok")
		b.live(10 * time.Minute)
	}
}

func TestAQuotaFromRulesFiveIsFreedThoughTheTermsHaveGrown(t *testing.T) {
	b, large := bankUnder(t, charter.FifthRules), strings.Repeat("v", 600<<10)
	b.Amend(chartertest.Amended(b.Charter, quotaOfOneMiB))
	b.Now += 1000 * hour // so that the periods of two terms are far apart
	own, other, key := referencetest.NewClient(founded, "c1", 0), referencetest.NewClient(founded, "c2", 0), on(0, "large")
	b.expect(b.Step(own.Put(key, large)), "ok")
	b.expect(b.Step(own.Put(key, large)), "ok")
	b.expect(b.Step(own.Delete(key)), "ok")
	term := func(name, value string) charter.Change {
		return charter.Change{Kind: charter.SetTerm, Name: name, Term: value}
	}
	b.Amend(chartertest.Amended(b.Charter, term("retention", "70m"), term("history-window", "70m"), term("rules", "6")))
	for range 20 {
		b.expect(b.Step(other.Put(on(0, "theirs"), "v")), "ok")
		b.live(10 * time.Minute)
	}
	b.expect(b.Step(own.Put(key, "v")), "ok")
}
