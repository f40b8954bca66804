package main

import (
	"context"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"
)

// C3402. It runs alone, as the limit is the whole process's.
func TestNoMemberStartsWithSoFewFilesThatOthersCouldUseThemUp(t *testing.T) {
	sh := newShell(t)
	sh.found()
	var usual syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 150, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	for _, line := range []string{"council --charter union.json --data k1", "serve --charter union.json --key s1.key --data s1"} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		var said strings.Builder
		if exit := run(ctx, strings.Fields(line), nil, io.Discard, &said); exit != exitError || !strings.Contains(said.String(), "ulimit") {
			t.Errorf("%s exits with %d, and says: %s", line, exit, &said)
		}
		cancel()
	}
}
