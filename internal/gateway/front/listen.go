package front

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"

	"quayside.example/ledgerwatch/internal/loopback"
)

// listen claims the address of a door. Unless callers must show a certificate, that has to be on loopback.
func listen(door, address string, secure bool) (_ *net.TCPListener, err error) {
	if strings.HasSuffix(address, ":") { // Go would pick any port
		return nil, fmt.Errorf("cannot listen for %s: address %s has no port after the colon; write it as host:port", door, address)
	}
	if !secure {
		address, err = loopback.Resolve(address)
	}
	if errors.Is(err, loopback.ErrElsewhere) {
		return nil, fmt.Errorf("cannot listen for %s: %w: use a loopback address such as 127.0.0.1, or give a TLS certificate, its key and a client CA", door, err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot listen for %s: %w", door, err)
	}
	l, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("cannot listen for %s: %w; choose a free host:port of this machine, or stop whatever holds this one", door, err)
	}
	return l.(*net.TCPListener), nil
}

var errHost = Invalid.Because("without TLS only loopback names are served: call this address as localhost or 127.0.0.1").WithCode(http.StatusForbidden)

// loopbackHosts refuses requests that name any host but a loopback one.
func loopbackHosts(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !loopback.IsHost(r.Host) {
			SendProblem(w, errHost)
			return
		}
		next.ServeHTTP(w, r)
	})
}
