package console_test

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
	"quayside.example/ledgerwatch/internal/lab/rogue"
	"quayside.example/ledgerwatch/internal/storage"
	"quayside.example/ledgerwatch/wire"
)

// hostile tries to break out of text, attributes, quotes and the direction of writing.
const hostile = `"'></code><img src=x onerror=alert(1)><script>alert(1)</script>` + "\u202e\n\xff"

// faint lists the texts whose contrast with what is behind them is under 4.5, which
// is WCAG's level AA. A canvas turns any CSS colour into numbers.
const faint = `{
  const canvas = new OffscreenCanvas(1, 1).getContext("2d", {willReadFrequently: true});
  const luminance = colour => {
    canvas.fillStyle = colour;
    canvas.fillRect(0, 0, 1, 1);
    const [r, g, b] = [...canvas.getImageData(0, 0, 1, 1).data].map(v => (v /= 255) < 0.04045 ? v / 12.92 : ((v + 0.055) / 1.055) ** 2.4);
    return 0.05 + 0.2126 * r + 0.7152 * g + 0.0722 * b;
  };
  const behind = e => (colour => colour === "rgba(0, 0, 0, 0)" ? behind(e.parentElement) : colour)(getComputedStyle(e).backgroundColor);
  $$("body *").filter(e => e.checkVisibility() && [...e.childNodes].some(n => n.nodeType === Node.TEXT_NODE && n.data.trim()))
    .filter(e => Math.abs(Math.log(luminance(getComputedStyle(e).color) / luminance(behind(e)))) < Math.log(4.5)).map(e => e.outerHTML);
}`

// roomy shows the page each server's real free space as the share freeShare of its
// disk. The disks are all the host's, and how full that is must not decide the test.
const roomy = `{
  globalThis.freeShare = 0.16;
  const json = Response.prototype.json;
  Response.prototype.json = async function () {
    const body = await json.call(this);
    for (const s of body.servers ?? []) s.disk_size_bytes &&= Math.ceil((s.disk_free_bytes + 1) / freeShare);
    return body;
  };
}`

// inspect checks what must hold of every page: in the light, in the dark and on a telephone.
func (b *browser) inspect(origin, name string) {
	b.Helper()
	for _, view := range []struct {
		width  int
		scheme string
	}{{360, "light"}, {1360, "dark"}, {1360, "light"}} {
		b.look(view.width, view.scheme)
		name := fmt.Sprint(name, "-", view.width, "-", view.scheme)
		b.screenshot(name)
		if eval[bool](b, `document.documentElement.scrollWidth > innerWidth`) {
			b.Errorf("%s is wider than its window", name)
		}
		if texts := eval[[]string](b, faint); len(texts) > 0 {
			b.Errorf("%s has faint text: %.500s", name, strings.Join(texts, "\n"))
		}
	}
	type value struct{ Value any }
	for _, node := range call[struct{ Nodes []struct{ Role, Name value } }](b, "Accessibility.getFullAXTree", nil).Nodes {
		if slices.Contains([]any{"button", "link", "radio", "searchbox", "image", "heading"}, node.Role.Value) && node.Name.Value == "" {
			b.Errorf("%s has a %s with no name", name, node.Role.Value)
		}
	}
	if eval[int](b, `$$("main img, body script, [onerror]").length`) > 0 || len(b.faults) > 0 {
		b.Errorf("%s let something in, or failed: %q", name, b.faults)
	}
	for _, address := range b.fetched {
		if !strings.HasPrefix(address, origin+"/") {
			b.Errorf("%s loaded %s", name, address)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// verify downloads what the page offers, runs the command that it shows, and
// returns what that prints.
func (b *browser) verify(u *lab.Union, g lab.Gateway) string {
	b.Helper()
	ctx, dir := labtest.Context(b), b.TempDir()
	for _, link := range eval[[][2]string](b, `$$("#story a[download]").map(a => [a.pathname, a.download])`) {
		check(b.T, os.WriteFile(filepath.Join(dir, link[1]), must(g.Call(ctx, http.MethodGet, link[0], nil)), 0o644))
	}
	words := strings.Fields(eval[string](b, `$("#story pre").innerText`))
	cmd := exec.CommandContext(ctx, must(u.Program(ctx, words[0])), words[1:]...)
	cmd.Dir = dir
	out, _ := cmd.CombinedOutput()
	if promised := fmt.Sprintf("exits with status %d.", cmd.ProcessState.ExitCode()); !strings.Contains(b.text("#story"), promised) {
		b.Errorf("the page does not say that %q %s\n%s", words, promised, out)
	}
	return string(out)
}

func TestTheConsoleFollowsAUnion(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	u := labtest.Up(t, lab.Config{Terms: lab.Terms{Firms: 4, Servers: 4, Shards: 8, Patience: time.Second}, Rogues: []string{"s1"}})
	ctx, g := labtest.Context(t), u.Manifest().Gateways[1]
	origin := "http://" + g.HTTP
	key := hostile
	for u.Charter.Seats(u.Charter.ShardOf(wire.Sum([]byte(key))))[0] != u.Charter.Named("s1").ID {
		key += "!"
	}
	path := gateway.KeyPath + url.PathEscape(key)
	must(g.Call(ctx, http.MethodPut, path, []byte("globalThis.ran = true")))
	// use keeps reading until a part of the page shows a text.
	use := func(selector, text string) {
		t.Helper()
		check(t, u.Await(ctx, func() error {
			g.Call(ctx, http.MethodGet, path, nil)
			if shown := b.text(selector); !strings.Contains(shown, text) {
				return fmt.Errorf("%s does not show %q, but %q; faults: %q", selector, text, shown, b.faults)
			}
			return nil
		}))
	}

	b.do("Page.addScriptToEvaluateOnNewDocument", object{"source": roomy})
	b.do("Page.navigate", object{"url": origin})
	b.await("h1", "Every server is trusted")
	b.await("#firms", "f1", "s1", "f4", "s4")
	use("#charts figure:nth-child(2) .series0 dd", ".") // a latency
	b.inspect(origin, "healthy")

	t.Log("the disks fill up, and are cleared")
	_, size := storage.Space(u.Path)
	if told := string(must(g.Call(ctx, http.MethodGet, "/v1/status", nil))); !regexp.MustCompile(fmt.Sprintf(`"disk_size_bytes": ?%d\b`, size)).MatchString(told) {
		t.Errorf("the disk holds %d bytes, but the gateway says %s", size, told)
	}
	eval[any](b, `freeShare = 0.14`)
	b.await("h1", "4 servers are short of disk space")
	eval[any](b, `freeShare = 0.16`)
	b.await("h1", "Every server is trusted")

	t.Log("a server restarts while its peer is silent, and then that one returns")
	check(t, u.Pause("s3"))
	check(t, u.Kill("s4"))
	b.await("#shards", "No quorum without s3", "Of the replica on s4")
	check(t, u.Start("s4"))
	b.await("#shards", "For a join grant from s3")
	b.await("#evidence", "s3 of f3 · Unanswered challenge")
	b.inspect(origin, "waiting")
	eval[any](b, `$$("#evidence li").find(row => row.innerText.includes("s3 of f3 · Unanswered")).querySelector("a").click()`)
	b.await("#story", "s3 of firm f3 has not settled", "OPEN")
	b.verify(u, g)
	b.inspect(origin, "open")
	check(t, u.Resume("s3"))
	b.await("#story", "s3 of firm f3 answered", "CLEARED")
	if out := b.verify(u, g); !strings.Contains(out, "CLEARED") {
		t.Errorf("the command says: %s", out)
	}
	b.click(".back a")
	b.await("h1", "Every server is trusted")

	t.Log("a server lies about a hostile key")
	check(t, u.Rogue("s1", "wrong-value"))
	use("h1", "s1 is exposed")
	b.await("#shards", "None is short")
	check(t, u.Await(ctx, func() error {
		if held := u.Current(ctx).ShardsOf(u.Charter.Named("s1").ID); len(held) > 0 {
			return fmt.Errorf("none is shown as short, but s1 still holds %v", held)
		}
		return nil
	}))
	b.await("tbody", "exposed")
	b.inspect(origin, "exposed")
	b.click("#evidence a")
	b.await("h1", "Server s1 of firm f1 broke the rules")
	b.await(".side.exposed", strconv.Quote(key))
	b.await(".side.exposed mark", wire.Sum([]byte(rogue.WrongValue)).Short())
	b.await(".side.trusted mark", wire.Sum([]byte("globalThis.ran = true")).Short())
	b.await(".entries", "the arrival of gateway-f2's get")
	if out := b.verify(u, g); !strings.Contains(out, "GUILTY: server s1") {
		t.Errorf("the command says: %s", out)
	}
	b.await("#story", "This gateway has held it since 20", "None so far", "evict-server s1")
	b.inspect(origin, "proof")

	t.Log("the key's history is a click away, and another's can be typed")
	must(g.Call(ctx, http.MethodDelete, path, nil))
	b.click(`#story a[href^="#history/"]`)
	b.await("#record", "Deleted by gateway-f2 of firm f2", wire.Sum([]byte("globalThis.ran = true")).Short(), "the first version")
	b.inspect(origin, "history")
	eval[any](b, `$("#key").value = "naïve/.."; $("#key").dispatchEvent(new KeyboardEvent("keydown", {key: "Enter"}))`)
	b.await("#record", `"na\xc3\xafve/.."`, "never been written")

	t.Log("even a script that went wrong could run no value and parse no markup")
	if eval[bool](b, fmt.Sprintf(`import(%q).then(() => true, () => !!globalThis.ran)`, path)) ||
		eval[bool](b, `try { $("h1").innerHTML = "<b>"; true } catch { false }`) {
		t.Error("the page's policy let it")
	}
}

// The worst that there is to show: 1,000 servers and 2,000 shards, all in trouble.
func TestTheConsoleStaysShortAtAThousandServers(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	name := strings.Split(hostile, "\u202e")[0]
	c, _ := chartertest.New(8, 1000, 1, 2000, func(d *charter.Draft) {
		d.Name = name
		for i := range d.Servers {
			d.Servers[i].Address = fmt.Sprintf("127.1.%d.%d:1", i/250, 1+i%250) // where nobody listens
		}
	})
	g := must(gateway.Open(gateway.Config{Charter: c, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0"}))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- g.Run(ctx) }()
	origin := "http://" + g.HTTPAddress()

	b.do("Page.navigate", object{"url": origin})
	b.await("h1", "2,000 shards are down", "1,000 servers are unreachable")
	b.await("#viewer", name)
	b.inspect(origin, "thousand")
	size := eval[struct{ Tiles, Height, Stops int }](b, `({
		tiles: $$(".tile").length, height: document.documentElement.scrollHeight, stops: $$("a, button, input, [tabindex='0']").length})`)
	if size.Tiles != 1000 || size.Height > 1800 || size.Stops > 40 {
		t.Errorf("the page has %+v", size)
	}
	b.click(`.tile[data-filter="s10"]`)
	if rows := b.text("tbody th"); rows != "s10" {
		t.Errorf("a tile led to %q", rows)
	}
	eval[any](b, `$("#filter").select()`)
	b.do("Input.insertText", object{"text": "f3"})
	b.await("#servers", "Show all 125")
	b.click("#servers .more")
	b.await("tbody th", "s995")

	stop()
	check(t, <-stopped)
	b.await("#stale", "does not answer")
}
