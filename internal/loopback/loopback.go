// Package loopback keeps a port that asks for no certificate to the programs of this machine.
package loopback

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
)

// ErrElsewhere is wrapped by the error for an address that other machines could reach.
var ErrElsewhere = errors.New("it is not on loopback")

// Resolve returns an address with its host as a number, if that is on loopback.
func Resolve(address string) (string, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return "", fmt.Errorf("%w; write it as host:port", err)
	}
	if !resolved.IP.IsLoopback() {
		return "", fmt.Errorf("address %s: %w", address, ErrElsewhere)
	}
	return resolved.String(), nil
}

// IsHost reports whether a request's Host header names loopback. A web page can point its own name
// at 127.0.0.1 and so have a browser reach a loopback port, but the request then still bears that name.
func IsHost(header string) bool {
	host := (&url.URL{Host: header}).Hostname()
	ip, _ := netip.ParseAddr(host)
	return ip.IsLoopback() || strings.EqualFold(host, "localhost")
}
