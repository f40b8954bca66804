// Package hostiletest floods the servers of a real union, with a member's key or with none. They must not crash,
// must keep within their memory, and must go on serving everyone else.
package hostiletest
