package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestEveryHealthCheckFailsWhileNothingIsServed(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	checker := health.NewHealthClient(dialAs(t, g, ""))
	page := func(path string) int { return fetch(g.EtcdAddress(), "GET", path, "").code }
	await := func(want string) {
		eventually(t, "the checks say "+want, func() bool {
			overGRPC := must(checker.Check(t.Context(), new(health.HealthCheckRequest))).Status
			return fmt.Sprint(door{t, g}.send("GET", "/healthz", nil).code, page("/health"), page("/readyz"), page("/livez"), overGRPC) == want
		})
	}
	await("200 200 200 200 SERVING")
	u.Stop("s1", "s2", "s3", "s4")
	await("503 503 503 200 NOT_SERVING")
	u.Start("s1", "s2", "s3", "s4")
	await("200 200 200 200 SERVING")
}

// H3125.
func TestARevokedGatewayIsNotHealthy(t *testing.T) {
	t.Parallel()
	u, g := serving(t, 1)
	d := door{t, open(t, u.config(t, "c5"))}
	d.want(200, "PUT", "/v1/kv/k", "v")
	u.Amend(charter.Change{Kind: charter.RevokeClient, Name: "c5"})
	eventually(t, "the gateway has the amendment", func() bool { return strings.Contains(d.send("GET", "/v1/kv/k", nil).body, "revoked") })
	d.want(503, "GET", "/healthz", "")
	eventually(t, "the other gateway has seen a shard serve", func() bool { return door{t, g}.send("GET", "/healthz", nil).code == 200 })
}

func TestToolsTheHealthCheckFailsBehindNginx(t *testing.T) {
	t.Parallel()
	labtest.Tool(t, "nginx")
	u := union{labtest.InProcess(t, 4, 4, 1, 1)}
	_, address := behindNginx(t, u.config(t, "c1"), open)
	await := func(code int) {
		eventually(t, fmt.Sprint("the check says ", code), func() bool { return fetch(address, "GET", "/healthz", "").code == code })
	}
	await(200)
	u.Stop("s1", "s2", "s3", "s4")
	await(503)
	u.Start("s1", "s2", "s3", "s4")
	await(200)
}
