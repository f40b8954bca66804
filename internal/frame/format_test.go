package frame

import (
	"testing"

	"quayside.example/ledgerwatch/internal/program"
	"quayside.example/ledgerwatch/internal/program/programtest"
)

// TestRoundTrips sees to it that the sample has a frame of every type.
func TestFramesChangeOnlyWithTheProtocol(t *testing.T) {
	s := newScene(t)
	var sample []byte
	for _, f := range s.frames() {
		sample, _ = Append(sample, s.Checker, f)
	}
	programtest.Pin(t, "frames", program.Protocol, sample)
}
