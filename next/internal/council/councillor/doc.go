// Package councillor is what a councillor decides and says, with no clock, goroutine or consensus library of its own.
package councillor
