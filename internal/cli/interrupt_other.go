//go:build !linux

package cli

// dieOfInterrupts leaves them to Go's own handler, which ends the process.
func dieOfInterrupts() (restore func()) { return func() {} }
