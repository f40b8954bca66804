package main

import (
	"bufio"
	"context"
	"io"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab/labtest"
)

func TestClosingTheDay(t *testing.T) {
	sh := gatewayShell(t)
	sh.ok("put a 1")
	sh.ok(`put b "2`)
	cut := strings.TrimSpace(sh.ok("snapshot"))
	sh.ok("delete a")
	sh.ok("put a 3")
	for line, want := range map[string]string{
		"get a --revision " + cut: "1", "list --values --revision " + cut: "a\t1\nb\t\"\\\"2\"\n", "list --values --prefix a": "a\t3\n",
		"list --parallel 4 --resume " + cut + ":61": "b\n",
	} {
		if got := sh.want(0, line, ""); got != want {
			t.Errorf("%s: got %q, want %q", line, got, want)
		}
	}
	sh.want(0, "list --json", `{"key":"a","key_base64":"YQ==",`)
	if sh.want(0, "export --format jsonl --out day --revision "+cut, cut); !strings.Contains(string(sh.read("day")), `{"key":"a","value":"1"`) {
		t.Errorf("the export has %s", sh.read("day"))
	}
	sh.want(0, "history a --out a.history", ": 1\n  revision ")
	if v := decode[gateway.Page](sh, sh.ok("history a --json")).Writes; len(v) != 3 || string(v[0].Bytes()) != "1" || v[1].Bytes() != nil || string(v[2].Bytes()) != "3" {
		t.Errorf("the history has %+v", v)
	}
	sh.want(exitUsage, "get a --revision 0", "from 1 up")
	sh.want(exitUsage, "list --resume 61", "as it was printed")
	watchOutlastsItsConnection(sh, cut)
}

func watchOutlastsItsConnection(sh shell, cut string) {
	proxy := httptest.NewServer(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: os.Getenv("LEDGERWATCH_GATEWAY")}))
	defer proxy.Close()
	ctx, interrupt := context.WithCancel(labtest.Context(sh))
	defer interrupt()
	printed, out := io.Pipe()
	defer printed.Close()
	var said strings.Builder
	exit := make(chan int, 1)
	go func() {
		defer out.Close()
		exit <- run(ctx, []string{"watch", "--after", cut, "--gateway", proxy.URL}, nil, out, &said)
	}()
	lines, revision := bufio.NewScanner(printed), ""
	want := func(change string) {
		var got string
		lines.Scan()
		if revision, got, _ = strings.Cut(lines.Text(), "\t"); got != change {
			sh.Fatalf("the watch printed %q, and not %q", lines.Text(), change)
		}
	}
	want("delete\ta")
	want("put\ta\t3")
	proxy.CloseClientConnections()
	sh.ok("put c 4")
	want("put\tc\t4")
	interrupt()
	if status := <-exit; status != 0 || said.String() < "Go on with --after "+revision || !strings.HasPrefix(said.String(), "Go on") {
		sh.Errorf("after revision %s, the watch exited with %d and said %q", revision, status, &said)
	}
}
