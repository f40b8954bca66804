// Package hostiletest holds the tests that attack real server processes over their
// ports, as strangers and with the keys of members, and demand that no server
// crashes, stops answering, or holds more than a bounded amount of memory. Some only
// offer a union more than it can take (overload_test.go).
//
// The tests named TestLong... run only with LEDGERWATCH_LONG=1.
package hostiletest
