package gateway

import (
	"net/http"
	"slices"
	"strings"

	"quayside.example/ledgerwatch/client"
)

var errIdempotencyKey = Invalid.Because("the idempotency key is empty or not understood: give one, of 1 to %d printable ASCII characters, such as a random UUID", client.MaxIdempotencyKey)

// requestIDHeader is a proxy's name for a request. nginx cannot fill in a missing idempotency key itself, as it takes an empty one for none.
const requestIDHeader = "Ledgerwatch-Request-Id"

func idempotencyKeyIn(h http.Header) (string, *Problem) {
	if h[IdempotencyHeader] == nil {
		return parseIdempotencyKey(h[requestIDHeader])
	}
	return parseIdempotencyKey(h[IdempotencyHeader])
}

// parseIdempotencyKey reads the values of the header or the metadata. Quotes round a key, as the IETF's draft writes it, are no part of it.
func parseIdempotencyKey(values []string) (string, *Problem) {
	if len(values) == 0 {
		return "", nil
	}
	key := values[0]
	if len(key) >= 2 && key[0] == '"' && key[len(key)-1] == '"' {
		key = key[1 : len(key)-1]
	}
	differ := slices.ContainsFunc(values, func(other string) bool { return other != values[0] })
	unprintable := strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' })
	if differ || unprintable || strings.TrimSpace(key) == "" || len(key) > client.MaxIdempotencyKey {
		return "", errIdempotencyKey
	}
	return key, nil
}
