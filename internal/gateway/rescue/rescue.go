// Package rescue keeps a bug in the handling of one call from ending a gateway. Its caller would send that call again, and so end each of the firm's gateways in turn.
package rescue

import (
	"cmp"
	"log/slog"
	"runtime/debug"
)

// By must be deferred. If there is a panic it logs that, and calls fail, which is to end the call.
func By(logger *slog.Logger, fail func()) {
	if cause := recover(); cause != nil {
		cmp.Or(logger, slog.Default()).Error("a bug has failed a call; please report it", "panic", cause, "stack", string(debug.Stack()))
		defer By(logger, func() {}) // the same bug may strike again
		fail()
	}
}
