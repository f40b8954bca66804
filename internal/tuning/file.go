package tuning

import "io"

// A File is what a log is written to.
type File interface {
	io.WriterAt
	SyncData() error
	// Fd returns all ones if the file is not the operating system's.
	Fd() uintptr
}
