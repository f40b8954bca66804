package gateway_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/gatewaytest"
)

func TestEvidenceIsListedJudgedAndSetsEachServersState(t *testing.T) {
	t.Parallel()
	u := silentUnion(t)
	held := gatewaytest.Exhibits(u.Charter, "k")
	cfg := u.config(t, "c1")
	cfg.Dir = gatewaytest.Dir(t, held)
	d := door{t, open(t, cfg)}
	for path, want := range map[string]string{"/v1/evidence": "deviation challenge loss", "/v1/cleared": "challenge"} {
		var list []gateway.Evidence
		must(0, json.Unmarshal([]byte(d.want(200, "GET", path, "").body), &list))
		var kinds []string
		for _, e := range list {
			kinds = append(kinds, e.Kind)
		}
		if got := strings.Join(kinds, " "); got != want {
			t.Errorf("%s lists %q, not %q", path, got, want)
		}
	}
	states, servers := map[string]string{"guilty": gateway.Exposed, "open": gateway.Suspected, "cleared": gateway.Trusted, "loss": gateway.Trusted}, d.status().Servers
	for _, e := range held {
		path := "/v1/evidence/" + e.ID
		if v, err := evidence.Judge(u.Charter, []byte(d.want(200, "GET", path, "").body)); err != nil || v.Server != e.Server {
			t.Errorf("%s: %v, %v", path, v, err)
		}
		if verdict := d.want(200, "GET", path+"/verdict", "").body; !strings.Contains(verdict, fmt.Sprintf(`"finding":%q`, e.ID)) {
			t.Error(verdict)
		}
		if got := servers[e.Server-1].State; got != states[e.ID] {
			t.Errorf("with the finding %q a server is %s", e.ID, got)
		}
	}
	d.want(200, "GET", "/v1/evidence/cleared/answer", "")
	d.want(404, "GET", "/v1/evidence/open/answer", "")
	if metrics := d.want(200, "GET", "/metrics", "").body; !strings.Contains(metrics, `ledgerwatch_evidence{kind="deviation"} 1`) {
		t.Error(metrics)
	}
}
