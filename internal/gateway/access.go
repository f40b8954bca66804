package gateway

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"strings"
)

// ErrNotLoopback reports an address that other machines could reach.
var ErrNotLoopback = errors.New("other machines could reach it: use a loopback address such as 127.0.0.1")

// ListenOnLoopback listens on an address, unless other machines could reach it.
func ListenOnLoopback(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; write it as host:port", err)
	}
	if !resolved.IP.IsLoopback() {
		return nil, fmt.Errorf("address %s: %w", address, ErrNotLoopback)
	}
	return listenAnywhere(resolved.String())
}

func listenAnywhere(address string) (net.Listener, error) {
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("%w; choose a free host:port of this machine, or stop whatever holds this one", err)
	}
	return l, nil
}

// LoopbackHosts refuses requests that name any host but a loopback one. A web
// page can point its own name at 127.0.0.1 and so have a browser reach a
// loopback port, but the request then still bears that name.
func LoopbackHosts(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if ip, _ := netip.ParseAddr(host); !ip.IsLoopback() && !strings.EqualFold(host, "localhost") {
			fail(w, http.StatusForbidden, Invalid, "without TLS only loopback names are served: call this address as localhost or 127.0.0.1")
			return
		}
		next.ServeHTTP(w, r)
	})
}

// ServerTLS returns the TLS configuration of a gateway that admits only callers
// with a certificate from the authority in caFile. All three files are PEM.
func ServerTLS(certFile, keyFile, caFile string) (*tls.Config, error) {
	cfg, authority, err := loadTLS(certFile, keyFile, caFile)
	if err != nil {
		return nil, err
	}
	cfg.ClientAuth, cfg.ClientCAs = tls.RequireAndVerifyClientCert, authority
	return cfg, nil
}

// CallerTLS returns the TLS configuration for calling a gateway whose
// certificate is from the authority in caFile.
func CallerTLS(certFile, keyFile, caFile string) (*tls.Config, error) {
	cfg, authority, err := loadTLS(certFile, keyFile, caFile)
	if err != nil {
		return nil, err
	}
	cfg.RootCAs = authority
	return cfg, nil
}

func loadTLS(certFile, keyFile, caFile string) (*tls.Config, *x509.CertPool, error) {
	if certFile == "" || keyFile == "" || caFile == "" {
		return nil, nil, errors.New("both ends of a gateway's TLS are authenticated: give a certificate, its key, and the CA of the other end")
	}
	cert, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot load the TLS certificate (%w): give it and its key as PEM files", err)
	}
	text, err := os.ReadFile(caFile)
	if err != nil {
		return nil, nil, fmt.Errorf("cannot load the CA: %w", err)
	}
	authority := x509.NewCertPool()
	if !authority.AppendCertsFromPEM(text) {
		return nil, nil, fmt.Errorf("%s holds no certificate: give the CA's certificate as a PEM file", caFile)
	}
	return &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: tls.VersionTLS12}, authority, nil
}
