package transport

import (
	"os"
	"syscall"
	"testing"
	"time"
)

func TestARoutesFileThatHangsHoldsUpNoFrame(t *testing.T) {
	t.Parallel()
	u := newUnion(t)
	server, client := u.start(s1), u.start(c1)
	u.reaches(client, server, "before")
	must(0, syscall.Mkfifo(u.routes+".new", 0o600))
	defer must(os.OpenFile(u.routes+".new", os.O_RDWR, 0)).Close() // until then, a read waits
	must(0, os.Rename(u.routes+".new", u.routes))
	time.Sleep(routesFresh)
	u.reaches(client, server, "after")
	must(0, client.Close())
}
