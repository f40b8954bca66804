package gateway_test

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// certificate writes a certificate that is its own authority, and its key, to one file.
func certificate(t *testing.T) string {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, DNSNames: []string{"gateway.example"},
		NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}},
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, public, private))})
	text = append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))})...)
	path := filepath.Join(t.TempDir(), "certificate.pem")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestTLSAdmitsOnlyCertifiedCallers(t *testing.T) {
	t.Parallel()
	own, caller, stranger := certificate(t), certificate(t), certificate(t)
	u, _ := serving(t, 1)
	cfg := u.config(t, "c1")
	cfg.TLS = must(front.ServerTLS(own, own, caller, cfg.Logger))
	g := open(t, cfg)

	certified := must(front.CallerTLS(caller, caller, own))
	must(dial(t, g, certified).Put(t.Context(), "k", "v"))
	for name, secure := range map[string]*tls.Config{
		"certified": certified, "a stranger": must(front.CallerTLS(stranger, stranger, own)), "anonymous": {RootCAs: certified.RootCAs},
	} {
		request := must(http.NewRequest(http.MethodGet, "https://"+g.HTTPAddress()+"/v1/kv/k", nil))
		request.Host = "gateway.firm.example"
		got, err := (&http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}).RoundTrip(request)
		if err == nil {
			got.Body.Close()
		}
		if (err == nil) != (name == "certified") || err == nil && got.StatusCode != http.StatusOK {
			t.Errorf("HTTP, %s: %v, %v", name, got, err)
		}
		conn := must(grpc.NewClient(g.EtcdAddress(), grpc.WithTransportCredentials(credentials.NewTLS(secure))))
		if _, err := pb.NewKVClient(conn).Range(t.Context(), &pb.RangeRequest{Key: []byte("k")}); (err == nil) != (name == "certified") {
			t.Errorf("etcd, %s: %v", name, err)
		}
		conn.Close()
	}
}

func TestOpenSaysWhatToChange(t *testing.T) {
	t.Parallel()
	u := silentUnion(t)
	taken := must(net.Listen("tcp", "127.0.0.1:0"))
	defer taken.Close()
	good := u.config(t, "c1")
	good.Etcd = labtest.Address(t)
	for _, test := range []struct {
		says   string
		change func(*gateway.Config)
	}{
		{"use a loopback address", func(c *gateway.Config) { c.HTTP = ":0" }},
		{"or give a TLS certificate", func(c *gateway.Config) { c.Etcd = "0.0.0.0:0" }},
		{"write it as host:port", func(c *gateway.Config) { c.HTTP = "8080" }},
		{"stop whatever holds this one", func(c *gateway.Config) { c.HTTP = taken.Addr().String() }},
		{"TLS alone", func(c *gateway.Config) { c.TLS = new(tls.Config) }},
		{"a client key of its firm", func(c *gateway.Config) { c.Key = chartertest.Key("s1") }},
		{"a client key of its firm", func(c *gateway.Config) { c.Key = chartertest.Key("stranger") }},
	} {
		cfg := good
		test.change(&cfg)
		if _, err := gateway.Open(cfg); err == nil || !strings.Contains(err.Error(), test.says) {
			t.Errorf("want %q, got %v", test.says, err)
		}
	}
	open(t, good) // no failure kept its port or its directory
}
