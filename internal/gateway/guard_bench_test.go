package gateway

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/gateway/accesslog"
	"quayside.example/ledgerwatch/internal/gateway/rights"
	"quayside.example/ledgerwatch/internal/gateway/share"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

type farEnd struct{ net.Conn }

func (farEnd) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 7), Port: 51044} }

type namedCaller struct {
	caller
	account *share.Conn
}

func (c namedCaller) Account() *share.Conn { return c.account }

// BenchmarkGuard times what a policy of a hundred prefixes adds to a call, and what the access log adds to a write.
func BenchmarkGuard(b *testing.B) {
	var prefixes []string
	for i := range 100 {
		prefixes = append(prefixes, fmt.Sprintf(`"pay/f%d/"`, i))
	}
	file := filepath.Join(b.TempDir(), "policy.json")
	if err := os.WriteFile(file, fmt.Appendf(nil, `{"callers": [{"name": "payments", "write": [%s]}]}`, strings.Join(prefixes, ",")), 0o600); err != nil {
		b.Fatal(err)
	}
	policy, err := rights.Open(file)
	log, logErr := accesslog.Open(os.DevNull)
	if err != nil || logErr != nil {
		b.Fatal(err, logErr)
	}
	labtest.Background(b, log.Run)
	account := share.NewPool(1, 1).Admit(farEnd{})
	account.SetName("payments")
	c := &call{Gateway: &Gateway{cfg: Config{Policy: policy, AccessLog: log}}, caller: namedCaller{account: account}}
	put := &pb.PutRequest{Key: []byte("pay/f50/2027-01-10/0000000017")}
	b.Run("policy", func(b *testing.B) {
		for b.Loop() {
			if problem := c.permit(account, func(c *rights.Caller) error { return judgeRPC(c, put) }); problem != nil {
				b.Fatal(problem)
			}
		}
	})
	b.Run("log", func(b *testing.B) {
		for wrote := (&client.Result{Changed: true, Index: 1 << 54}); b.Loop(); {
			c.logWrite(client.Put, put.Key, wrote, nil)
		}
	})
}
