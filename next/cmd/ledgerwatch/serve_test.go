package main

import (
	"context"
	"encoding/json"
	"strings"
	"testing"
)

func TestLogsCanBeJSON(t *testing.T) {
	sh := newShell(t)
	sh.found()
	const line = "gateway --charter union.json --key c1.key --data g --etcd 127.0.0.1:0 --http 127.0.0.1:0 --log-format "
	sh.want(exitUsage, line+"xml", "text or json")

	stopped, stop := context.WithCancel(t.Context())
	stop()
	var log strings.Builder
	if exit := run(stopped, strings.Fields(line+"json"), nil, &log, &log); exit != 0 || log.Len() == 0 {
		t.Fatalf("exit %d: %s", exit, &log)
	}
	for line := range strings.Lines(log.String()) {
		var record struct{ Time, Level, Msg string }
		if err := json.Unmarshal([]byte(line), &record); err != nil || record.Time == "" || record.Level == "" || record.Msg == "" {
			t.Errorf("%q: %v", line, err)
		}
	}
}
