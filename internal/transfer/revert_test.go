package transfer_test

import (
	"net/http"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/transfer"
)

func TestAKeyThatIsWrittenAfterItWasSetBackIsNotCalledLeftAlone(t *testing.T) {
	t.Parallel()
	u := start(t, 1)
	put := func(key, value string) { must(u.c1.Put(u.Context(), []byte(key), []byte(value))) }
	put("a", "500")
	put("b", "500")
	g, wanted := u.gateway(), `{"key": "a", "value": "100"}`+"\n"+`{"key": "b", "value": "100"}`
	plan := must(g.PlanRevert(u.Context(), transfer.RevertOptions{Export: strings.NewReader(wanted)}))
	u.before = func(r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/b") {
			put("a", "101")
		}
	}
	if err := g.Revert(u.Context(), plan); err != nil || len(plan.Changes) != 2 || !plan.Changes[0].IsDone || plan.Changes[0].LeftAlone != "" {
		t.Errorf("the changes are %+v: %v", plan.Changes, err)
	}
}
