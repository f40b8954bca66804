//go:build !linux

package transport

import (
	"net"
	"time"
)

// boundUnacknowledged leaves a black hole to be found when the send buffer fills.
func boundUnacknowledged(net.Conn, time.Duration) {}
