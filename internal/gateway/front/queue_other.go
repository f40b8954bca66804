//go:build !unix

package front

import "net"

// hasQueue cannot tell here, so only the connections that were accepted before a pause are known to predate it.
func hasQueue(*net.TCPListener) bool { return false }
