package transport

import (
	"syscall"
	"testing"
	"time"
)

const files = 400

// lowerLimit is for a test that runs alone, as the limit is the whole process's.
func lowerLimit(t *testing.T) {
	var usual syscall.Rlimit
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: files, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual) })
}

// C3104.
func TestOneFirmsClientsLeaveMostFilesFree(t *testing.T) {
	lowerLimit(t)
	u := newUnion(t)
	server, client := u.start(s1), u.start(c1)
	for range files / 2 / server.cfg.Charter.Firms() {
		must(client.dial(t, server).Write([]byte{0}))
		next(t, server.got)
	}
	hangsUp(t, client.dial(t, server), nil)
	u.reaches(u.start(c2), server, "another firm's")
}

// C2204.
func TestStrangersLeaveMostFilesFree(t *testing.T) {
	lowerLimit(t)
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
