package program

import (
	"strings"
	"testing"
)

func TestBuildIsReadAsItWasWritten(t *testing.T) {
	const written = "v1.2.0 (commit 0123abc ), rules up to 7, protocols 2 to 3"
	want := Build{OldestProtocol: 2, Protocol: 3, Rules: 7, Version: "v1.2.0", Commit: "0123abc"}
	if got := Parse(written); got != want || want.Encode() != written || Parse(This().Encode()) != This() {
		t.Errorf("%q is read as %+v", written, got)
	}
	for _, text := range []string{"", "v1", "\x1b[2J" + written, strings.Repeat("v", maxText) + written} {
		if got := Parse(text); got != (Build{}) {
			t.Errorf("%q is read as %+v", text, got)
		}
	}
}

func TestWhichBuildsWorkTogether(t *testing.T) {
	own := Build{OldestProtocol: 2, Protocol: 3, Rules: 7}
	for other, want := range map[Build]bool{
		own: true,
		{OldestProtocol: 1, Protocol: 2, Rules: 6}: true,
		{OldestProtocol: 3, Protocol: 4, Rules: 8}: true,
		{OldestProtocol: 1, Protocol: 1, Rules: 7}: false,
		{OldestProtocol: 4, Protocol: 4, Rules: 7}: false,
		{OldestProtocol: 2, Protocol: 3, Rules: 5}: false,
		{}: false,
	} {
		if err := own.Admits(other, 6); (err == nil) != want {
			t.Errorf("%+v: %v", other, err)
		}
	}
}
