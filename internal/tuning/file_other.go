//go:build !linux || !(amd64 || arm64)

package tuning

// Holding returns f.
func Holding(f File) File { return f }
