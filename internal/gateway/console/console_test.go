package console_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"quayside.example/ledgerwatch/charter"
	"quayside.example/ledgerwatch/charter/chartertest"
	"quayside.example/ledgerwatch/evidence"
	"quayside.example/ledgerwatch/internal/gateway"
	"quayside.example/ledgerwatch/internal/gateway/gatewaytest"
	"quayside.example/ledgerwatch/internal/lab"
	"quayside.example/ledgerwatch/internal/lab/labtest"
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

// serve runs a gateway, and returns the console's address.
func serve(t *testing.T, c *charter.Charter, held ...gatewaytest.Exhibit) (origin string, stop func()) {
	g := must(gateway.Open(gateway.Config{
		Charter: c, Key: chartertest.Key("c1"), Etcd: "127.0.0.1:0", HTTP: "127.0.0.1:0", Dir: gatewaytest.Dir(t, held),
	}))
	return "http://" + g.HTTPAddress(), labtest.Background(t, g.Run)
}

// silent gives every member an address on loopback where nobody listens, under rules that the program serves.
func silent(d *charter.Draft) {
	d.Rules = charter.SixthRules
	for i := range d.Servers {
		d.Servers[i].Address = fmt.Sprintf("127.1.%d.%d:1", i/250, 1+i%250)
	}
	for i := range d.Councillors {
		d.Councillors[i].Address = fmt.Sprintf("127.2.0.%d:1", 1+i)
	}
}

func request(t *testing.T, method, origin, path string, body []byte) []byte {
	return must(lab.Gateway{HTTP: strings.TrimPrefix(origin, "http://")}.Call(labtest.Context(t), method, path, body))
}

func TestTheConsoleFollowsAUnion(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	u := labtest.InProcess(t, 4, 4, 1, 8)
	origin, _ := serve(t, u.Charter)
	path := gateway.KeyPath + url.PathEscape(hostile)
	for i := range 32 {
		request(t, http.MethodPut, origin, path+strings.Repeat("!", i), []byte("globalThis.ran = true"))
	}
	b.do("Page.addScriptToEvaluateOnNewDocument", object{"source": roomy})
	b.do("Page.navigate", object{"url": origin})
	b.await("h1", "Every server is trusted")
	b.await("#firms", "f1", "s1", "f4", "s4")
	b.await("#voting", "4 of 4 vote")
	b.inspect(origin, "healthy")

	t.Log("the disks fill up, and are cleared")
	eval[any](b, `freeShare = 0.14`)
	b.await("h1", "4 servers are short of disk space")
	eval[any](b, `freeShare = 0.16`)

	t.Log("a firm leaves, then another, and both return")
	u.Stop("s4", "council-f4")
	b.await("h1", "one failure from losing its quorum", "s4 is unreachable")
	b.await("#council", "f4 is unreachable", "Start or reconnect council-f4")
	b.await("#shards", "stands in")
	b.inspect(origin, "stand-ins")
	u.Stop("council-f3")
	u.Stop("s3")
	b.await("h1", "8 shards do not serve", "has lost its quorum")
	b.await("#shards", "No council", "council-f3, council-f4")
	b.inspect(origin, "stopped")
	u.Start("council-f3", "council-f4", "s3", "s4")
	b.await("h1", "Every server is trusted")
	b.await("#shards", "None has stopped")

	t.Log("a hostile key has a history, and another's can be typed")
	request(t, http.MethodDelete, origin, path, nil)
	eval[any](b, fmt.Sprintf(`location.hash = "#history/%%%s"`, strings.ReplaceAll(fmt.Sprintf("% x", hostile), " ", "%")))
	b.await("#record", "Deleted by c1 of firm f1", "the first version")
	b.inspect(origin, "history")
	eval[any](b, `$("#key").value = "naïve/.."; $("#key").dispatchEvent(new KeyboardEvent("keydown", {key: "Enter"}))`)
	b.await("#record", `"na\xc3\xafve/.."`, "never been written")

	t.Log("even a script that went wrong could run no value and parse no markup")
	if eval[bool](b, fmt.Sprintf(`import(%q).then(() => true, () => !!globalThis.ran)`, path+"!")) ||
		eval[bool](b, `try { $("h1").innerHTML = "<b>"; true } catch { false }`) {
		t.Error("the page's policy let it")
	}
}

func TestTheConsoleTellsTheStoryOfEachKindOfEvidence(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	c, _ := chartertest.New(4, 4, 1, 1, silent)
	origin, _ := serve(t, c, gatewaytest.Exhibits(c, hostile)...)
	b.do("Page.navigate", object{"url": origin})
	for id, title := range map[string]string{"guilty": "broke the rules", "open": "has not settled", "cleared": "answered the challenge", "loss": "lost a ledger"} {
		b.await("#union:not([hidden]) tbody", "exposed", "suspected")
		b.click(fmt.Sprintf(`#evidence a[href$=%q]`, id))
		b.await("#story h1", title)
		b.inspect(origin, id)
		var files [][]byte // the evidence, any answer, and the charter
		for _, path := range eval[[]string](b, `$$("#story a[download]").map(a => a.pathname)`) {
			files = append(files, request(t, http.MethodGet, origin, path, nil))
		}
		last := len(files) - 1
		if v := must(evidence.Judge(must(charter.Parse(files[last])), files[0], files[1:last]...)); (v.Guilt != nil) != (id == "guilty") || v.Open != (id == "open") {
			t.Errorf("of the downloads for %s the verifier says: %s", id, v.Text)
		}
		b.click("#story .back a")
	}
}

// The worst that there is to show: 1,000 servers and 2,000 shards, all in trouble.
func TestTheConsoleStaysShortAtAThousandServers(t *testing.T) {
	t.Parallel()
	b := newBrowser(t)
	name := strings.Split(hostile, "\u202e")[0]
	c, _ := chartertest.New(8, 1000, 1, 2000, silent, func(d *charter.Draft) { d.Name = name })
	origin, stop := serve(t, c)

	b.do("Page.navigate", object{"url": origin})
	b.await("#headline", "2,000 shards do not serve", "1,000 servers are unreachable")
	b.await("#viewer", name)
	b.inspect(origin, "thousand")
	size := eval[struct{ Tiles, Height, Stops int }](b, `({
		tiles: $$("#firms .tile").length, height: document.documentElement.scrollHeight, stops: $$("a, button, input, [tabindex='0']").length})`)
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
	b.await("#stale", "does not answer")
}
