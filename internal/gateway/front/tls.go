package front

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"quayside.example/ledgerwatch/internal/stall"
	"quayside.example/ledgerwatch/internal/textfile"
)

// ServerTLS returns the TLS configuration of a gateway that admits only callers with a certificate
// from the authority in caFile. All three files are PEM. They are read again for each new connection,
// so renewing any of them takes no restart.
func ServerTLS(certFile, keyFile, caFile string, logger *slog.Logger) (*tls.Config, error) {
	r := &renewer{files: tlsFiles{certFile, keyFile, caFile}, logger: logger}
	if _, err := r.load(); err != nil {
		return nil, err
	}
	cfg := r.config.Load().Clone()
	cfg.GetConfigForClient = r.forCaller
	return cfg, nil
}

// CallerTLS returns the TLS configuration for calling a gateway whose
// certificate is from the authority in caFile.
func CallerTLS(certFile, keyFile, caFile string) (*tls.Config, error) {
	files := tlsFiles{certFile, keyFile, caFile}
	texts, err := files.read()
	if err != nil {
		return nil, err
	}
	return files.parse(texts)
}

// HandshakeProblem returns the problem of a call that has failed because one end did not accept the other's certificate, or else nil.
// Such a call has had no effect, though in TLS 1.3 its caller hears of that only after it has sent the request.
func HandshakeProblem(err error) *Problem {
	if _, is := errors.AsType[*tls.CertificateVerificationError](err); is {
		return Denied.Because("nothing was sent, as the gateway's certificate is not accepted (%v): check --tls-ca and the address, or have it renewed", err)
	}
	if alert, is := errors.AsType[*net.OpError](err); is && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate") {
		return Denied.Because("denied, as the gateway does not accept your certificate (%v): renew it, or give one from the gateway's client CA with --tls-cert", alert.Err)
	}
	return nil
}

// errNoTLS is the answer to a request in plain HTTP at a door with TLS.
var errNoTLS = Invalid.Because("this gateway takes only TLS: use https with a certificate, as the commands do with --tls-cert, --tls-key and --tls-ca")

// tellOfTLS answers a caller whose handshake has failed because it spoke plain HTTP.
func tellOfTLS(conn net.Conn, why error) {
	header, is := errors.AsType[tls.RecordHeaderError](why)
	if !is || header.Conn == nil || conn.SetDeadline(time.Now().Add(time.Second)) != nil {
		return
	}
	body, _ := json.Marshal(errNoTLS)
	if _, err := fmt.Fprintf(conn, "HTTP/1.1 400 Bad Request\r\nContent-Type: application/json\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s", len(body), body); err == nil {
		_, _ = io.Copy(io.Discard, conn) // to close with a request unread would reset the connection, and might lose the answer
	}
}

// A renewer gives the newest configuration that its files have made whole. A certificate and its
// key are seldom replaced at the same instant, and the gateway must serve in between.
type renewer struct {
	files  tlsFiles
	logger *slog.Logger

	config   atomic.Pointer[tls.Config]
	renewing stall.Job

	// These belong to that job.
	texts     tlsFiles // from which config was made
	complaint string   // the last that was logged, while it lasts
}

// filesPatience is how long a new connection waits for the files, before it goes by those that were last read.
const filesPatience = 500 * time.Millisecond

func (r *renewer) forCaller(*tls.ClientHelloInfo) (*tls.Config, error) {
	r.renewing.Do(filesPatience, r.renew)
	return r.config.Load(), nil
}

func (r *renewer) renew() {
	changed, err := r.load()
	if err == nil {
		r.complaint = ""
	} else if err.Error() != r.complaint {
		r.complaint = err.Error()
		r.logger.Warn("the TLS files cannot be used, so the gateway goes on with those that it last read", "error", err)
	}
	if changed {
		r.logger.Info("the TLS files have changed, and new connections use them", "expires", r.config.Load().Certificates[0].Leaf.NotAfter)
	}
}

func (r *renewer) load() (changed bool, err error) {
	texts, err := r.files.read()
	if err != nil || r.config.Load() != nil && texts == r.texts {
		return false, err
	}
	cfg, err := r.files.parse(texts)
	if err != nil {
		return false, err
	}
	if old := r.config.Load(); old != nil && isCurrent(old.Certificates[0].Leaf) && !isCurrent(cfg.Certificates[0].Leaf) {
		return false, fmt.Errorf("the certificate in %s has expired, or is not valid yet", r.files.cert)
	}
	cfg.ClientAuth, cfg.NextProtos = tls.RequireAndVerifyClientCert, []string{"h2", "http/1.1"}
	cfg.SessionTicketsDisabled = true // or a caller could go on for days by the old files
	r.texts = texts
	r.config.Store(cfg)
	return true, nil
}

func isCurrent(cert *x509.Certificate) bool {
	now := time.Now()
	return !now.Before(cert.NotBefore) && !now.After(cert.NotAfter)
}

// tlsFiles are the names of the three files, or their texts.
type tlsFiles struct{ cert, key, ca string }

func (f tlsFiles) read() (texts tlsFiles, err error) {
	if f.cert == "" || f.key == "" || f.ca == "" {
		return texts, errors.New("both ends of a gateway's TLS are authenticated: give a certificate, its key, and the CA of the other end")
	}
	read := func(what, name string) string {
		text, readErr := os.ReadFile(name)
		if readErr != nil && err == nil {
			err = fmt.Errorf("cannot load the %s: %w", what, readErr)
		}
		return string(textfile.Decode(text))
	}
	texts = tlsFiles{read("TLS certificate", f.cert), read("TLS certificate's key", f.key), read("CA", f.ca)}
	return texts, err
}

func (f tlsFiles) parse(texts tlsFiles) (*tls.Config, error) {
	cert, err := tls.X509KeyPair([]byte(texts.cert), []byte(texts.key))
	if err != nil {
		return nil, fmt.Errorf("cannot load the TLS certificate in %s with the key in %s (%w): give both as PEM files", f.cert, f.key, err)
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM([]byte(texts.ca)) {
		return nil, fmt.Errorf("%s holds no certificate: give the CA's certificate as a PEM file", f.ca)
	}
	return &tls.Config{Certificates: []tls.Certificate{cert}, RootCAs: authority, ClientCAs: authority, MinVersion: tls.VersionTLS12}, nil
}

// nameIn returns a certificate's common name. Those of SPIFFE and of many issuers have none, and go by their first URI or DNS name.
func nameIn(cert *x509.Certificate) string {
	switch {
	case cert.Subject.CommonName != "":
		return cert.Subject.CommonName
	case len(cert.URIs) > 0:
		return cert.URIs[0].String()
	case len(cert.DNSNames) > 0:
		return cert.DNSNames[0]
	}
	return ""
}
