package server

import (
	"log/slog"
	"strings"
	"testing"
)

func TestADisplacedServerThatStillRunsIsReported(t *testing.T) {
	t.Parallel()
	u := newUnion(t, longRetention)
	var log strings.Builder
	u.node(1).Logger = slog.New(slog.NewTextHandler(&log, nil))
	warnings := func() int { return strings.Count(log.String(), "two processes") }

	first := u.node(0)
	u.start(u.seats[0], u.backup(0), 2)
	if u.run(2 * patience); warnings() != 0 {
		t.Fatalf("a restart is taken for a second process:\n%s", &log)
	}
	u.nodes[u.seats[0]] = first
	if u.run(2 * patience); warnings() != 1 {
		t.Fatalf("want one warning, and the log is:\n%s", &log)
	}
	u.start(u.seats[0], u.backup(0), 3)
	u.expectHealth()
}
