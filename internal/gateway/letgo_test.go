package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// ailingBeside returns a gateway that would hold a call for longer than a test waits, and a function that cuts it off.
func ailingBeside(t *testing.T, u union) (ailing door, cutOff func()) {
	cfg, cut := u.severable(t, "c5")
	cfg.Timeout = 2 * patience
	return door{t, open(t, cfg)}, func() { cut(losses["everybody"](u.Charter)) }
}

// acrossACut has several callers repeat each call until the gateway knows that it is cut off.
func acrossACut(t *testing.T, ailing door, cutOff func(), calls map[string]func(number string) error) {
	var begun, ended sync.WaitGroup
	for name, call := range calls {
		for caller := range 8 {
			begun.Add(1)
			ended.Go(func() {
				err := call(fmt.Sprint(caller))
				begun.Done()
				for i := 0; err == nil && ailing.Handicap() == ""; i++ {
					err = call(fmt.Sprint(caller, "-", i))
				}
				if err != nil {
					t.Errorf("%s: %v", name, err)
				}
			})
		}
	}
	begun.Wait()
	cutOff()
	ended.Wait()
}

func TestEveryCallOfEtcdsGoClientLeavesAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	u, sound := serving(t, 1)
	ailing, cutOff := ailingBeside(t, u)
	revision := int64(ailing.put("k", "v"))
	c, ctx := failingOver(t, ailing.EtcdAddress(), sound.EtcdAddress()), labtest.Context(t)
	id := must(c.Grant(ctx, anHour)).ID
	do := func(op etcd.Op) func(string) error {
		return func(string) error { _, err := c.Do(ctx, op); return err }
	}
	isAbsent, listing := []etcd.Cmp{etcd.Compare(etcd.Version("absent"), "=", 0)}, etcd.OpGet("k", etcd.WithPrefix())
	acrossACut(t, ailing, cutOff, map[string]func(string) error{
		"a listing":                 do(listing),
		"a Txn that gets":           do(etcd.OpTxn(nil, []etcd.Op{etcd.OpGet("k")}, nil)),
		"a Txn that gets the past":  do(etcd.OpTxn(nil, []etcd.Op{etcd.OpGet("k", etcd.WithRev(revision))}, nil)),
		"a Txn that compares first": do(etcd.OpTxn(isAbsent, []etcd.Op{listing}, nil)),
		"TimeToLive":                func(string) error { _, err := c.TimeToLive(ctx, id, etcd.WithAttachedKeys()); return err },
		"Leases":                    func(string) error { _, err := c.Leases(ctx); return err },
	})
}

// A proxy tries the next gateway only on 503 and 504.
func TestEveryCallOfAProxyLeavesAGatewayThatIsCutOff(t *testing.T) {
	t.Parallel()
	u, _ := openAccounts(t, "1000000")
	ailing, cutOff := ailingBeside(t, u)
	revision, calls := ailing.put("k", "v"), map[string]func(string) error{}
	const batch = `{"transfers": [{"record": "pay/NUMBER", "from": "acct/a", "to": "acct/b", "amount": "1"}]}`
	for i, request := range [][3]string{
		{"GET", "/v1/kv/k"}, {"GET", fmt.Sprint("/v1/kv/k?revision=", revision)}, {"GET", "/v1/range?prefix=k"}, {"GET", "/v1/history/k"}, {"GET", "/v1/watch?prefix=k"},
		{"POST", gateway.SnapshotPath}, {"POST", gateway.TxnPath, `{"then": [{"get": "k"}]}`}, {"POST", gateway.TransfersPath, batch},
	} {
		calls[fmt.Sprint(request)] = func(number string) error {
			if strings.Contains(request[1], "watch") && !strings.Contains(number, "-") {
				return nil // it lasts until the cut
			}
			q := must(http.NewRequestWithContext(labtest.Context(t), request[0], "http://"+ailing.HTTPAddress()+request[1], strings.NewReader(strings.ReplaceAll(request[2], "NUMBER", number))))
			q.Header.Set("Ledgerwatch-Request-Id", fmt.Sprint(i, "/", number))
			got, err := http.DefaultTransport.RoundTrip(q)
			if err != nil {
				return err
			}
			defer got.Body.Close()
			body, err := io.ReadAll(got.Body)
			if isServed := got.StatusCode == 200 && !strings.Contains(string(body), `"unknown"`); !isServed && got.StatusCode != 503 && got.StatusCode != 504 {
				return fmt.Errorf("it got %d %s", got.StatusCode, body)
			}
			return err
		}
	}
	acrossACut(t, ailing, cutOff, calls)
}
