package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/rights"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

// issue writes a file with a certificate that signs itself and its key, and returns the certificate.
func (sh shell) issue(name string, life time.Duration) []byte {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(life), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	cert, badCert := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, badKey := x509.MarshalPKCS8PrivateKey(private)
	if err := errors.Join(badCert, badKey); err != nil {
		sh.Fatal(err)
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert})
	sh.write(name, slices.Concat(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
	return text
}

func TestACommandNamesWhyAGatewayHasTurnedItAway(t *testing.T) {
	sh, u := newShell(t), labtest.InProcess(t, 4, 4, 1, 2)
	sh.issue("door", time.Hour)
	sh.write("ca", slices.Concat(sh.issue("reporting", time.Hour), sh.issue("loader", time.Hour), sh.issue("expired", -time.Hour)))
	sh.write("policy", []byte(`{"callers": [{"name": "reporting", "read": ["trades/"]}, {"name": "loader", "read": ["trades/"], "write": ["trades/"], "may": ["status"]}]}`))
	secure, badTLS := front.ServerTLS("door", "door", "ca", slog.New(slog.DiscardHandler))
	policy, badPolicy := rights.Open("policy")
	g, err := gateway.Open(gateway.Config{Charter: u.Charter, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Timeout: labtest.Patience, TLS: secure, Policy: policy})
	if err := errors.Join(badTLS, badPolicy, err); err != nil {
		t.Fatal(err)
	}
	labtest.Background(t, g.Run)
	t.Setenv("LEDGERWATCH_GATEWAY", g.HTTPAddress())
	as := func(name string) string { return fmt.Sprintf(" --tls-ca door --tls-cert %[1]s --tls-key %[1]s", name) }

	sh.want(exitError, "list --prefix trades/"+as("reporting"), "status")
	for _, command := range []string{"put trades/1 v", "get trades/1", "list --prefix trades/"} {
		sh.want(exitError, command+as("expired"), "renew it")
		sh.want(exitError, command+as("loader")+" --tls-ca ca", "the gateway's certificate is not accepted")
		sh.want(exitError, command, "takes only TLS")
	}
	sh.write("lines", []byte(`{"key": "trades/2", "value": "EUR 20"}`))
	sh.ok("import lines%s", as("loader"))
	sh.want(0, "get trades/2"+as("reporting"), "EUR 20")
}
