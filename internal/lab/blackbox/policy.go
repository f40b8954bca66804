package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"os"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
)

// policy has three callers use one gateway while its policy is changed, spoilt and removed, and while it and a server crash.
// What they may not write is a key of the load, so the judge of the record would also find a denied write that took effect.
func policy(t *trial) {
	ca := t.newAuthority()
	ca.save("tls", ca.issue("gateway"))
	setPolicy := func(text string) {
		must(os.WriteFile(t.path("policy.new"), []byte(text), 0o644))
		must(os.Rename(t.path("policy.new"), t.path("policy.json")))
	}
	const rights = `{"callers": [{"name": %q, "read": ["k/"], "write": ["k/"]}, {"name": %q, "read": ["k/"]}]}`
	web, grpcAddress := t.newAddress(), t.newAddress()
	callers := map[string]*gateway{}
	for _, name := range []string{"alice", "bob", "stranger"} {
		callers[name] = ca.caller(name, web, grpcAddress)
	}
	start := func() (kill func()) {
		kill = t.spawn("c1", "gateway", "--charter", "charter.json", "--key", "keys/c1.key", "--http", web, "--etcd", grpcAddress,
			"--tls-cert", "tls.crt", "--tls-key", "tls.key", "--tls-client-ca", "ca.crt", "--policy", "policy.json", "--access-log", "access.log")
		t.reach("the gateway with a policy serves each caller", func() bool {
			return !slices.ContainsFunc([]string{"alice", "bob"}, func(name string) bool {
				return !t.do1(callers[name], &Call{Door: "etcd", Op: "get", Key: prefix + "hot-1"}).answered()
			})
		})
		return kill
	}
	writers := map[*Call]string{}
	// probe calls for three seconds, in which the gateway reads its policy more than once. A denial would be an odd answer.
	probe := func(writer, reader string) {
		for end := t.now() + 3*time.Second; t.now() < end; t.pass(0.05) {
			door, key := pick(t.rng, []string{"http", "etcd"}), fmt.Sprint(prefix, "hot-", t.rng.IntN(6))
			put, get := t.do1(callers[writer], &Call{Door: door, Op: "put", Key: key, Size: 32}), t.do1(callers[reader], &Call{Door: door, Op: "get", Key: key})
			t.rule(policyBinds, put.Outcome != odd && get.Outcome != odd, "%v, %v", put, get)
			writers[put] = writer
			t.expectDenial(callers[reader], "PUT", key)
			t.expectDenial(callers[reader], "DELETE", key)
			t.expectDenial(callers[writer], "GET", unrecorded)
			t.expectDenial(callers["stranger"], "GET", key)
		}
	}
	setPolicy(fmt.Sprintf(rights, "alice", "bob"))
	kill := start()
	probe("alice", "bob")
	t.do("kill", t.shuffled()[0])
	setPolicy(`{"callers": [{"name": "stranger", "read": [""], "write": [""]}`)
	probe("alice", "bob")
	must(os.Remove(t.path("policy.json")))
	t.mend()
	probe("alice", "bob")
	setPolicy(fmt.Sprintf(rights, "bob", "alice"))
	t.reach("the new policy applies to open connections", func() bool {
		return t.statusOf(callers["bob"], "DELETE", "/v1/kv/"+prefix+"none") == http.StatusNotFound
	})
	probe("bob", "alice")
	t.checkAccessLog(writers)
	kill()
	start()
	probe("bob", "alice")
	t.checkAccessLog(writers)
}

// expectDenial makes a call through both doors. The gateway needs no server to deny it.
func (t *trial) expectDenial(g *gateway, method, key string) {
	ctx, cancel := context.WithTimeout(t.ctx, callTimeout)
	defer cancel()
	c := &Call{Op: map[string]string{"GET": "get", "PUT": "put", "DELETE": "delete"}[method], Key: key, IfRev: always}
	got, err := t.statusOf(g, method, "/v1/kv/"+key), g.etcdCall(ctx, c, []byte("1"), nil, grpc.WaitForReady(true))
	t.rule(policyBinds, got == http.StatusForbidden && status.Code(err) == codes.PermissionDenied, "a forbidden %s of %s got %d and %v", c.Op, key, got, err)
}

// checkAccessLog wants a line with the caller, key and revision of each write that was acknowledged.
func (t *trial) checkAccessLog(writers map[*Call]string) {
	var unnamed []*Call
	t.within(callTimeout, func() bool {
		log, _ := os.ReadFile(t.path("access.log")) // if it is missing, all are unnamed
		named := map[string]bool{}
		for text := range bytes.Lines(log) {
			var line struct {
				Caller, Revision string
				Keys             []string
			}
			if json.Unmarshal(text, &line) == nil {
				named[fmt.Sprint(line.Caller, line.Keys, line.Revision)] = true
			}
		}
		unnamed = nil
		for c, caller := range writers {
			if c.Outcome == wrote && !named[fmt.Sprint(caller, []string{c.Key}, fmt.Sprint(c.Rev))] {
				unnamed = append(unnamed, c)
			}
		}
		return unnamed == nil && len(named) > 0
	})
	t.rule(callersNamed, unnamed == nil, "it lacks %d of %d writes %v", len(unnamed), len(writers), unnamed[:min(1, len(unnamed))])
}

// An authority signs the certificates of a gateway and its callers.
type authority struct {
	t    *trial
	root tls.Certificate
}

func (t *trial) newAuthority() *authority {
	ca := &authority{t: t}
	ca.root = ca.issue("authority")
	ca.save("ca", ca.root)
	return ca
}

// issue makes a certificate for loopback. The first is the authority's own.
func (ca *authority) issue(name string) tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	must(err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(time.Now().UnixNano()), Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotAfter: time.Now().Add(time.Hour), IsCA: ca.root.Leaf == nil, BasicConstraintsValid: true,
	}
	signer := ca.root
	if template.IsCA {
		signer = tls.Certificate{Leaf: template, PrivateKey: private}
	}
	der, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, public, signer.PrivateKey)
	must(err)
	leaf, err := x509.ParseCertificate(der)
	must(err)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private, Leaf: leaf}
}

func (ca *authority) save(stem string, c tls.Certificate) {
	key, err := x509.MarshalPKCS8PrivateKey(c.PrivateKey)
	must(errors.Join(err,
		os.WriteFile(ca.t.path(stem+".crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.Leaf.Raw}), 0o644),
		os.WriteFile(ca.t.path(stem+".key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600)))
}

// caller returns both doors of a gateway of f1, as they are to the holder of a new certificate.
func (ca *authority) caller(name, web, grpcAddress string) *gateway {
	config := &tls.Config{Certificates: []tls.Certificate{ca.issue(name)}, RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(ca.root.Leaf)
	conn, err := grpc.NewClient(grpcAddress, grpc.WithTransportCredentials(credentials.NewTLS(config)))
	must(err)
	ca.t.cleanUps = append(ca.t.cleanUps, func() { conn.Close() })
	transport := &http.Transport{DialContext: (&tls.Dialer{Config: config}).DialContext}
	return &gateway{Firm: "f1", HTTP: web, web: &http.Client{Transport: transport}, kv: pb.NewKVClient(conn)}
}
