package main

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway"
)

func TestInitTakesTheServersSettingsOnce(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.write("s1.conf", []byte("charter = union.json\nkey = s1.key\ndata = s1\nmemory-mib = 1024\n"))
	sh.want(0, "init --config s1.conf", "ready for the first start of s1")
	sh.want(exitError, "init --config s1.conf", "initialised before")
	sh.want(exitError, "init --config s1.conf --key s2.key --shard 0", "belongs to server s1")
	sh.want(exitUsage, "init --config s1.conf --shard 1", "no shard 1")
}

func TestLostShardIsNamedAndStartsAgain(t *testing.T) {
	sh := newShell(t)
	sh.found()
	stop, holders := sh.serve(), []string{"s1", "s2", "s3"}
	const flags = " --charter union.json --key %s.key --data %[1]s"
	sh.ok("put k v")
	sh.want(exitError, "init --charter union.json --key s1.key --data s1", "cannot lock")
	for _, name := range holders {
		stop[name]()
	}
	sh.want(exitError, "init --charter union.json --key s1.key --data s1", "has been used")
	sh.want(exitError, "init --charter union.json --key s1.key --data s1 --shard 0", "that shard is not lost")

	for _, name := range holders {
		if err := os.RemoveAll(name); err != nil {
			t.Fatal(err)
		}
		stop[name] = sh.background("serve"+flags, name)
	}
	sh.until("status", func(out string) bool {
		return strings.Contains(out, "no log on s3") && strings.Contains(out, "--shard 0")
	})
	for _, name := range holders[:2] {
		stop[name]()
		sh.ok("init --shard 0"+flags, name)
		sh.background("serve"+flags, name)
	}
	sh.ok("charter amend union.json waive-grant 0 --accept-possible-loss")
	for _, firm := range []string{"f1", "f2", "f3"} {
		sh.ok("charter sign union.json --key %s.key", firm)
	}
	sh.ok("charter publish union.json --key c1.key")
	sh.until("status --json", func(out string) bool {
		status := decode[gateway.Status](sh, out)
		return status.Serving == 1 && len(status.Troubles) == 0
	})
	sh.ok("put k again --if-absent")
}

func TestServerRefusesALimitOnMemoryThatItCouldNotKeep(t *testing.T) {
	sh := newShell(t)
	sh.found()
	sh.want(exitError, "serve --charter union.json --key s1.key --data s1 --memory-mib 383", "give at least 384")
}

func TestServerRefusesALimitOnMemoryThatIsTooLowForItsSeats(t *testing.T) {
	sh := newShell(t)
	sh.draft()
	sh.write("union.json", bytes.Replace(sh.read("union.json"), []byte(`"shards": 1,`), []byte(`"shards": 2000,`), 1))
	for i := 1; i <= 3; i++ {
		sh.ok("charter sign union.json --key f%d.key", i)
	}
	// If the limit were accepted, the address would end the run, which would otherwise last until the tests time out.
	sh.want(exitError, "serve --charter union.json --key s1.key --data s1 --memory-mib 384 --listen nowhere", "1500 seats and what other firms may send: give at least 623")
}
