//go:build !linux

package transport

import (
	"time"

	"quayside.example/ledgerwatch/internal/tuning"
)

// boundUnacknowledged leaves a black hole to be found when the send buffer fills.
func boundUnacknowledged(*tuning.Socket, time.Duration) {}

// hasUnread cannot tell, so a member that reads nothing for several beats dials again.
func hasUnread(*tuning.Socket) bool { return false }
