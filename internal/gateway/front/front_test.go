package front_test

import (
	"bufio"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log/slog"
	"math/big"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"quayside.example/ledgerwatch/internal/gateway/front"
	"quayside.example/ledgerwatch/internal/gateway/grpcserver"
	"quayside.example/ledgerwatch/internal/gateway/share"
)

const (
	patience = time.Minute // bounds waits that end at once on a healthy machine
	maxValue = 1 << 20
	places   = 64
	room     = 16 << 20
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

// A fixture is doors before a store that keeps nothing.
type fixture struct {
	*front.Doors
	ailing atomic.Bool
	held   chan *grpcserver.Call

	heldOverHTTP chan heldRequest
}

// A heldRequest is answered once release is closed.
type heldRequest struct {
	ctx     context.Context
	release chan struct{}
}

func start(t *testing.T, secure *tls.Config) *fixture {
	f := &fixture{held: make(chan *grpcserver.Call, 1024), heldOverHTTP: make(chan heldRequest, 1)}
	f.Doors = must(front.Open(front.Config{
		Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", TLS: secure, Pool: share.NewPool(places, room), Logger: slog.New(slog.DiscardHandler),
	}))
	etcd := &grpcserver.Server{
		Methods: map[string]func(*grpcserver.Call){
			"/t/Answer": func(c *grpcserver.Call) { c.End(new(emptypb.Empty), nil) },
			"/t/Hold":   func(c *grpcserver.Call) { f.held <- c },
		},
		Page:      front.EtcdPages(func() string { return map[bool]string{true: "cut off"}[f.ailing.Load()] }),
		Handshake: patience, MaxRequest: maxValue, MaxCalls: cap(f.held),
	}
	web := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/hold" {
			held := heldRequest{r.Context(), make(chan struct{})}
			f.heldOverHTTP <- held
			<-held.release
		}
		var body []byte
		revision, has, problem := front.Condition(r)
		if problem == nil && r.Method == http.MethodPut {
			body, problem = front.ReadBody(w, r, maxValue, front.Invalid.Because("large").WithCode(413))
		}
		if problem != nil {
			front.SendProblem(w, problem)
		} else {
			front.Send(w, "text/plain", fmt.Append(nil, revision, has, len(body)))
		}
	})
	var serving sync.WaitGroup
	serving.Go(func() { f.Serve(t.Context(), etcd, front.Web{Handler: web, Quick: "/"}) })
	t.Cleanup(func() {
		serving.Wait()
		eventually(t, "all is given back", func() bool { return f.Usage().FreeBytes == room && f.Usage().Connections == 0 })
	})
	return f
}

// send opens a connection and writes to it, as far as it is let.
func send(t *testing.T, address, text string) net.Conn {
	conn := must(net.Dial("tcp", address))
	context.AfterFunc(t.Context(), func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	io.WriteString(conn, text)
	return conn
}

func answer(got *http.Response, err error) string {
	if err != nil {
		return err.Error()
	}
	defer got.Body.Close()
	return fmt.Sprintf("%d %s", got.StatusCode, must(io.ReadAll(got.Body)))
}

// ask sends a request line, headers and a body, with | for the end of a line.
func (f *fixture) ask(t *testing.T, line, rest string) string {
	conn := send(t, f.HTTPAddress(), strings.ReplaceAll(line+" HTTP/1.1|Host: localhost|"+rest, "|", "\r\n"))
	defer conn.Close()
	return answer(http.ReadResponse(bufio.NewReader(conn), nil))
}

func (f *fixture) dial(t *testing.T, secure *tls.Config) (invoke func(method string) error) {
	guard := insecure.NewCredentials()
	if secure != nil {
		guard = credentials.NewTLS(secure)
	}
	conn := must(grpc.NewClient(f.EtcdAddress(), grpc.WithTransportCredentials(guard)))
	context.AfterFunc(t.Context(), func() { conn.Close() })
	return func(method string) error {
		return conn.Invoke(t.Context(), "/t/"+method, new(emptypb.Empty), new(emptypb.Empty))
	}
}

func TestNothingThatChangesARequestsMeaningIsIgnored(t *testing.T) {
	t.Parallel()
	f := start(t, nil)
	const body = "Content-Length: 3||abc"
	for _, c := range []struct{ line, rest, want string }{
		{"PUT /k", body, "200 0 false 3"},
		{"PUT /k", "Content-Length: 0||", "200 0 false 0"},
		{"PUT /k", "Transfer-Encoding: chunked||3|abc|0||", "200 0 false 3"},
		{"PUT /k", "Content-Encoding: Identity|Content-Transfer-Encoding: binary|If-Match: \"7\"|" + body, "200 7 true 3"},
		{"PUT /k", "If-None-Match: *|" + body, "200 0 true 3"},
		{"GET /k", "If-None-Match: \"7\"|If-Modified-Since: Fri, 01 Jan 2027 00:00:00 GMT||", "200 0 false 0"},
		{"PUT /k", "|", "411"},
		{"PUT /k", "Content-Encoding: gzip|" + body, "415"},
		{"PUT /k", "Content-Encoding: identity|Content-Encoding: br|" + body, "415"},
		{"PUT /k", "Content-Encoding:|" + body, "415"},
		{"PUT /k", "Content-Transfer-Encoding: base64|" + body, "415"},
		{"PUT /k", "Content-Type: Multipart/form-data; boundary=x|" + body, "415"},
		{"PUT /k", "Transfer-Encoding: gzip, chunked||3|abc|0||", "501"},
		{"PUT /k", "Content-Range: bytes 0-2/7|" + body, "400"},
		{"PUT /k", "Content-Range:|" + body, "400"},
		{"PUT /k", "Range: bytes=0-2|" + body, "400"},
		{"PUT /k", "If-Match:|" + body, "400"},
		{"PUT /k", "If-Match: \"\"|" + body, "400"},
		{"PUT /k", "If-None-Match:|" + body, "400"},
		{"GET /k", "If-None-Match:||", "400"},
		{"PUT /k", "If-Unmodified-Since: Fri, 01 Jan 2027 00:00:00 GMT|" + body, "400"},
		{"PUT /k", "X-HTTP-Method-Override: PATCH|" + body, "400"},
		{"DELETE /k", body, "400"},
		{"DELETE /k", "Transfer-Encoding: chunked||3|abc|0||", "400"},
		{"DELETE /k", "Transfer-Encoding: chunked||0||", "200"},
		{"DELETE /k?", "|", "400"},
		{"DELETE /k?&", "|", "400"},
		{"DELETE /k?cas=7", "|", "400"},
	} {
		if got := f.ask(t, c.line, c.rest); !strings.HasPrefix(got, c.want) {
			t.Errorf("%s with %s: got %s, want %s", c.line, c.rest, got, c.want)
		}
	}
}

func TestAQueryIsUnderstoodOrRefused(t *testing.T) {
	for query, understood := range map[string]bool{"": true, "?from=1": true, "?from=": false, "?from": false, "?from=1&from=2": false, "?form=1": false, "?from=%": false, "?from=1;2": false} {
		if _, problem := front.Query(must(http.NewRequest("GET", "/"+query, nil)), "from"); (problem == nil) != understood {
			t.Errorf("%q: %v", query, problem)
		}
	}
	if _, err := front.Open(front.Config{Etcd: "127.0.0.1:", HTTP: "127.0.0.1:0"}); err == nil {
		t.Error("an address whose port is empty was taken")
	}
}

func TestLeakedConnectionsKeepNobodyOut(t *testing.T) {
	t.Parallel()
	f := start(t, nil)
	waiting := make(chan error)
	go func() { waiting <- f.dial(t, nil)("Hold") }()
	call := <-f.held
	for range 2 * places {
		send(t, f.HTTPAddress(), "")
		send(t, f.HTTPAddress(), "GET /k HTTP/1.1\r\nHost: localhost\r\n\r\n")
		send(t, f.EtcdAddress(), http2.ClientPreface)
	}
	eventually(t, "all are admitted", func() bool { return f.Usage().Evicted > 5*places })
	call.End(new(emptypb.Empty), nil)
	if err := <-waiting; err != nil || f.Usage().Connections > places {
		t.Errorf("the call that was under way got %v; %+v", err, f.Usage())
	}
	if got, err := f.ask(t, "GET /k", "|"), f.dial(t, nil)("Answer"); !strings.HasPrefix(got, "200") || err != nil {
		t.Errorf("new callers got %s and %v", got, err)
	}
}

func TestStalledUploadsKeepNobodyOut(t *testing.T) {
	t.Parallel()
	f := start(t, nil)
	put := fmt.Sprint("Content-Length: ", maxValue, "\r\n\r\n", strings.Repeat("x", maxValue))
	for range 3 * room / maxValue {
		send(t, f.HTTPAddress(), "PUT /k HTTP/1.1\r\nHost: localhost\r\n"+put[:len(put)-1])
	}
	eventually(t, "there is no more room", func() bool { return f.Usage().Refused > 0 })
	if got := f.ask(t, "PUT /k", "Content-Length: 1||x"); !strings.HasPrefix(got, "200") || f.Usage().FreeBytes < -2*places*share.CallBytes {
		t.Errorf("a small write got %s; %+v", got, f.Usage())
	}
	eventually(t, "a large write has room", func() bool { return strings.HasPrefix(f.ask(t, "PUT /k", put), "200") })
}

// issue writes a certificate that is its own authority to name, and its key to name.key.
func issue(name string, serial int64) { issueUntil(name, serial, time.Now().Add(time.Hour)) }

func issueUntil(name string, serial int64, end time.Time) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{SerialNumber: big.NewInt(serial), NotAfter: end, IPAddresses: []net.IP{{127, 0, 0, 1}}}
	cert := &pem.Block{Type: "CERTIFICATE", Bytes: must(x509.CreateCertificate(rand.Reader, template, template, public, private))}
	must(0, os.WriteFile(name, pem.EncodeToMemory(cert), 0o600))
	must(0, os.WriteFile(name+".key", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(private))}), 0o600))
}

// A firm is a folder with certificates: the gateway's, and those of the callers a and b, which its CA file names.
type firm string

func newFirm(t *testing.T) (firm, *fixture) {
	dir := firm(t.TempDir())
	for _, name := range []string{"gateway", "a", "b"} {
		issue(dir.file(name), 1)
	}
	dir.join("ca", "a", "b")
	return dir, start(t, must(front.ServerTLS(dir.file("gateway"), dir.file("gateway.key"), dir.file("ca"), slog.New(slog.DiscardHandler))))
}

func (f firm) file(name string) string { return filepath.Join(string(f), name) }

func (f firm) join(to string, from ...string) {
	var text []byte
	for _, name := range from {
		text = append(text, must(os.ReadFile(f.file(name)))...)
	}
	must(0, os.WriteFile(f.file(to), text, 0o600))
}

func (f firm) caller(name, trusting string) *tls.Config {
	return must(front.CallerTLS(f.file(name), f.file(name+".key"), f.file(trusting)))
}

func TestAFloodUnderOneCertificateLeavesRoomForAnother(t *testing.T) {
	t.Parallel()
	dir, f := newFirm(t)
	flood := func(name string, connections, each int) (taken int) {
		before := len(f.held)
		var refused atomic.Int64
		for range connections {
			invoke := f.dial(t, dir.caller(name, "gateway"))
			for range each {
				go func() {
					if status.Code(invoke("Hold")) == codes.Unavailable {
						refused.Add(1)
					}
				}()
			}
		}
		eventually(t, "each call is taken or refused", func() bool { return len(f.held)-before+int(refused.Load()) == connections*each })
		return len(f.held) - before
	}
	const all = room / share.CallBytes
	if a, b := flood("a", 8, all/4), flood("b", 1, all/8); a > all/2+16 || b != all/8 {
		t.Errorf("with room for %d calls, the flood got %d in, and the other caller %d of %d", all, a, b, all/8)
	}
	for len(f.held) > 0 {
		(<-f.held).End(new(emptypb.Empty), nil)
	}
}

func TestRenewedCertificatesNeedNoRestart(t *testing.T) {
	t.Parallel()
	dir, f := newFirm(t)
	issue(dir.file("renewed"), 2)
	dir.join("both", "gateway", "renewed")
	want := func(when, name string, serial int64) {
		t.Helper()
		for _, address := range []string{f.HTTPAddress(), f.EtcdAddress()} {
			var served int64
			transport := &http.Transport{TLSClientConfig: dir.caller(name, "both"), DisableKeepAlives: true}
			got, err := transport.RoundTrip(must(http.NewRequest("GET", "https://"+address+"/livez", nil)))
			if err == nil {
				got.Body.Close()
				served = got.TLS.PeerCertificates[0].SerialNumber.Int64()
			}
			if served != serial {
				t.Errorf("%s, %s was served with certificate %d, not %d: %v", when, name, served, serial, err)
			}
		}
	}
	want("at first", "a", 1)
	dir.join("gateway", "renewed")
	want("while the key is still the old one", "a", 1)
	dir.join("gateway.key", "renewed.key")
	want("once both are new", "a", 2)
	issueUntil(dir.file("gateway"), 3, time.Now().Add(-time.Hour))
	want("while the files have an expired one", "a", 2)
	dir.join("gateway", "renewed")
	dir.join("gateway.key", "renewed.key")
	must(0, os.Remove(dir.file("ca")))
	want("while the CA's file is missing", "a", 2)
	dir.join("ca", "b")
	want("once the CA has changed", "a", 0)
	want("once the CA has changed", "b", 2)
}

func TestEtcdsPagesAreServedInEveryProtocol(t *testing.T) {
	t.Parallel()
	plain := start(t, nil)
	dir, secure := newFirm(t)
	for _, c := range []struct {
		*fixture
		scheme string
		choose func(*http.Protocols, bool)
	}{
		{plain, "http", (*http.Protocols).SetHTTP1}, {plain, "http", (*http.Protocols).SetUnencryptedHTTP2},
		{secure, "https", (*http.Protocols).SetHTTP1}, {secure, "https", (*http.Protocols).SetHTTP2},
	} {
		transport := &http.Transport{TLSClientConfig: dir.caller("a", "gateway"), Protocols: new(http.Protocols)}
		c.choose(transport.Protocols, true)
		want := func(method, path, want string) {
			t.Helper()
			got := answer(transport.RoundTrip(must(http.NewRequest(method, c.scheme+"://"+c.EtcdAddress()+path, nil))))
			if !strings.HasPrefix(got, want) {
				t.Errorf("%s %s over %s with %v: got %s, want %s", method, path, c.scheme, transport.Protocols, got, want)
			}
		}
		c.ailing.Store(false)
		want("GET", "/version", `200 {"etcdserver":"3.`)
		want("GET", "/health", `200 {"health":"true","reason":""}`)
		want("HEAD", "/health", "200")
		want("POST", "/health", "405")
		want("GET", "/readyz", "200 ok")
		want("GET", "/v1/kv/k", "404")
		c.ailing.Store(true)
		want("GET", "/health", `503 {"health":"false","reason":"cut off"}`)
		want("GET", "/health?serializable=true", "200")
		want("GET", "/readyz", "503")
		want("GET", "/livez", "200 ok")
		transport.CloseIdleConnections()
	}
	transport := &http.Transport{TLSClientConfig: dir.caller("a", "gateway"), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	got, err := transport.RoundTrip(must(http.NewRequest("PUT", "https://"+secure.HTTPAddress()+"/k", nil)))
	if said := answer(got, err); said != "200 0 false 0" || got.ProtoMajor != 2 {
		t.Errorf("an empty value over HTTP/2: %s", said)
	}
}
