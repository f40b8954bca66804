package probe_test

import (
	"bytes"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/bench"
	"quayside.example/ledgerwatch/internal/lab/probe"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// start runs four servers, and returns a door and the directory of their logs.
func start(t *testing.T) (*probe.Door, string) {
	dir, logs := must(lab.Prepare(t.TempDir(), lab.Terms{Firms: 4, Servers: 4, Shards: 8})), t.TempDir()
	listeners := map[charter.ID]net.Listener{}
	for _, id := range dir.Charter.Servers() {
		listeners[id] = must(net.Listen("tcp", "127.0.0.1:0"))
	}
	network := probe.Network{Charter: dir.Charter, Address: func(id charter.ID) string { return listeners[id].Addr().String() }}
	var serving sync.WaitGroup
	t.Cleanup(serving.Wait)
	for _, listener := range listeners {
		log := must(os.CreateTemp(logs, ""))
		serving.Go(func() {
			defer log.Close()
			if err := network.Serve(t.Context(), listener, log); err != nil {
				t.Error(err)
			}
		})
	}
	return must(network.Dial(t.Context())), logs
}

func TestAWriteIsInThreeLogsWhenItIsAnswered(t *testing.T) {
	door, logs := start(t)
	value, answered := []byte("a settlement"), make(chan error)
	door.Start(client.Op{Kind: client.Put, Key: []byte("k"), Value: value}, time.Minute, func(_ *client.Result, err error) { answered <- err })
	if err := <-answered; err != nil {
		t.Fatal(err)
	}
	copies := 0
	for _, name := range must(filepath.Glob(filepath.Join(logs, "*"))) {
		copies += bytes.Count(must(os.ReadFile(name)), value)
	}
	if copies != charter.Seats {
		t.Errorf("%d logs have it", copies)
	}
}

func TestTheProbeCarriesTheBenchsLoadWithRightAnswers(t *testing.T) {
	door, _ := start(t)
	cfg := bench.Config{Rate: 1000, Duration: 300 * time.Millisecond, Keys: 50, Timeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}
	load := must(bench.NewLoad(cfg, []bench.Door{door}, true))
	if err := load.Preload(t.Context()); err != nil {
		t.Fatal(err)
	}
	r := must(load.Run(t.Context(), time.Now()))
	if load.Verify(r); r.Failed > 0 || r.Wrong > 0 || r.ReadBack == 0 {
		t.Errorf("%+v", r)
	}
}
