package transport

import (
	"syscall"
	"testing"
	"time"
)

// C2204. It runs alone, as the limit is the whole process's.
func TestStrangersLeaveMostFilesFree(t *testing.T) {
	const files = 400
	var usual syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual)
	u := newUnion(t)
	u.timing.handshake = time.Hour
	server := u.start(s1)
	oldest := dial(t, server)
	for range files / 4 {
		dial(t, server)
	}
	hangsUp(t, oldest, nil)
	u.reaches(u.start(c1), server, "a member")
}
